// Stops each mock machine now and then for 10 to 100 ms, as a crowded host does: its process, and
// its packets. That is no fault. The audit excuses nothing for it, and its orders are only late.
#pragma once

#include <condition_variable>
#include <random>

#include "bench/mock_network.h"
#include "cluster/local_cluster.h"

namespace headroom::bench {

class Stalls {
public:
    Stalls(cluster::LocalCluster& cluster, MockNetwork& network, double per_s, std::uint64_t seed);
    ~Stalls() { hold_off(); }

    // Stalls the nodes that are running now, and not those that a fault has paused.
    void let_loose();
    // Ends those under way. Call it before anything else stops, continues or reaps a node.
    void hold_off() { thread_ = {}; }

private:
    struct Victim {
        Tunnel* tunnel = nullptr;
        int pid = 0;
        bool is_stopped = false;
    };

    void run(const std::stop_token& stop, std::vector<Victim>& victims);

    cluster::LocalCluster& cluster_;
    MockNetwork& network_;
    double per_s_;
    std::mt19937_64 dice_;
    std::jthread thread_;
};

}  // namespace headroom::bench
