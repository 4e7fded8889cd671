// An exchange node: an adapter to a real venue, or the simulated exchange.
#pragma once

#include "base/descriptor.h"
#include "config/cluster_file.h"
#include "runtime/loop.h"

namespace headroom::node {

bool is_adapter(const config::ClusterFile& file, NodeId node);
// A firm's own program takes the place of this process, and keeps the node's `lock`.
Result<> run_adapter(const config::ClusterFile& file, NodeId self, const Descriptor& lock);
Result<> run_simulated_exchange(const config::ClusterFile& file, runtime::Loop& loop,
                                const Settings& settings);

}  // namespace headroom::node
