#pragma once

#include "config/cluster_file.h"
#include "protocol/reference.h"

namespace headroom::config {

// Every instrument must have an exchange of this cluster, and one that lists it.
Result<> check_exchanges(const ClusterFile& file, const Reference& reference);

}  // namespace headroom::config
