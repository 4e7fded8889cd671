// An exchange node that is an adapter to a real venue.
#pragma once

#include "base/descriptor.h"
#include "config/cluster_file.h"

namespace headroom::node {

bool is_adapter(const config::ClusterFile& file, NodeId node);
// A firm's own program takes the place of this process, and keeps the node's `lock`.
Result<> run_adapter(const config::ClusterFile& file, NodeId self, const Descriptor& lock);

}  // namespace headroom::node
