// A market order or a stop goes to a venue as a limit order at its collar, which must be on the
// venue's grid of prices.
#pragma once

#include "base/units.h"

namespace headroom {

inline constexpr Price cent{10'000};

struct Collar {
    Price price;
    Side side = Side::buy;
    Price stop_price = no_stop;
    bool is_stock = false;
    bool is_option = false;
};

// It is rounded inwards to a multiple of `step`, but never past its stop. A step of a cent stands
// for the usual ones, which are finer below 1.
Price limit_at(const Collar& collar, Price step = cent);

}  // namespace headroom
