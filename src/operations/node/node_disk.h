// The disk of a keeper, a ledger or an archiver.
#pragma once

#include "config/cluster_file.h"
#include "journal/disk.h"

namespace headroom::node {

// Calls `run` with this node's disk, unless that is another cluster's. If the folder is mounted
// over or removed meanwhile, it stops the loop and fails.
Result<> with_disk(const config::ClusterFile& file, runtime::Loop& loop,
                   const std::function<void(journal::Disk&)>& run, std::uint64_t reserve_bytes = 0);

}  // namespace headroom::node
