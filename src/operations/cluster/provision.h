// Everything that must be on disk before a cluster's nodes start.
#pragma once

#include "base/descriptor.h"
#include "config/cluster_file.h"

namespace headroom::cluster {

// Checks the reference files, and founds the cluster if it is new. See config::found for the
// descriptor.
Result<Descriptor> provision(config::ClusterFile& file);

}  // namespace headroom::cluster
