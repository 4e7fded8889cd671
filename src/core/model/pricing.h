// What one unit of an instrument is worth, now and under a shock.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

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
inline constexpr Cell still = cell_of({});  // Nothing moves.
constexpr Shock shock_of(int cell) {
    return {cell % price_levels - price_level_max, cell / price_levels - 1};
}

struct Valuation {
    double value = 0;
    double slope = 0;  // The value's derivative by `ratio`.
};

// Contract::kept_floor is zero for none, or a power of two, counted from this many below one.
inline constexpr int kept_floor_bias = 16;

// A future can fall through zero, so its risk doesn't shrink with its price below this: half of its
// opening price, or what it has kept from its listing. One that is listed at zero has a floor of
// one.
inline double price_floor(const Contract& contract) {
    const bool floored =
        contract.kind == InstrumentKind::future || (contract.is_option() && contract.on_future);
    if (!floored) return 0;
    const double half = std::abs(to_double(contract.opening_price)) / 2;
    if (contract.kept_floor == 0) return half > 0 ? half : 1;
    return std::max(half, static_cast<double>(1U << contract.kept_floor) / (1 << kept_floor_bias));
}

// A future keeps the floor that it was listed with, rounded down, when it gets a new opening price.
inline Contract with_floor_of(const Contract& before, Contract after) {
    after.kept_floor = before.kept_floor;
    if (before.kind == InstrumentKind::future && before.kept_floor == 0 &&
        before.opening_price != after.opening_price) {
        after.kept_floor = std::clamp(std::ilogb(price_floor(before)) + kept_floor_bias, 1, 31);
    }
    return after;
}

// On its last day an option still has that day's trading ahead of it.
inline double days_left(const Contract& option) {
    return option.expiry_days > 0 || option.retired != 0 ? option.expiry_days : 0.5;
}

// With interest, an option is worth as much as one with none whose strike and delivery are
// discounted. Neither grows, so a bound that takes the plain ones holds too.
inline double discounted(double amount, std::uint16_t carry, const Contract& option) {
    return carry == 0 ? amount
                      : amount * std::exp(-Contract::carry_unit * carry * days_left(option) / 365);
}
inline double priced_strike(const Contract& option) {
    return discounted(option.strike, option.carry_rate, option);
}
inline double priced_part(const Contract& option) {
    return discounted(option.delivered_part(), option.carry_yield, option);
}

// How far the widest scenarios move the underlying from `price`.
inline double scan_size(const Contract& contract, double price) {
    return contract.scan_range * std::max(std::abs(price), price_floor(contract));
}

// The move from one price to another, as a fraction. Never NaN; infinite if `from` is zero.
inline double move_between(Price from, Price to) {
    if (from == to) return 0;
    return std::abs(to_double(to) - to_double(from)) / std::abs(to_double(from));
}

// One instrument under one shock. The soundness of charges and bounds rests on two facts: its value
// is convex in `ratio`, and is monotonic in each level of the shock.
class Pricer {
public:
    Pricer(const Contract& contract, Price underlying_price, Shock shock = {});

    // With the underlying at `ratio` (above zero) times its price, before the shock.
    [[nodiscard]] Valuation at(double ratio = 1) const;
    // The same for an option under every shock, in a fifth of the time.
    [[nodiscard]] static std::array<Valuation, cell_count> by_cell(const Contract& option,
                                                                   Price underlying_price,
                                                                   double ratio = 1);

private:
    [[nodiscard]] Valuation underlying_at(double ratio) const;
    [[nodiscard]] Valuation option_on(Valuation underlying, double moneyness) const;
    [[nodiscard]] double moneyness_of(Valuation underlying) const;

    InstrumentKind kind_;
    double price_;
    double floor_;
    double move_;  // Of the price or the floor, whichever is larger.
    double strike_;
    double part_;           // Of a unit of the underlying, that an option delivers.
    double deviation_ = 0;  // Of the logarithm of the price at expiry.
};

// More than a line can miss the value of one unit by, within 1% of this price: for rounding, the
// tabulated normal distribution, and the kink at a future's floor.
inline double pricing_error(const Contract& contract, Price underlying_price) {
    const double size = std::abs(to_double(underlying_price));
    const double floor = price_floor(contract);
    const double kink =
        std::abs(size - floor) < 0.01 * floor ? 0.02 * contract.scan_range * floor : 0;
    return kink + (contract.is_option() ? 2e-9 * (contract.strike + size) : 0);
}

}  // namespace headroom::model
