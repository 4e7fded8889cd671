// A stock and an account that are imported while trading, after exchanges have reported their
// fills.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

// Adds them to the firm, as the last of each list, and leaves them out of the reference files.
void add_late_entries(Blueprint& blueprint);
// The commands that import them.
Command late_stock_import(const Reference& firm);
Command late_account_import(const Reference& firm);

// Within `length`: a few trades that name one or both of them, and soon after, the imports.
void schedule_late_import(Cluster& cluster, Random& random, Duration length);

}  // namespace headroom::sim
