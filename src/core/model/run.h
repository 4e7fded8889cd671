// The stand-in risk model: an account's worst loss over correlated price and volatility scenarios.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/source.h"
#include "protocol/reference.h"

namespace headroom::model {

struct Holding {
    InstrumentId instrument{};
    std::uint32_t padding = 0;
    Quantity quantity = 0;
    Price underlying_price;
    Contract contract;
};

inline double units_of(const Holding& holding) {
    return static_cast<double>(holding.quantity) * holding.contract.multiplier;
}

// Equity is cash plus the sum of quantity x multiplier x value, for futures too. Each instrument
// appears once, and all holdings on one underlying give it the same price.
struct Portfolio {
    Money cash;  // Within cash_max.
    std::vector<Holding> holdings;
};

struct Outcome {
    Money equity;
    Money limit;  // Equity less margin. It may be negative.
    // For each scenario, how much less the portfolio loses there than its margin. It has
    // scenarios_max entries, or none if there is no slack to tell of. If the source has_groups(),
    // it holds those instead: see model/groups.h.
    std::vector<float> slack;
    std::uint8_t slack_unknown = 0;  // A version 1 record, which kept none, is all there is.
    Source source = Source::built_in;
};

// The value of one unit, before the multiplier.
double value_of(const Contract& contract, Price underlying_price);

// None if the portfolio is too large to count.
std::optional<Money> equity_of(const Portfolio& portfolio);

// The cash that gives an account its stated equity at opening prices.
Money opening_cash(const Reference& reference, const Account& account);
Portfolio opening_portfolio(const Reference& reference, const Account& account);

// The full run. It costs 200 ms to 2 s of CPU.
Outcome run(const Portfolio& portfolio);

// The same numbers as run(), from tables that all portfolios share. Only for opening runs,
// what-ifs, the audit and tests. Safe to call from several threads.
Outcome run_from_tables(const Portfolio& portfolio);
Money limit_from_tables(const Portfolio& portfolio);

}  // namespace headroom::model
