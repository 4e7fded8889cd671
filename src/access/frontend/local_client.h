#pragma once

#include "config/cluster_file.h"
#include "headroom/client.h"

namespace headroom::frontend {

// How the named client reaches the cluster's gateways, from gateway `first` on. It is for tools
// that may read the cluster's own files.
Result<ClientOptions> local_client(const config::ClusterFile& file,
                                   const std::string& name = "default", std::uint32_t first = 0);

}  // namespace headroom::frontend
