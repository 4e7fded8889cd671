// What the check and the agent must agree on about orders that lower an account's margin.
#pragma once

#include <bit>

#include "model/source.h"
#include "protocol/closing.h"

namespace headroom::gateway {

// A model that gives only a limit is asked about reduce-only orders alone.
constexpr bool may_have_cover(model::Source source, bool closes) {
    return source == model::Source::groups || (source == model::Source::limit && closes);
}

constexpr bool lacks_money(Reason reason) {
    return reason == Reason::budget_elsewhere || reason == Reason::price_move ||
           reason == Reason::no_headroom || reason == Reason::deficit;
}

// How far the market has yet to go to a stop, in the direction in which the order pays more.
inline double way_to_stop(const Handling& handling, Side side, double value) {
    if (!handling.is_stop()) return 0;
    return std::max(0.0, (to_double(handling.stop_price) - value) * sign_of(side));
}

// A reduce-only stop trades only once the market has reached it. The way there is then the
// position's loss, which its margin is for, and the order's own is only what it pays beyond that.
inline bool is_protective(const Handling& handling, bool closes, Side side, double value) {
    return closes && way_to_stop(handling, side, value) > 0;
}

// `price` is the order's worst. That of a market order or a leg is rounded, so that the cover which
// was asked for is still good a few ticks later.
inline Bid bid_of(const Handling& handling, bool closes, Side side, Price price, bool is_market,
                  double value) {
    const std::int64_t paid = micros_paid(side, price);
    if (is_protective(handling, closes, side, value)) {
        const Side other = side == Side::buy ? Side::sell : Side::buy;
        return {.slip = std::max<std::int64_t>(0, paid + micros_paid(other, handling.stop_price))};
    }
    const auto size = static_cast<std::uint64_t>(std::abs(paid));
    const auto step = static_cast<std::int64_t>(std::bit_floor(is_market ? size >> 9 | 1 : 1));
    return {.price = (paid + step - 1) & -step};
}

}  // namespace headroom::gateway
