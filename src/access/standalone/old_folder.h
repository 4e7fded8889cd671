// Whose FIX sessions an earlier release left in a gateway's folder.
#pragma once

#include "config/cluster_file.h"

namespace headroom::standalone {

// See directory::claim_old_folder().
Result<> claim_gateways_folder(const config::ClusterFile& file, std::uint32_t gateway);

}  // namespace headroom::standalone
