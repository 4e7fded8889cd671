// The standalone gateway: a headroom::Gateway behind the binary protocol and FIX.
#pragma once

#include "config/cluster_file.h"

namespace headroom::standalone {

// Serves clients on the calling thread until SIGTERM or SIGINT. Call it before starting any thread.
Result<> run_gateway(const config::ClusterFile& file, std::uint32_t index);

}  // namespace headroom::standalone
