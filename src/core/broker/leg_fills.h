// A venue reports a spread's legs one at a time. Booked alone, one would show a deficit or room
// that the account doesn't have. So each waits for the others, as an OvertakingFill.
#pragma once

#include "broker/bookings.h"
#include "broker/unclaimed_fills.h"

namespace headroom::broker {

// Takes out one spread's trades, if they make whole spreads or have waited long enough. They come
// in the order of their legs.
std::vector<OvertakingFill> take_leg_fills(Instant now, Duration wait_min,
                                           std::vector<OvertakingFill>& waiting,
                                           PlacedOrders& orders, Bookings& bookings);

}  // namespace headroom::broker
