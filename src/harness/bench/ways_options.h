// How orders come into a run's cluster and leave it, and the cores that this takes.
#pragma once

#include "bench/cores.h"
#include "config/cluster_file.h"
#include "outside/caller.h"

namespace headroom::bench {

struct WaysOptions {
    std::optional<outside::Protocol> via;  // Without one, each player links its gateway.
    bool has_venues = false;               // Each exchange is an adapter to a FIX venue.
    bool tls = false;
    bool fails_over = false;  // FIX clients try other gateways, and adapters have standbys.
    bool sends_before_saving = true;

    [[nodiscard]] bool is_used() const { return via || has_venues; }
};

// Each is any_cpu on a machine that is too small.
struct WaysPlan {
    std::vector<int> client_cpu;  // By gateway.
    std::vector<int> venue_cpu;   // By exchange.
};

// Takes cores for clients, standalone gateways, adapters and venues, if there is one for each. Call
// it ahead of place_on_cores().
WaysPlan plan_ways(const WaysOptions& options, config::ClusterFile& file, CoreWishes& wishes,
                   CorePlan& plan);

}  // namespace headroom::bench
