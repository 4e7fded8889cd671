// A spread is a few ordinary orders, its legs, that trade together or not at all.
//
// Each leg has its own id, token, price and reports, and its Handling says where it stands among
// the others. The legs' quantities give their ratios. Their prices are the gateway's shares of the
// spread's net price, and bind only in their sum. See journal/spreads.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "base/units.h"

namespace headroom {

template <class Each>
using ByLeg = boost::container::static_vector<Each, legs_max>;

constexpr std::size_t leg_count(const Handling& leg) {
    return std::size_t{1} + leg.legs_before + leg.legs_after;
}
constexpr Handling as_leg(Handling handling, std::size_t index, std::size_t count) {
    handling.legs_before = index;
    handling.legs_after = count - 1 - index;
    return handling;
}
constexpr Handling without_legs(const Handling& handling) { return as_leg(handling, 0, 1); }

// A gateway approves the legs in one step, and each takes two serials.
inline constexpr std::uint64_t serials_per_leg = 2;
// Of the leg with this index, in the spread that has a `leg` under `serial`.
constexpr std::uint64_t serial_of_leg(std::uint64_t serial, const Handling& leg,
                                      std::size_t index) {
    return serial + serials_per_leg * index - serials_per_leg * leg.legs_before;
}

// A venue works a spread as a plain limit order, and in no auction.
constexpr bool suits_a_spread(const Handling& leg) {
    return leg_count(leg) <= legs_max && !leg.is_stop() && leg.display_quantity == 0 &&
           !leg.post_only && leg.time_in_force != TimeInForce::at_the_close &&
           leg.time_in_force != TimeInForce::at_the_open;
}

// How many of each leg one spread has, and how each leg's price counts in the net price.
class SpreadShape {
public:
    static constexpr Quantity weight_max = 100;
    // More than rounding can take off a leg's share of the net price.
    static constexpr double share_min = 0.02;

    struct Leg {
        Side side = Side::buy;
        Quantity quantity = 0;
        double multiplier = 0;
        bool is_stock = false;
    };

    // A net price is for one unit of the largest multiplier. Venues agree on that only if every
    // leg has it, but for shares that come in whole multiples of it. Empty for any other legs.
    [[nodiscard]] static std::optional<SpreadShape> of(std::span<const Leg> legs);

    [[nodiscard]] Quantity spreads() const { return spreads_; }
    [[nodiscard]] Quantity weight_of(std::size_t leg) const { return weights_[leg]; }
    // Positive if the spread costs money, and negative if it brings some.
    [[nodiscard]] Price net_of(std::span<const Price> prices) const;
    // These two are of one spread at the legs' `values`. In the second, no leg offsets another.
    [[nodiscard]] double value_of(std::span<const double> values) const;
    [[nodiscard]] double gross_of(std::span<const double> values) const;
    // Prices that make exactly `net`. Each is off its value by about the same part of that, but
    // goes below zero only if its value is there, or no leg is on the other side.
    [[nodiscard]] ByLeg<Price> share_out(Price net, std::span<const double> values) const;

private:
    Quantity spreads_ = 0;
    ByLeg<Quantity> weights_;  // Negative for a sale.
};

}  // namespace headroom
