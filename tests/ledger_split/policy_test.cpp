// The split policy by itself: examples, and properties over random accounts.
#include <gtest/gtest.h>

#include <numeric>

#include "ledger/policies.h"
#include "world/random.h"

namespace headroom::ledger {
namespace {

// Amounts are in mean orders.
struct Split {
    explicit Split(double spare, std::size_t gateways = 60)
        : pot{spare, 0.002, {.orders_per_s = 100, .mean = 1, .sigma = 1, .large = 20}},
          shares(gateways) {}

    void run() { stock_by_demand(pot, shares); }
    void apply() {
        for (Share& share : shares) share.free = share.target;
    }
    void give_zipf_weights() {
        for (std::size_t rank = 0; rank < shares.size(); ++rank)
            shares[rank].weight = 200 / static_cast<double>(rank + 1);
    }
    [[nodiscard]] double leased() const {
        return std::accumulate(shares.begin(), shares.end(), 0.0,
                               [](double sum, const Share& share) { return sum + share.target; });
    }
    [[nodiscard]] std::ptrdiff_t holders() const {
        return std::count_if(shares.begin(), shares.end(),
                             [](const Share& share) { return share.target > 0; });
    }
    // The chance that the next order is refused, if each gateway holds budget(share).
    template <class Budget>
    double refusal_chance(Budget&& budget) const {
        double refused = 0;
        double weights = 0;
        for (const Share& share : shares) {
            const double deviations = std::log(budget(share) + 1e-9) + 0.5;
            refused += share.weight * std::erfc(deviations / std::sqrt(2)) / 2;
            weights += share.weight;
        }
        return refused / weights;
    }

