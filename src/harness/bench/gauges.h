// What one machine measures of itself while a workload is played.
#pragma once

#include <thread>

#include "bench/cpu_meter.h"
#include "bench/hosts.h"
#include "bench/mock_network.h"
#include "cluster/local_cluster.h"

namespace headroom::bench {

class Gauges {
public:
    // Starts measuring. With `pings`, it also times the way to the shards' first ledgers.
    Gauges(cluster::LocalCluster& cluster, bool pings, MockNetwork* network);

    // A killed node loses its CPU time since the last reading. One takes some milliseconds.
    void read_cpus();
    [[nodiscard]] Instant cpus_read_at() const { return cpus_read_at_; }
    // This machine's entry in the report, with every ping's time as `round_trips_us`.
    Json finish();

private:
    void ping(const std::stop_token& stop);

    cluster::LocalCluster& cluster_;
    MockNetwork* network_;  // Null on a real one.
    CpuMeter meter_;
    Instant began_;
    Instant cpus_read_at_;
    std::map<std::string, double> counts_before_;
    std::vector<double> round_trips_us_;
    std::jthread pinger_;
};

}  // namespace headroom::bench
