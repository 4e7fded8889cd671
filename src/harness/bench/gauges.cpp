#include "bench/gauges.h"

#include <fstream>
#include <sstream>

#include "cluster/probes.h"
#include "runtime/clock.h"
#include "runtime/ping.h"

namespace headroom::bench {
namespace {

constexpr Duration ping_interval = 50ms;
constexpr Duration ping_patience = 1s;

// The whole machine's, by names such as "Tcp:OutSegs". A line of names precedes each of counts.
std::map<std::string, double> count_packets() {
    std::map<std::string, double> counts;
    std::ifstream lines("/proc/net/snmp");
    for (std::string heading, row; std::getline(lines, heading) && std::getline(lines, row);) {
        std::istringstream names(heading);
        std::istringstream values(row);
        std::string protocol;
        names >> protocol;
        values >> protocol;
        for (std::string name; names >> name;) values >> counts[protocol + name];
    }
    return counts;
}

}  // namespace

Gauges::Gauges(cluster::LocalCluster& cluster, bool pings)
    : cluster_(cluster), packets_before_(count_packets()) {
    read_cpus();
    meter_.forget_so_far();
    began_ = cpus_read_at_;
    if (pings) pinger_ = std::jthread([this](const std::stop_token& stop) { ping(stop); });
}

void Gauges::read_cpus() {
    cpus_read_at_ = runtime::now();
    for (const std::string& name : cluster_.file().process_names()) {
        if (const int pid = cluster_.pid(name); pid != 0) meter_.read(name, pid);
    }
}

// A ledger answers between its turns, so this is the trip that a gateway's requests take.
void Gauges::ping(const std::stop_token& stop) {
    const config::ClusterFile& file = cluster_.file();
    auto client = cluster::connect(file);
    const std::uint32_t shards = file.settings.topology.shards;
    for (std::uint32_t turn = 0; client && !stop.stop_requested(); ++turn) {
        const Instant asked = runtime::now();
        const bool answered = client
                                  ->ask<runtime::Pong>({file.replicas(turn % shards).front()},
                                                       runtime::Ping{}, ping_patience)
                                  .has_value();
        // The first to each ledger has to connect.
        if (answered && turn >= shards) {
            round_trips_us_.push_back(seconds_in(runtime::now() - asked) * 1e6);
        }
        std::this_thread::sleep_for(ping_interval);
    }
}

Json Gauges::finish() {
    read_cpus();
    const double seconds = seconds_in(cpus_read_at_ - began_);
    auto packets = count_packets();
    pinger_ = {};
    const auto rate = [&](const char* name) {
        return std::round((packets[name] - packets_before_[name]) / seconds);
    };
    return {{"cores_used", meter_.cores_over(seconds)},
            {"tcp_segments_per_s", rate("Tcp:OutSegs")},
            {"udp_datagrams_per_s", rate("Udp:OutDatagrams")},
            {"round_trips_us", round_trips_us_}};
}

}  // namespace headroom::bench
