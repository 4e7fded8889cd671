// The cluster that a local run starts.
#pragma once

#include "bench/run.h"
#include "bench/scratch.h"

namespace headroom::bench {

// The product's defaults, or the user's file, with the flags applied.
Result<config::ClusterFile> wanted_cluster(const RunOptions& options);

// Sizes it to the workload, and puts it in the scratch folders.
void lay_out(config::ClusterFile& file, const RunOptions& options, const Prepared& prepared,
             const Scratch& scratch);

// Fills in the cores that the cluster's central roles need, where the user named none.
CoreWishes with_needs(CoreWishes wishes, const config::ClusterFile& file);
// For a cluster that is all on this machine. The roles that get no cores inherit the driver's.
void place_on_cores(config::ClusterFile& file, const CoreWishes& wishes, CorePlan& plan);

}  // namespace headroom::bench
