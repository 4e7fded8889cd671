// What the processes of one cluster must agree on. They compare it whenever they connect.
#pragma once

#include "config/cluster_file.h"
#include "runtime/client.h"

namespace headroom::config {

// A gateway states it if its machine has the secret, only so that `status` can say so.
inline constexpr const char* has_secret_term = "has the secret";

// The pinned counts and the reference files. Whoever names an account or a shard relies on them.
runtime::Terms tool_terms(const ClusterFile& file);
// Those, and every setting.
runtime::Terms node_terms(const ClusterFile& file);
// The other keys that this node reads only as it starts. Their names begin with a bracket, so peers
// don't compare them, and they only show `status` what waits for a restart.
runtime::Terms reported_terms(const ClusterFile& file, NodeId node);
// The differences with which two processes can't safely work together. Empty if there are none.
std::string objections(const runtime::Terms& here, const runtime::Terms& there);

// Fails if some running ledger or keeper would refuse a node with this file, and none would take
// it. It only makes the error prompt: with no answer in half a second, it passes.
Result<> check_welcome(const ClusterFile& file);
// The same for a tool.
Result<> check_welcome(const ClusterFile& file, runtime::Client& client);
// Some ledger or keeper answers.
bool is_running(const ClusterFile& file);

}  // namespace headroom::config
