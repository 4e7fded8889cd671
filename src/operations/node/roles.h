// Puts each role's state machine on a real loop and a real disk.
#pragma once

#include "config/cluster_file.h"

namespace headroom::node {

// Returns after SIGTERM or SIGINT. Call it before starting any thread.
Result<> run_role(const config::ClusterFile& file, NodeId self);

}  // namespace headroom::node
