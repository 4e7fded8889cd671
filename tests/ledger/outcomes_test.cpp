#include "ledger/limits/outcomes.h"

#include <gtest/gtest.h>

#include <functional>

namespace headroom::ledger {
namespace {

using model::Outcome;

model::Portfolio portfolio_of(Quantity shares, double price) {
    const Contract stock{.scan_range = 0.1, .opening_price = price_near(price)};
    Contract other = stock;
    other.underlying = InstrumentId{1};
    Contract call = other;
    call.kind = InstrumentKind::call;
    call.strike = 100;
    call.expiry_days = 30;
    call.volatility = 0.3;
    return {.holdings = {{InstrumentId{0}, 0, shares, stock.opening_price, stock},
                         {InstrumentId{2}, 0, 5, call.opening_price, call}}};
}

TEST(Outcomes, WhatTheModelGivesIsAccepted) {
    for (const Quantity shares : {Quantity{-70}, Quantity{1}, Quantity{1} << 60}) {
        for (const double price : {-37.0, 0.0, 1e-6, 100.0, 9e11}) {
            const model::Portfolio portfolio = portfolio_of(shares, price);
            const Result<> valid = check_outcome(model::run_from_tables(portfolio));
            EXPECT_TRUE(valid) << shares << " at " << price << ": " << valid.error();
        }
    }
}

TEST(Outcomes, WhatNoRunCouldGiveIsRefused) {
    const std::vector<std::function<void(Outcome&)>> damages{
        [](Outcome& outcome) { outcome.limit = {INT64_MIN}; },
        [](Outcome& outcome) { outcome.limit = outcome.equity + Money{1}; },
        [](Outcome& outcome) { outcome.limit = outcome.equity = {INT64_MAX}; },
        [](Outcome& outcome) { outcome.slack.pop_back(); },
        [](Outcome& outcome) { outcome.slack.push_back(0); },
        [](Outcome& outcome) { outcome.slack[3] = -1; },
        [](Outcome& outcome) { outcome.slack[3] = NAN; },
        [](Outcome& outcome) { outcome.slack[3] = INFINITY; }};
    const model::Portfolio portfolio = portfolio_of(70, 100);
    for (std::size_t number = 0; number < damages.size(); ++number) {
        Outcome outcome = model::run_from_tables(portfolio);
        damages[number](outcome);
        EXPECT_FALSE(check_outcome(outcome)) << number;
    }
}

TEST(Outcomes, OneTooLargeForARecordLosesItsLimit) {
    model::Portfolio portfolio;
    for (std::uint32_t id = 0; id <= run_prices_max; ++id) {
        portfolio.holdings.push_back({.contract = {.underlying = InstrumentId{id}}});
    }
    records::RunCompleted run{.outcome = {.limit = Money{5}}};
    EXPECT_FALSE(add_prices({}, portfolio, run));
    EXPECT_EQ(run.outcome.limit, Money{} - money_max);

    portfolio.holdings.back() = portfolio.holdings.front();
    run = {.outcome = {.limit = Money{5}}};
    EXPECT_TRUE(add_prices({}, portfolio, run));
    EXPECT_EQ(run.outcome.limit, Money{5});
    EXPECT_LE(wire::encode(run).size(), journal::entry_bytes_max);
}

}  // namespace
}  // namespace headroom::ledger
