// Where a figure may truly be. A figure is an underlying's price, or an option's volatility.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace headroom {

struct FigureSpan {
    float lasted = 0;  // The last that had lasted,
    float low = 0;     // and the least and the most of that and all that it has shown since.
    float high = 0;

    [[nodiscard]] static constexpr FigureSpan at(float figure) { return {figure, figure, figure}; }
    [[nodiscard]] constexpr FigureSpan with(float figure) const {
        return {lasted, std::min(low, figure), std::max(high, figure)};
    }
};

// A shard's word to its gateways.
struct InstrumentSpan {
    InstrumentId instrument{};
    FigureSpan span;
    std::uint32_t is_disputed = 0;  // Two feeds disagree, so it counts however narrow it is.
};

}  // namespace headroom
