// A shared machine, or a sanitizer, stalls a process for longer than the default `blind_max`, and
// its gateways then rightly refuse. Live tests that are not about the price guard allow this long.
#pragma once

#include "cluster/local_cluster.h"
#include "config/fault_hooks.h"
#include "support/results.h"

namespace headroom::support {

inline constexpr std::chrono::milliseconds stall_max{250};

inline std::unique_ptr<cluster::LocalCluster> create_cluster(config::ClusterFile file,
                                                             const config::Path& folder) {
    file.settings.blind_max = stall_max;
    setenv(config::fault_hooks_variable, "1", 1);
    return must(cluster::LocalCluster::create(std::move(file), folder));
}

}  // namespace headroom::support
