// After `accept-loss`, the firm trades on only if its shards have all that the exchanges know.
#pragma once

#include "config/cluster_file.h"

namespace headroom::operate {

// Waits for the exchanges to send again what the shards have lost, and kills the firm if anything
// may still lack. Gives what the operator must then do, or nothing.
Result<std::string> stop_unless_level(const config::ClusterFile& file);

}  // namespace headroom::operate
