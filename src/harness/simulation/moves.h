// What seeds that move accounts do besides. The moves themselves are in faults_moves.cpp.
#pragma once

#include "simulation/traders.h"

namespace headroom::sim {

// Restarts the nodes one by one with the added shard, in any order, while orders go on.
Result<> add_the_shard(Cluster& cluster, Random random);

// After the audit: look-ups must find what has filled of ended gateways' orders, in moved accounts.
Result<> require_moved_orders_to_be_found(Cluster& cluster, Random random);

}  // namespace headroom::sim
