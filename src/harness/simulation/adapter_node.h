// An adapter as the simulator runs it: the shipped books, gate and journal, and the shipped reading
// of FIX reports. In place of sockets and FIX sessions it has a line to a RealVenue.
#pragma once

#include "protocol/reference.h"
#include "simulation/real_venue.h"

namespace headroom::sim {

std::unique_ptr<Node> make_adapter(World& world, const Settings& settings,
                                   const Reference& founding, std::uint32_t index, RealVenue& venue,
                                   bool sends_ahead);

}  // namespace headroom::sim
