// The cluster that a local run starts.
#pragma once

#include "bench/run.h"
#include "bench/scratch.h"

namespace headroom::bench {

// The product's defaults, or the user's file, with the flags applied.
Result<config::ClusterFile> wanted_cluster(const RunOptions& options);

// Sizes it to the workload, and places it on this machine's cores and in the scratch folders.
void lay_out(config::ClusterFile& file, const RunOptions& options, const Prepared& prepared,
             CorePlan& plan, const Scratch& scratch);

}  // namespace headroom::bench
