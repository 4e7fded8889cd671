// Faults for the archivers. Nothing that is promised may depend on them, so the audit is not told.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

// Crashes, pauses and full disks, which all end within `length`. Of two archivers, one may also
// lose its disk.
void harass_archivers(Cluster& cluster, Random& random, Duration length);

}  // namespace headroom::sim
