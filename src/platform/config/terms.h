// What the processes of one cluster must agree on. They compare it whenever they connect.
#pragma once

#include "config/cluster_file.h"
#include "runtime/client.h"

namespace headroom::config {

// The pinned counts and the reference files. Whoever names an account or a shard relies on them.
runtime::Terms tool_terms(const ClusterFile& file);
// Those, and every setting but the few that concern no other node.
runtime::Terms node_terms(const ClusterFile& file);

// Fails if some running ledger or keeper would refuse a node with this file, and none would take
// it. It only makes the error prompt: with no answer in half a second, it passes.
Result<> check_welcome(const ClusterFile& file);
// The same for a tool.
Result<> check_welcome(const ClusterFile& file, runtime::Client& client);

}  // namespace headroom::config
