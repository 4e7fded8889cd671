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

// For a contract with no tick of its own. It is rounded inwards to a multiple of `step`, but never
// past its stop or to zero. A step that is too coarse for the price gives way to the usual ones.
Price limit_at(const Collar& collar, Price step = cent);

}  // namespace headroom
