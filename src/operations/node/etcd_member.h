// Runs and watches one etcd member.
//
// A member can't tell that its disk is an older copy, and would vote with it and lose committed
// writes. So no member ever starts from its disk. If the others have a quorum, it has itself
// removed and added under a new identity, and copies the store from them. If they have none, the
// members found an empty store, which the nodes fill again within seconds.
#pragma once

#include "config/cluster_file.h"

namespace headroom::node {

// Returns after SIGTERM or SIGINT.
Result<> run_etcd_member(const config::ClusterFile& file, std::uint32_t index);

}  // namespace headroom::node
