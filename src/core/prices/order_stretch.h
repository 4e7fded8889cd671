// What a swing of the feed may have added to open orders that nobody has marked since.
#pragma once

#include "model/volatility_swings.h"
#include "prices/digest.h"

namespace headroom::prices {

// As a part of their slopes. Bids and offers share what a gateway holds, so a fall and a rise add
// up.
inline double order_stretch(Swing swing, double leverage) {
    const auto [less, more] = std::minmax(swing.fall, swing.rise);
    return less + model::order_stretch(more, swing.volatility, leverage);
}

}  // namespace headroom::prices
