// What must hold of a cluster whose exchanges are adapters, once its faults are over.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

// Waits for each venue to acknowledge its orders. An adapter may then need an operator only if its
// venue has skipped reports, and gets one.
Result<> require_lost_requests_to_be_counted(Cluster& cluster);
// See RealVenue::problem().
Result<> check_venues(Cluster& cluster);

}  // namespace headroom::sim
