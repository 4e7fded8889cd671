// A slip in cluster.toml must not take the kill switch away from a running cluster.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

// Like load(), but it leaves out each line with a fault, and gives load()'s error as the warning.
// It fails if such a line says which cluster is meant. Only for commands that stop something.
Result<ClusterFile> load_despite_faults(const Path& path, std::string& warning);

}  // namespace headroom::config
