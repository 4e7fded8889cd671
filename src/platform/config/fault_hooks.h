#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

// Unless the cluster and its venues are all on loopback, `testing.fault_hooks` also needs this set
// to 1 in the node's environment, so that a test's file can't bring them into production.
inline constexpr const char* fault_hooks_variable = "HEADROOM_FAULT_HOOKS";

Result<> check_fault_hooks(const ClusterFile& file);

}  // namespace headroom::config
