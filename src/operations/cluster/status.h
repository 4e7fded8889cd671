// `headroom status`.
#pragma once

#include "cluster/roll_call.h"

namespace headroom::cluster {

struct Status {
    std::string text;
    bool healthy = false;  // Every node is "up", and every shard is open.
};

// The caller must ignore SIGPIPE.
Result<Status> status(const config::ClusterFile& file);

// Where clients and browsers connect, one line each.
std::string entrances(const config::ClusterFile& file);

}  // namespace headroom::cluster
