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

// Equity is cash plus the sum of quantity x multiplier x value, for futures too.
struct Portfolio {
    Money cash;
    std::vector<Holding> holdings;
};

inline constexpr std::size_t grid_points = 17;

// What a move of one underlying can do to the limit, whatever the others do.
struct Sensitivity {
    InstrumentId underlying{};
    std::uint32_t sector = 0;
    Price price;                                // The one that the run rests on.
    std::array<float, grid_points + 1> grid{};  // Read it only through bound_at().
};

struct Outcome {
    Money equity;
    Money limit;                             // Equity less margin. It may be negative.
    std::vector<Sensitivity> sensitivities;  // One for each underlying held.
    // Parts of positions (with their sign) that can be closed, in any combination and in part,
    // without raising margin.
    std::vector<Position> closable;
};

// The value of one unit, before the multiplier.
double value_of(const Contract& contract, Price underlying_price);

// The cash that gives an account its stated equity at opening prices.
Money opening_cash(const Reference& reference, const Account& account);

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
// (a fraction) of its entry in `prices` (by instrument id). Never above the run's limit. Beyond
// the grid it is -money_max.
Money bound_at(const Outcome& outcome, std::span<const Price> prices, double cover);

}  // namespace headroom::model
