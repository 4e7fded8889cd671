// Moves of unlike names are compared by their stretch: the most that a move can add to any order in
// the name, as a part of its charge. A move of one scan range stretches by a little over one.
#pragma once

#include "model/lot.h"

namespace headroom::model {

// For an underlying and all the options on it.
struct StretchScale {
    float staleness = 0;
    float floor = 0;
    float far_factor = 0;  // For the part of a move beyond staleness_move_max.

    // For a move by `distance` from a price of this `size`. An option's charge allows for a move by
    // a part of the price itself, even below a future's floor. But it is never under its least part
    // of the range at the floor.
    [[nodiscard]] float of(float size, float distance) const {
        const float move = distance / (size > 1e-6F ? size : 1e-6F);
        const float beyond = move - static_cast<float>(staleness_move_max);
        const float by_size = move + far_factor * (beyond + std::abs(beyond)) / 2;
        const float at_most = (1 + far_factor) * distance / (size > floor ? size : floor);
        return staleness * (by_size < at_most ? by_size : at_most);
    }
    friend bool operator==(StretchScale, StretchScale) = default;
};

// How far its price goes in a stretch of one at the opening. No tick changes this unit.
inline double opening_stride(const Contract& underlying) {
    const double size = std::abs(to_double(underlying.opening_price));
    return std::max({size, price_floor(underlying), 1e-6}) /
           std::min(staleness(underlying.scan_range), 1e6);
}

}  // namespace headroom::model
