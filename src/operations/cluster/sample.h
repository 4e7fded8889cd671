// A small made-up firm, for a first cluster and for tests.
#pragma once

#include "config/cluster_file.h"
#include "protocol/reference.h"

namespace headroom::cluster {

// Six stocks (ACME at 100 is the first), two futures, four options, and the accounts A001, A002,
// ...
Reference sample_reference(std::uint32_t accounts = 24);

// Writes a cluster file that suits this machine, and sample reference files beside it unless some
// are there already.
Result<> write_sample_cluster(const config::Path& path);

}  // namespace headroom::cluster
