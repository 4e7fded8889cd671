// What may have made news late on its way through the cluster.
//
// Two promises have a short bound with no fault, and a long one with any. The short one grows by
// what the links take, and by exactly as long as the nodes on the way were stalled.
#pragma once

#include "audit/outages.h"

namespace headroom::audit {

class Hindrances {
public:
    Hindrances(const history::Setup& setup, std::span<const Source<history::TraceRecord>> traces,
               std::span<const Outage> outages, std::int64_t trip_ns);

    // For news about this shard, or about all, that was on its way during the interval. After a
    // fault or a change of leader it is `never`.
    [[nodiscard]] std::int64_t delay_ns(std::optional<std::uint32_t> shard, std::int64_t from_ns,
                                        std::int64_t to_ns) const;

private:
    struct Stall {
        std::int64_t from_ns = 0;
        std::int64_t to_ns = 0;
        std::int64_t total_ns = 0;  // Of this one and the node's earlier ones.
    };

    Topology topology_;
    std::int64_t way_ns_;
    std::vector<std::pair<std::int64_t, std::int64_t>> faults_;  // With their aftermath.
    std::vector<std::pair<NodeId, std::vector<Stall>>> stalls_;  // By log.
};

}  // namespace headroom::audit
