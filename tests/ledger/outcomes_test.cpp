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
            const Result<> valid = check_outcome(portfolio, model::run_from_tables(portfolio));
            EXPECT_TRUE(valid) << shares << " at " << price << ": " << valid.error();
        }
    }
}

TEST(Outcomes, WhatNoRunCouldGiveIsRefused) {
    const std::vector<std::function<void(Outcome&)>> damages{
        [](Outcome& outcome) { outcome.limit = {INT64_MIN}; },
        [](Outcome& outcome) { outcome.limit = outcome.equity + Money{1}; },
        [](Outcome& outcome) { outcome.limit = outcome.equity = {INT64_MAX}; },
        [](Outcome& outcome) { outcome.sensitivities[0].underlying = InstrumentId{1U << 30}; },
        [](Outcome& outcome) { outcome.sensitivities[0].price = {}; },
        [](Outcome& outcome) { outcome.sensitivities[0].value = NAN; },
        [](Outcome& outcome) { outcome.sensitivities.push_back(outcome.sensitivities[0]); },
        [](Outcome& outcome) { outcome = {.equity = outcome.equity, .limit = outcome.limit}; },
        [](Outcome& outcome) { outcome.curves[0].sensitivity = 2; },
        [](Outcome& outcome) { outcome.curves[0].points[3].worst_value = INFINITY; },
        [](Outcome& outcome) {
            outcome.closable = {{InstrumentId{1}, 0, 1}};
        },
        [](Outcome& outcome) {
            outcome.closable = {{InstrumentId{0}, 0, 71}};
        },
        [](Outcome& outcome) {
            outcome.closable = {{InstrumentId{0}, 0, -1}};
        }};
    const model::Portfolio portfolio = portfolio_of(70, 100);
    for (std::size_t number = 0; number < damages.size(); ++number) {
        Outcome outcome = model::run_from_tables(portfolio);
        damages[number](outcome);
        EXPECT_FALSE(check_outcome(portfolio, outcome)) << number;
    }
}

TEST(Outcomes, OneTooLargeForARecordLosesClosablePartsAndThenItsLimit) {
    Outcome outcome{.limit = Money{5}, .closable = std::vector<Position>(600'000)};
    EXPECT_TRUE(fit_to_record(outcome));
    EXPECT_LE(wire::encode(outcome).size(), outcome_bytes_max);
    EXPECT_GT(outcome.closable.size(), 250'000U);
    EXPECT_EQ(outcome.limit, Money{5});
    outcome.curves.resize(40'000);
    EXPECT_FALSE(fit_to_record(outcome));
    EXPECT_LE(wire::encode(outcome).size(), outcome_bytes_max);
    EXPECT_EQ(outcome.limit, Money{} - money_max);
}

}  // namespace
}  // namespace headroom::ledger
