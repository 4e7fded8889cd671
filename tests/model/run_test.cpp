#include <gtest/gtest.h>

#include <numeric>

#include "base/wire.h"
#include "model/cell_values.h"
#include "model/market.h"
#include "model/model.h"
#include "model/pricing.h"
#include "model/scenarios.h"

namespace headroom::model {
namespace {

double margin_of(const Portfolio& portfolio) {
    const Outcome outcome = run_from_tables(portfolio);
    return to_double(outcome.equity - outcome.limit);
}

Holding stock(std::uint32_t id, Quantity quantity, double price) {
    const Contract contract{.underlying = InstrumentId{id}, .scan_range = 0.12};
    return {InstrumentId{id}, 0, quantity, price_near(price), contract};
}

Holding option(InstrumentKind kind, Quantity quantity) {
    const Contract contract{.kind = kind,
                            .multiplier = 100,
                            .scan_range = 0.12,
                            .strike = 100,
                            .expiry_days = 365,
                            .volatility = 0.2};
    return {InstrumentId{9}, 0, quantity, price_near(100), contract};
}

TEST(Run, OneStockNeedsItsScanRange) {
    for (const Quantity quantity : {300, -300}) {
        for (const double price : {50.0, -50.0}) {
            EXPECT_NEAR(margin_of({{}, {stock(7, quantity, price)}}), 1800, 2e-6);
        }
    }
}

TEST(Run, AnEmptyPortfolioMaySpendItsCash) {
    const Outcome outcome = run_from_tables({Money{5}, {stock(1, 0, 10)}});
    EXPECT_EQ(outcome.limit, Money{5});
    EXPECT_EQ(outcome.slack, std::vector<float>(scenarios_max));
}

TEST(Run, OptionsArePricedByBlacksFormula) {
    // At the money the formula is price x erf(deviation / (2 sqrt 2)), for calls and puts alike.
    for (const auto kind : {InstrumentKind::call, InstrumentKind::put}) {
        for (double volatility = 0.01; volatility < 10; volatility *= 1.1) {
            Contract contract = option(kind, 1).contract;
            contract.volatility = volatility;
            EXPECT_NEAR(value_of(contract, price_near(100)),
                        100 * std::erf(volatility / std::sqrt(8)),
                        pricing_error(contract, price_near(100)) / 10);
        }
    }
    EXPECT_EQ(value_of(option(InstrumentKind::put, 1).contract, price_near(-5)), 105);
}

TEST(Run, HedgesLowerMargin) {
    EXPECT_LT(margin_of({{}, {stock(0, 100, 100), option(InstrumentKind::put, 1)}}), 1000);
    const double pair = margin_of({{}, {stock(0, 100, 100), stock(1, -100, 100)}});
    EXPECT_LT(pair, 1200);
    EXPECT_GT(pair, 0);
}

TEST(Run, SeriesHaveTheStatedDeviation) {
    double squares = 0;
    for (std::uint32_t series = 0; series < series_count; ++series) {
        const Returns& returns = tabulated_series(series);
        squares += std::inner_product(returns.begin(), returns.end(), returns.begin(), 0.0);
    }
    EXPECT_NEAR(std::sqrt(squares / series_count / path_count), return_deviation, 25);
}

TEST(Run, MarginIsSubAdditive) {
    for (std::uint64_t seed = 0; seed < 2000; ++seed) {
        Market market(seed, 30, true);
        const Portfolio whole = market.portfolio(styles[seed % styles.size()], 2 + seed % 20);
        std::array<Portfolio, 2> halves;
        for (const Holding& each : whole.holdings) {
            halves[market.chance(0.5) ? 1 : 0].holdings.push_back(each);
        }
        ASSERT_LE(margin_of(whole), margin_of(halves[0]) + margin_of(halves[1]) + 2e-6) << seed;
    }
}

TEST(Run, TablesGiveTheSameBytesAsTheFullRun) {
    for (std::uint64_t seed = 0; seed < styles.size(); ++seed) {
        Market market(seed, 5000, true);
        const Portfolio portfolio = market.portfolio(styles[seed], seed == 3 ? 400 : 3 * seed);
        const Outcome outcome = run(portfolio);
        EXPECT_EQ(wire::encode(outcome), wire::encode(run_from_tables(portfolio))) << seed;
        EXPECT_EQ(outcome.limit, limit_from_tables(portfolio)) << seed;
    }
}

TEST(Run, OpeningCashGivesTheStatedEquity) {
    Reference reference;
    Contract share = stock(0, 1, 0).contract;
    share.opening_price = price_near(101.37);
    ASSERT_TRUE(reference.add(Instrument{"S", "", share}));
    ASSERT_TRUE(reference.add(Instrument{"P", "", option(InstrumentKind::put, 1).contract}));
    const Account account{.equity = money_below(1e5),
                          .positions = {{InstrumentId{0}, 0, 700}, {InstrumentId{1}, 0, -3}}};
    const Portfolio portfolio = opening_portfolio(reference, account);
    EXPECT_EQ(run_from_tables(portfolio).equity, account.equity);
}

TEST(Run, WhatCannotBeCountedGetsTheLeastLimit) {
    Holding nonsense = option(InstrumentKind::call, 1);
    nonsense.contract.scan_range = NAN;
    for (const Holding& holding : {stock(0, INT64_MAX, 9e12), nonsense}) {
        const Outcome outcome = run_from_tables({money_max, {holding}});
        EXPECT_EQ(outcome.limit, Money{} - money_max);
        EXPECT_TRUE(outcome.slack.empty());
    }
}

// The bound of model.h. For this model it is also exact, apart from the slack's rounding.
TEST(Run, SlackTellsTheMarginAfterAnyTrade) {
    for (std::uint64_t seed = 0; seed < 3000; ++seed) {
        Market market(seed, 12, true);
        const Portfolio before = market.portfolio(styles[seed % styles.size()], 1 + seed % 13);
        const Outcome outcome = run_from_tables(before);
        Portfolio after = before;
        Losses added{};
        for (Holding& held : after.holdings) {
            const Quantity traded =
                std::llround(market.between(-2, 1) * static_cast<double>(held.quantity));
            held.quantity += traded;
            CellLosses values{};
            value_by_cell(held.contract, held.underlying_price, -static_cast<double>(traded),
                          values);
            const double now = values[cell_of({})];
            for (double& value : values) value -= now;
            add(added, values, stand_in.cells_of(held.contract.underlying, held.contract.sector));
        }
        const double bound =
            margin_of(before) + most_of([&](std::size_t s) { return added[s] - outcome.slack[s]; });
        ASSERT_LE(margin_of(after), bound + 2e-6) << seed;
        ASSERT_GE(margin_of(after), bound - 2e-6 - 1e-6 * std::ranges::max(outcome.slack)) << seed;
    }
}

TEST(Run, AFuturesRiskStopsShrinkingAtHalfItsOpeningPrice) {
    Holding future = stock(0, 10, 0);
    future.contract.kind = InstrumentKind::future;
    future.contract.opening_price = price_near(40);
    for (const auto& [price, margin] :
         {std::pair{30, 36}, {20, 24}, {0, 24}, {-5, 24}, {-50, 60}}) {
        future.underlying_price = price_near(price);
        EXPECT_NEAR(margin_of({{}, {future}}), margin, 2e-6) << price;
    }
}

}  // namespace
}  // namespace headroom::model
