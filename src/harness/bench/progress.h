// One line a second, for a person who is watching a run.
#pragma once

#include "bench/stage.h"
#include "cluster/local_cluster.h"

namespace headroom::bench {

class Progress {
public:
    // Prints the headings.
    Progress(cluster::LocalCluster& cluster, const Stage& stage, const Reference& reference);
    void print(Duration elapsed);

private:
    double market_move(Duration elapsed);

    cluster::LocalCluster& cluster_;
    const Board& board_;
    Mapped<workload::ScheduledTick> ticks_;
    std::vector<Price> opening_;
    std::map<InstrumentId, Price> latest_;
    std::array<std::uint64_t, 3> answers_{};
};

}  // namespace headroom::bench
