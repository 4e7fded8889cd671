// The stand-in risk model: an account's worst loss over correlated price and volatility scenarios.
#pragma once

#include <array>
#include <span>
#include <vector>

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

// The grid spans this move of an underlying's price, either way.
inline constexpr double grid_reach = 0.32;
inline constexpr std::size_t grid_points = 17;

// What a move of one underlying can do to the limit, whatever the others do.
struct Sensitivity {
    InstrumentId underlying{};
    std::uint32_t sector = 0;
    Price price;  // The one that the run rests on.
    // The rest is only for bound_at(). Both are zero if the underlying has a Curve instead.
    double value = 0;
    double margin = 0;  // Of this position alone.
};

// The same for an underlying with options on it. Only for bound_at(); bound.cpp explains it.
struct Curve {
    struct Point {
        float worst_value = 0;  // In its worst cell, less the value in the run.
        float least_rise = 0;   // The least change in any cell, summed over the steps up to here.
        float most_rise = 0;
    };
    std::uint32_t sensitivity = 0;  // A position in Outcome::sensitivities.
    float weight = 0;               // What it costs the bound to move unlike the others.
    float rounding = 0;             // More than two points can be off by, as floats.
    std::array<Point, grid_points> points{};
};

struct Outcome {
    Money equity;
    Money limit;                             // Equity less margin. It may be negative.
    std::vector<Sensitivity> sensitivities;  // One for each underlying held.
    // Parts of positions (with their sign) that can be closed, in any combination and in part,
    // without raising margin above the run's.
    std::vector<Position> closable;
    // Only for bound_at().
    std::vector<Curve> curves;
    std::array<double, grid_points>
        common_values{};  // Limit less equity, if all prices move alike.
};

// The value of one unit, before the multiplier.
double value_of(const Contract& contract, Price underlying_price);

// The cash that gives an account its stated equity at opening prices.
Money opening_cash(const Reference& reference, const Account& account);
Portfolio opening_portfolio(const Reference& reference, const Account& account);

// The full run. It costs 200 ms to 2 s of CPU.
Outcome run(const Portfolio& portfolio);

// The same numbers as run(), from tables that all portfolios share. Only for opening runs, the
// audit and tests. Safe to call from several threads.
Outcome run_from_tables(const Portfolio& portfolio);
Money limit_from_tables(const Portfolio& portfolio);

// The move from one price to another, as a fraction. Never NaN; infinite if `from` is zero.
inline double move_between(Price from, Price to) {
    if (from == to) return 0;
    return std::abs(to_double(to) - to_double(from)) / std::abs(to_double(from));
}

// A lower bound on the limit of the run's portfolio, wherever each underlying lies within `cover`
// (a fraction) of `scale` times its entry in `prices` (by instrument id). It is above the run's
// limit if the portfolio has gained. Beyond the grid it is -money_max.
Money bound_at(const Outcome& outcome, std::span<const Price> prices, double cover,
               double scale = 1);

}  // namespace headroom::model
