#include <gtest/gtest.h>

#include <map>
#include <set>

#include "rows.h"
#include "venue/script.h"
#include "workload/funding.h"
#include "workload/need.h"

namespace headroom::workload {
namespace {

struct PlayedInFull {
    explicit PlayedInFull(std::uint64_t seed)
        : generator([&] {
              Recipe recipe = small(Kind::full);
              recipe.seed = seed;
              return recipe;
          }()),
          market(generator.recipe(), listed),
          rows(rows_of(generator)) {}

    [[nodiscard]] double orders_per_s(std::int64_t from_us, std::int64_t until_us) const {
        const auto count = std::ranges::count_if(
            rows, [&](const Row& row) { return row.time_us >= from_us && row.time_us < until_us; });
        return static_cast<double>(count) * 1e6 / static_cast<double>(until_us - from_us);
    }
    [[nodiscard]] double index_move(std::int64_t from_us, std::int64_t until_us) const {
        std::map<std::int64_t, double> prints;
        generator.ticks([&](const ScheduledTick& tick) {
            if (tick.underlying == Listing::index_future)
                prints[tick.time_us] = to_double(tick.price);
        });
        return prints.lower_bound(until_us)->second /
                   std::prev(prints.upper_bound(from_us))->second -
               1;
    }

    Generator generator;
    const Reference& reference = generator.reference();
    Reference listed;
    DayMarket market;
    std::vector<Row> rows;
};

const PlayedInFull& odd() {
    static const PlayedInFull played(7);
    return played;
}

// What each account wants, as a part of its limit.
std::vector<double> wants_of(const PlayedInFull& played) {
    const Reference& reference = played.reference;
    const LossTable losses(reference, reference.opening_prices());
    std::vector<Need> needs;
    for (const Account& account : reference.accounts())
        needs.emplace_back(losses, account.positions);
    for (const Row& row : played.rows) {
        needs[raw(row.account)].add(row, played.market.value(row.instrument, row.time_us));
    }
    std::vector<double> wants;
    for (const Account& account : reference.accounts()) {
        wants.push_back(needs[wants.size()].most() / opening_limit(account, reference));
    }
    return wants;
}

TEST(Full, ATenthOfTheAccountsWantAllTheirLimitAndSendAQuarterOfTheOrders) {
    const std::vector<double> wants = wants_of(odd());
    // In so short a run, a few of the 120 only close positions, and want nothing.
    EXPECT_NEAR(std::ranges::count_if(wants, [](double want) { return want > 0.84; }), 110, 10);
    EXPECT_NEAR(std::ranges::max(wants), 1.05, 0.01);
    EXPECT_NEAR(
        share_of(odd().rows, [&](const Row& row) { return wants[raw(row.account)] > 0.84; }), 0.25,
        0.01);

    const Reference& reference = odd().reference;
    const std::vector<Account> accounts = reference.accounts();
    const auto largest = std::ranges::max_element(
        accounts, {}, [](const Account& account) { return account.positions.size(); });
    const auto id = static_cast<std::uint32_t>(largest - accounts.begin());
    EXPECT_GT(largest->positions.size(), 2000);
    EXPECT_GT(wants[id], 0.84);
    std::set<std::uint32_t> gateways;
    for (const Row& row : odd().rows) {
        if (raw(row.account) == id) gateways.insert(row.gateway);
    }
    EXPECT_EQ(gateways.size(), 12);

    std::map<InstrumentId, double> deltas;
    std::map<InstrumentId, Quantity> held;
    for (const Position& position : largest->positions) {
        held[position.instrument] = position.quantity;
        const Contract& contract = reference.contract(position.instrument);
        if (!contract.is_option()) continue;
        deltas[contract.underlying] +=
            odd().market.delta(position.instrument, 0) * static_cast<double>(position.quantity);
    }
    EXPECT_GT(deltas.size(), 10);
    for (const auto& [underlying, delta] : deltas) EXPECT_NEAR(held[underlying], -delta, 1);
}

TEST(Full, AFifthOfTheOrdersAreForOptionsAndATenthAmendAnOrderThatIsOpen) {
    const std::vector<Row>& rows = odd().rows;
    EXPECT_NEAR(share_of(rows,
                         [](const Row& row) {
                             return odd().reference.contract(row.instrument).is_option();
                         }),
                0.2, 0.015);
    EXPECT_NEAR(share_of(rows, [](const Row& row) { return row.amends; }), 0.1, 0.005);
    std::map<std::pair<std::uint32_t, std::uint16_t>, Row> by_handle;
    for (const Row& row : rows) {
        const Row old = std::exchange(by_handle[{row.gateway, row.handle}], row);
        if (!row.amends) continue;
        ASSERT_EQ(std::tie(old.account, old.instrument, old.side),
                  std::tie(row.account, row.instrument, row.side));
        ASSERT_GT(old.time_us + venue::unpack(old.venue_data).life_us, row.time_us);
    }
}

TEST(Full, OnlyEvenSeedsHaveAnAnnouncement) {
    const PlayedInFull even(8);
    EXPECT_NEAR(std::abs(even.index_move(2'000'000, 2'200'000)), 0.025, 0.001);
    EXPECT_NEAR(even.orders_per_s(0, 2'000'000), 100'000, 20'000);
    EXPECT_NEAR(even.orders_per_s(2'000'000, 3'000'000), 300'000, 45'000);
    EXPECT_NEAR(odd().index_move(100'000, 5'900'000), 0, 0.003);
    EXPECT_NEAR(odd().orders_per_s(2'000'000, 3'000'000), 100'000, 20'000);
    EXPECT_NEAR(odd().orders_per_s(0, 6'000'000), 100'000, 200);
    EXPECT_TRUE(odd().rows == PlayedInFull(7).rows);
}

}  // namespace
}  // namespace headroom::workload
