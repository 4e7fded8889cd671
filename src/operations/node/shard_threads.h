// A thread for each of a ledger node's shards. The node's first thread is then its front.
#pragma once

#include "config/cluster_file.h"
#include "ledger/crew.h"
#include "runtime/loop.h"

namespace headroom::node {

// Handing a message to another thread costs more than writing it to shared memory. So threads are
// for a node that has sockets to serve or several shards to lead, if its machine has
// cores for them. `cpus` are those that the process may use.
[[nodiscard]] bool wants_shard_threads(const config::ClusterFile& file, std::uint32_t ledger,
                                       const std::vector<int>& cpus);

struct ShardThreadOptions {
    Duration gather{};
    std::vector<int> leader_cpus;  // See leader_cores.h.
    std::size_t heap_bytes = 0;    // To warm, for each.
};

std::unique_ptr<ledger::Crew> make_shard_threads(runtime::Loop& loop, ShardThreadOptions options);

}  // namespace headroom::node
