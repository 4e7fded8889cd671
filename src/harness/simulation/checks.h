// Rules that only a simulator can check, as it sees every node on one clock. Breaking one is not
// yet a broken promise, but the audit would need more luck to see what follows from it.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

// No incarnation approves after its budget was reclaimed. All replicas get the same out of each
// saved entry. No node finds another's frame malformed.
Result<> check_inner_rules(Cluster& cluster);

}  // namespace headroom::sim
