// A reader of the stream that is killed again and again, and goes on from the text of its cursor.
// What it is given is compared with what the clients and the exchanges saw.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

class StreamWatch {
public:
    struct Counts {
        std::size_t from_rings = 0;
        std::size_t from_exchanges = 0;
        std::size_t fills = 0;
        std::size_t stale = 0;  // Denials with stale_connection.
        std::size_t cursor_size = 0;
        Duration decision_delay_max{};  // Of those that their gateways saved.
        Duration fill_delay_max{};
    };

    StreamWatch(Cluster& cluster, Duration restart_every);

    // Once the cluster has settled. It ends the reader. Decisions may lack after `accept-loss`.
    Result<Counts> check(bool has_every_decision = true);

private:
    struct Given;
    class Reader;

    Result<> check_decisions(Counts& counts);
    Result<> check_fills(Counts& counts);

    Cluster& cluster_;
    std::shared_ptr<Given> given_;
    NodeId id_;
};

}  // namespace headroom::sim