    Pot pot;
    std::vector<Share> shares;
};

Split random_split(sim::Random& random) {
    const auto scale = [&](double low, double high) {
        return low * std::pow(high / low, random.fraction());
    };
    const double mean = scale(1e-6, 1e8);
    Split split(random.chance(0.05) ? 0 : mean * scale(0.01, 1e6), 1 + random.below(300));
    split.pot.round_trip_s = scale(1e-4, 1);
    split.pot.flow = {.orders_per_s = scale(1e-3, 1e6),
                      .mean = random.chance(0.05) ? 0 : mean,
                      .sigma = random.between(0.1, 1.5),
                      .run = random.chance(0.5) ? 1 : scale(1, 1e4)};
    const double used = random.fraction();
    for (Share& share : split.shares) {
        if (random.chance(used)) share.weight = scale(1e-3, 1e5);
        if (random.chance(0.5)) share.free = mean * random.between(-1.0, 10.0);
        if (random.chance(0.02)) share.wanted = mean * scale(0.1, 1000);
    }
    return split;
}

TEST(Split, TargetsAreNeverNegativeAndFitInTheSpare) {
    sim::Random random(1);
    for (int trial = 0; trial < 20'000; ++trial) {
        Split split = random_split(random);
        split.run();
        ASSERT_LE(split.leased(), split.pot.spare * (1 + 1e-9)) << trial;
        ASSERT_GE(split.leased(), split.pot.spare * 0.67) << trial;
        for (const Share& share : split.shares) {
            ASSERT_GE(share.low, 0) << trial;
            ASSERT_LE(share.low, share.target) << trial;
        }
    }
}

TEST(Split, TheLargestWantedOrderThatFitsIsAlwaysServed) {
    sim::Random random(2);
    for (int trial = 0; trial < 20'000; ++trial) {
        Split split = random_split(random);
        split.run();
        Share largest;
        for (const Share& share : split.shares) {
            if (share.wanted <= split.pot.spare && share.wanted > largest.wanted) largest = share;
        }
        ASSERT_GE(largest.target, largest.wanted) << trial;
    }
}

TEST(Split, WithNoHistoryEveryGatewayIsSeededAlike) {
    Split split(600);
    split.pot.flow = {};
    split.run();
    for (const Share& share : split.shares) EXPECT_DOUBLE_EQ(share.target, 9);
}

TEST(Split, ABusierGatewayGetsMoreButFarLessThanInProportion) {
    Split split(400);
    split.give_zipf_weights();
    split.run();
    for (std::size_t rank = 1; rank < split.shares.size(); ++rank)
        EXPECT_LE(split.shares[rank].target, split.shares[rank - 1].target);
    const double ratio = split.shares.front().target / split.shares.back().target;
    EXPECT_GT(ratio, 2);
    EXPECT_LT(ratio, 10);
}

TEST(Split, ItRefusesFewerThanEqualOrProportionalShares) {
    for (const double spare : {5.0, 30.0, 100.0, 300.0, 1000.0}) {
        Split split(spare);
        split.give_zipf_weights();
        split.run();
        const double weights = 200 * 4.68;
        const double stock = split.leased();
        const double ours = split.refusal_chance([](const Share& share) { return share.target; });
        EXPECT_LT(ours, split.refusal_chance([&](const Share&) { return stock / 60; })) << spare;
        EXPECT_LT(ours, split.refusal_chance([&](const Share& share) {
            return stock * share.weight / weights;
        })) << spare;
    }
}

TEST(Split, WithoutQuickLoansAWholeRunOfOrdersIsInStockWhereItIsLikely) {
    Split split(1000);
    for (std::size_t home = 0; home < 4; ++home) split.shares[home].weight = 5;
    split.run();
    EXPECT_LT(split.shares[0].target, 130);
    split.pot.flow.run = 200;
    split.run();
    EXPECT_GT(split.shares[0].target, 200);
    EXPECT_EQ(split.holders(), 4);

    split.pot.spare = 100'000;
    split.run();
    EXPECT_GT(split.shares.back().target, 200);
}

TEST(Split, AVeryScarceAccountHoldsUsefulAmountsOnFewGateways) {
    Split split(10);
    split.pot.flow.sigma = 0.2;
    for (Share& share : split.shares) share.weight = 8;
    split.run();
    EXPECT_GE(split.holders(), 7);
    EXPECT_LE(split.holders(), 10);
    EXPECT_NEAR(split.leased(), 10, 1e-9);
}

TEST(Split, OrdersOfOneSizeAreNeverLeftWithOnlyFractions) {
    for (int tenths = 11; tenths < 400; ++tenths) {
        Split split(tenths / 10.0);
        split.pot.flow.sigma = 0.1;
        split.give_zipf_weights();
        split.run();
        for (const Share& share : split.shares)
            ASSERT_TRUE(share.target == 0 || share.target >= 1) << tenths;
    }
}

TEST(Split, WithQuickLoansThePoolKeepsEnoughForTheAccountsSurges) {
    Split steady(1000);
    steady.give_zipf_weights();
    steady.pot.loans = Loans::quick;
    Split bursty = steady;
    bursty.pot.flow.surge = 150;
    Split slow = bursty;
    slow.pot.loans = Loans::far;
    for (Split* split : {&steady, &bursty, &slow}) split->run();
    EXPECT_GT(steady.leased(), 600);
    EXPECT_LT(bursty.leased(), 400);
    EXPECT_GT(slow.leased(), 850);
}

TEST(Split, ANearLenderKeepsWhatIsBeyondAmpleStockAndAQuickOneFourSurgesHoweverMuchIsOpen) {
    Split far(1000, 4);
    Split near = far;
    near.pot.loans = Loans::near;
    Split churning = near;
    churning.pot.loans = Loans::quick;
    churning.pot.flow.surge = 150;
    for (Share& share : churning.shares) share.spent = 2000;
    for (Split* split : {&far, &near, &churning}) split->run();
    EXPECT_GT(far.leased(), 850);
    EXPECT_LT(near.leased(), 250);
    EXPECT_NEAR(churning.leased(), 400, 10);
}

TEST(Split, OfRivalsUnderAPositionLimitTheOneWithTheRightGetsTheBudget) {
    Split split(30);
    for (Share& share : split.shares) share.wanted = 20;
    split.shares[3].free = 20;
    split.shares[7].has_right = true;
    split.run();
    EXPECT_GE(split.shares[7].target, 20);
}

// The weights differ only by noise. The last holder comes and goes as their number is rounded.
TEST(Split, HoldersKeepTheirBudgetAgainstEquals) {
    sim::Random random(3);
    int emptied = 0;
    int emptied_if_forgetful = 0;
    for (std::size_t gateways = 40; gateways < 80; ++gateways) {
        Split split(10, 2 * gateways);
        for (int round = 0; round < 50; ++round) {
            for (Share& share : std::span(split.shares).first(gateways))
                share.weight = 8 * random.between(0.9, 1.1);
            Split forgetful = split;
            for (Share& share : forgetful.shares) share.free = 0;
            split.run();
            forgetful.run();
            for (std::size_t place = 0; place < gateways; ++place) {
                if (split.shares[place].free == 0) continue;
                emptied += split.shares[place].target == 0;
                emptied_if_forgetful += forgetful.shares[place].target == 0;
            }
            split.apply();
        }
    }
    EXPECT_LT(emptied, emptied_if_forgetful / 5);
}

TEST(Split, ARoomyAccountKeepsLargeSharesOnGatewaysThatItHasNeverUsed) {
    Split split(100'000);
    split.shares[0].weight = 500;
    split.run();
    EXPECT_GT(split.shares[0].target, 20'000);
    EXPECT_GT(split.shares[59].target, 500);
}

TEST(Split, AnOrderForAllTheSpareGetsIt) {
    Split split(1000.0001);
    split.shares[7].wanted = static_cast<float>(1000.0001) * (1 + float_error / 2);
    split.run();
    EXPECT_DOUBLE_EQ(split.shares[7].target, 1000.0001);
    EXPECT_EQ(split.holders(), 1);
}

TEST(Split, AnOrderThatCannotFitDrainsNobody) {
    Split plain(300);
    plain.give_zipf_weights();
    Split asked = plain;
    asked.shares[7].wanted = 301;
    plain.run();
    asked.run();
    for (std::size_t place = 0; place < 60; ++place)
        EXPECT_EQ(asked.shares[place].target, plain.shares[place].target);
}

}  // namespace
}  // namespace headroom::ledger
