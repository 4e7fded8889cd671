// `headroom node`: one process of a cluster, in the foreground.
#pragma once

#include "config/cluster_file.h"

namespace headroom::node {

// Runs "ledger:0" or "etcd:2" until SIGTERM or SIGINT.
Result<> run(config::ClusterFile file, const std::string& name);

}  // namespace headroom::node
