// A spread is a few orders, its legs, that are approved and trade together or not at all.
#pragma once

#include <span>
#include <stdexcept>

#include "headroom/types.h"

namespace headroom {

// Makes these orders the legs of one spread. Their quantities give their ratios. `net` is the most
// that one spread may cost, and is negative if it must bring at least so much.
//
// Submit them in turn on one connection, each under its own id. Every leg then gets the same
// verdict, and has its own token and reports. A cancel of any leg cancels them all. See
// docs/spreads.md.
inline void make_spread(std::span<Order> legs, Price net) {
    if (legs.size() < 2 || legs.size() > legs_max)
        throw std::invalid_argument("a spread has from 2 to 8 legs");
    for (std::size_t index = 0; index < legs.size(); ++index) {
        legs[index].price = net;
        legs[index].handling.legs_before = index;
        legs[index].handling.legs_after = legs.size() - 1 - index;
    }
}

}  // namespace headroom
