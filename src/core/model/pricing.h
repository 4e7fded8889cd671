// What one unit of an instrument is worth, now and under a shock.
#pragma once

#include <array>

#include "protocol/reference.h"

namespace headroom::model {

// A scenario puts an underlying in one of 27 cells: nine price levels, from a whole scan range
// down to a whole one up, times three levels of volatility.
inline constexpr int price_level_max = 4;
inline constexpr int price_levels = 2 * price_level_max + 1;
inline constexpr int cell_count = 3 * price_levels;
inline constexpr double volatility_shock = 0.25;  // Of the volatility itself.

struct Shock {
    int price_level = 0;       // From -price_level_max to price_level_max.
    int volatility_level = 0;  // From -1 to 1.
};

using Cell = std::uint8_t;
using ByCell = std::array<double, cell_count>;

constexpr Cell cell_of(Shock shock) {
    return (shock.volatility_level + 1) * price_levels + shock.price_level + price_level_max;
}
constexpr Shock shock_of(int cell) {
    return {cell % price_levels - price_level_max, cell / price_levels - 1};
}

struct Valuation {
    double value = 0;
    double slope = 0;  // The value's derivative by `ratio`.
};

// One instrument under one shock. The soundness of charges and bounds rests on two facts: its value
// is convex in `ratio`, and is monotonic in each level of the shock.
class Pricer {
public:
    Pricer(const Contract& contract, Price underlying_price, Shock shock = {});

    // With the underlying at `ratio` (above zero) times its price, before the shock.
    [[nodiscard]] Valuation at(double ratio = 1) const;

private:
    InstrumentKind kind_;
    double shocked_price_;
    double strike_;
    double deviation_ = 0;  // Of the logarithm of the price at expiry.
};

// More than rounding and the tabulated normal distribution can change the value of one unit.
inline double pricing_error(const Contract& contract, Price underlying_price) {
    if (!contract.is_option()) return 0;
    return 2e-9 * (contract.strike + std::abs(to_double(underlying_price)));
}

}  // namespace headroom::model
