// Orders that choose their venue.
#pragma once

#include "simulation/faults.h"
#include "simulation/traders.h"

namespace headroom::sim {

Command add_venue(std::uint32_t exchange);  // It is named V0, V1 and so on.
Command kill_venue(std::uint32_t exchange, bool cancels);

// Makes every exchange a venue, and has the clients scatter their orders. One that the cluster was
// not founded with follows within three seconds.
Result<> open_venues(Cluster& cluster);

// Each needs a cluster that has settled, and leaves it so.
// A venue is killed under faults. Only its orders end, and none is approved for it afterwards.
Result<> play_killed_venue(Cluster& cluster, const Traders& traders, Faults& faults,
                           Random& random);
// Reduce-only orders rest at every venue while the position shrinks under faults.
Result<> play_closing_orders(Cluster& cluster, const Traders& traders, Faults& faults,
                             Random& random);

}  // namespace headroom::sim
