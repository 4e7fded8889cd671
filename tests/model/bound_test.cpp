#include <gtest/gtest.h>

#include "model/market.h"

namespace headroom::model {
namespace {

constexpr Money no_bound = Money{} - money_max;

std::vector<Price> all_moved(std::vector<Price> prices, double move) {
    for (Price& price : prices) price = moved(price, move);
    return prices;
}

// Walks to the worst prices in the cover, one underlying at a time, and returns the least limit.
Money least_limit(Market& market, const Portfolio& portfolio, std::span<const Price> centre,
                  double cover) {
    std::vector<Price> prices(centre.begin(), centre.end());
    Money least = limit_from_tables(at_prices(portfolio, prices));
    for (const Holding& holding : portfolio.holdings) {
        const std::uint32_t id = raw(holding.contract.underlying);
        for (const double move : {-cover, cover, market.between(-cover, cover)}) {
            const Price before = std::exchange(prices[id], moved(centre[id], move));
            const Money limit = limit_from_tables(at_prices(portfolio, prices));
            if (limit >= least) prices[id] = before;
            least = std::min(least, limit);
        }
    }
    return least;
}

class Bound : public testing::TestWithParam<std::size_t> {};

TEST_P(Bound, IsNeverAboveTheTrueLimitAnywhereInTheCover) {
    for (std::uint64_t seed = 0; seed < 4000; ++seed) {
        Market market(seed, 1 + seed % 9, true);
        const Portfolio portfolio = market.portfolio(styles[GetParam()], 1 + seed % 7);
        const Outcome outcome = run_from_tables(portfolio);
        const double common = market.chance(0.2) ? 0 : market.between(-0.15, 0.15);
        const double scatter = market.chance(0.5) ? 0 : market.between(0, 0.06);
        const double cover = market.chance(0.4) ? 0 : market.between(0, 0.09);
        std::vector<Price> prices = market.prices;
        for (Price& price : prices) price = moved(price, common + market.between(-1, 1) * scatter);

        const Money bound = bound_at(outcome, prices, cover);
        ASSERT_GT(bound, no_bound) << seed;
        ASSERT_LE(bound, least_limit(market, portfolio, prices, cover)) << seed;
    }
}

TEST_P(Bound, HoldsBetweenGridPointsAndUpToTheEdges) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
        Market market(seed, 1, true);
        const Portfolio portfolio = market.portfolio(styles[GetParam()], 1 + seed % 4);
        const Outcome outcome = run_from_tables(portfolio);
        for (int step = -319; step <= 319; ++step) {
            const auto prices = all_moved(market.prices, step * 0.001);
            const Money bound = bound_at(outcome, prices, 0);
            ASSERT_GT(bound, no_bound) << seed << " " << step;
            ASSERT_LE(bound, limit_from_tables(at_prices(portfolio, prices)))
                << seed << " " << step;
        }
    }
}

TEST_P(Bound, IsGoneBeyondTheGrid) {
    Market market(1, 20, false);
    const Outcome outcome = run_from_tables(market.portfolio(styles[GetParam()], 5));
    EXPECT_EQ(bound_at(outcome, market.prices, 0.33), no_bound);
    EXPECT_EQ(bound_at(outcome, all_moved(market.prices, -0.3), 0.05), no_bound);
    EXPECT_EQ(bound_at(outcome, {}, 0), no_bound);
    for (const double move : {0.33, -0.33, -1.0, -2.0}) {
        std::vector<Price> prices = market.prices;
        Price& held = prices[raw(outcome.sensitivities.back().underlying)];
        held = moved(held, move);
        EXPECT_EQ(bound_at(outcome, prices, 0), no_bound) << move;
    }
}

INSTANTIATE_TEST_SUITE_P(Styles, Bound, testing::Range(std::size_t{0}, styles.size()),
                         [](const auto& each) { return styles[each.param].name; });

TEST(BoundOfStocks, IsExactWhenTheMarketMovesAsOne) {
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
        Market market(seed, 100, false);
        const Portfolio portfolio = market.portfolio(styles[seed % 3], 25);
        const Outcome outcome = run_from_tables(portfolio);
        const auto prices = all_moved(market.prices, market.between(-0.3, 0.3));
        const Money truth = limit_from_tables(at_prices(portfolio, prices));
        ASSERT_NEAR(to_double(bound_at(outcome, prices, 0)), to_double(truth), 0.1) << seed;
    }
}

TEST(BoundOfStocks, IgnoresWhatIsNotHeld) {
    Market market(1, 100, false);
    const Outcome outcome = run_from_tables(market.portfolio(styles[2], 10));
    std::vector<Price> prices = all_moved(market.prices, -0.9);
    for (const Sensitivity& held : outcome.sensitivities) prices[raw(held.underlying)] = held.price;
    EXPECT_NEAR(to_double(bound_at(outcome, prices, 0)), to_double(outcome.limit), 0.001);
}

TEST(BoundOfStocks, AtAPriceOfZeroHoldsUntilItMoves) {
    Market market(1, 1, false);
    const std::vector<Price> zero{{0}};
    const Outcome outcome = run_from_tables(at_prices(market.portfolio(styles[0], 1), zero));
    EXPECT_NEAR(to_double(bound_at(outcome, zero, 0.1)), to_double(outcome.limit), 0.001);
    EXPECT_EQ(bound_at(outcome, std::vector<Price>{{1}}, 0), no_bound);
}

}  // namespace
}  // namespace headroom::model
