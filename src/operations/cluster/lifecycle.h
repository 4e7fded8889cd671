// `headroom up`, `down` and `restart`: nodes that outlive the command that started them.
#pragma once

#include <functional>

#include "config/cluster_file.h"

namespace headroom::cluster {

struct Selection {
    std::string host;                 // Empty: every host.
    std::vector<std::string> only;    // Names or roles. Empty: all.
    std::vector<std::string> except;  // Likewise.
};

// Starts the chosen nodes that are not running, and waits until they are ready. Returns how many it
// started. If it fails, it stops them again. It calls `repair` while the shards are open and a
// gateway is not ready, since a shard may lack a load whose sender died.
Result<std::size_t> up(
    config::ClusterFile& file, const Selection& selection, Duration timeout,
    const std::function<void()>& repair = [] {});

// Stops the chosen nodes that run on this machine, and returns how many. Their data stays.
Result<std::size_t> down(const config::ClusterFile& file, const Selection& selection);

// Restarts the chosen nodes that run on this machine, one at a time (see rolling.h), and returns
// how many. If `command` is not empty, the shell runs it for each node, whose name replaces "{}".
Result<std::size_t> restart(config::ClusterFile& file, const Selection& selection,
                            const std::string& command, Duration timeout);

}  // namespace headroom::cluster
