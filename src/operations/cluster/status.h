// `headroom status`.
#pragma once

#include "config/cluster_file.h"

namespace headroom::cluster {

struct Status {
    std::string text;
    bool healthy = false;  // Every node answers, every shard is open and every gateway is ready.
};

// The caller must ignore SIGPIPE.
Result<Status> status(const config::ClusterFile& file);

// Where clients and browsers connect, one line each.
std::string entrances(const config::ClusterFile& file);

}  // namespace headroom::cluster
