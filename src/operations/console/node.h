#pragma once

#include "config/cluster_file.h"

namespace headroom::console {

// Serves the HTTP API and the web console for as long as the node lives. Its work is on threads of
// its own, so the loop that runs it only answers pings. Nothing in the cluster depends on it.
// `topology` grows on the loop's thread as nodes are added.
Result<std::unique_ptr<Node>> make_node(Host& host, const config::ClusterFile& file,
                                        const Topology& topology);

}  // namespace headroom::console
