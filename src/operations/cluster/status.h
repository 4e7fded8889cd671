// `headroom status`.
#pragma once

#include "config/cluster_file.h"
#include "journal/keeper_view.h"
#include "runtime/ping.h"

namespace headroom::cluster {

struct Status {
    std::string text;
    bool healthy = false;  // Every node is "up", and every shard is open.
};

// Of a node that has answered. `keeper` is null for any other role.
std::string_view state_of(const runtime::Pong& pong, const journal::KeeperView* keeper,
                          bool is_ready);

// The caller must ignore SIGPIPE.
Result<Status> status(const config::ClusterFile& file);

// Where clients and browsers connect, one line each.
std::string entrances(const config::ClusterFile& file);

}  // namespace headroom::cluster
