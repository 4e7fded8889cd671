// Keeps the simulated feed's moves by hand in the data folder.
#pragma once

#include "config/cluster_file.h"
#include "venue/feed.h"

namespace headroom::node {

Result<venue::LastingMoves> open_moved_prices(const config::ClusterFile& file, Host& host);

}  // namespace headroom::node
