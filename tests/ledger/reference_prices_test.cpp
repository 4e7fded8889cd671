#include "ledger/reference_prices.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

constexpr std::uint64_t all_groups = ~std::uint64_t{0};

struct Steps : testing::Test {
    Steps() {
        Reference reference;
        for (std::uint32_t id = 0; id < 40; ++id) {
            EXPECT_TRUE(reference.add(Instrument{"S" + std::to_string(id),
                                                 id < 20 ? "banks" : "mines",
                                                 {.scan_range = 0.1, .opening_price = opening}}));
            ids.push_back(InstrumentId{id});
        }
        market = reference.opening_prices();
        prices.extend(reference, market, moved);
    }

    // Sets `count` prices, from the one at `first`.
    std::optional<ReferencePrices::Step> after(Duration time, int first, int count, double price) {
        std::fill_n(market.begin() + first, count, price_near(price));
        moved.clear();
        prices.notice(market, ids);
        return prices.rebase(now += time, market, moved);
    }

    const Price opening = price_near(100);
    std::vector<InstrumentId> ids;
    std::vector<Price> market;
    std::vector<ReferencePrice> moved;
    ReferencePrices prices;
    Instant now{1s};
};

TEST_F(Steps, ASmallMoveWaitsForALargerOne) {
    EXPECT_FALSE(after(1s, 0, 1, 99.9));
    EXPECT_TRUE(after(1s, 1, 1, 99.7));
    EXPECT_EQ(moved.size(), 2);
    EXPECT_NEAR(prices.odometer(), 0.003, 1e-9);
}

TEST_F(Steps, AGapIsFollowedAtOnce) {
    after(1s, 0, 40, 90);
    EXPECT_EQ(moved.size(), 40);
    EXPECT_EQ(prices.lean(), Lean::none);
}

TEST_F(Steps, PricesAreHeldWhileNamesJumpAndFollowedWhenTheyStop) {
    after(1s, 0, 5, 99.7);
    after(2ms, 5, 5, 99);
    after(2ms, 10, 5, 97);
    EXPECT_TRUE(moved.empty());
    EXPECT_EQ(prices.lean(), Lean::down);
    EXPECT_NEAR(prices.spread(all_groups), 0.03, 1e-9);
    EXPECT_EQ(prices.spread(std::uint64_t{1} << price_group_of(InstrumentId{20}, 1)), 0);

    after(10ms, 0, 0, 0);
    EXPECT_EQ(moved.size(), 10);
    EXPECT_EQ(prices.lean(), Lean::none);
    EXPECT_EQ(prices.spread(all_groups), 0);
}

TEST_F(Steps, AMoveTheOtherWayEndsAHold) {
    after(1s, 0, 5, 99.7);
    after(2ms, 5, 5, 99);
    const auto step = after(2ms, 10, 5, 102);
    EXPECT_EQ(prices.lean(), Lean::none);
    EXPECT_LT(step.value_or(ReferencePrices::Step{}).reach_after_lean(), 0);
}

TEST_F(Steps, NoHoldLastsWhileNamesKeepJumping) {
    int followed = 0;
    for (int round = 0; round < 500; ++round) {
        after(2ms, round % 8 * 5, 5, 100 * std::pow(0.9994, round));
        followed += moved.empty() ? 0 : 1;
    }
    EXPECT_GE(followed, 5);
    EXPECT_LT(followed, 50);
}

}  // namespace
}  // namespace headroom::ledger
