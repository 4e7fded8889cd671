#include "bench/gauges.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "cluster/probes.h"
#include "runtime/clock.h"
#include "runtime/ping.h"

namespace headroom::bench {
namespace {

constexpr Duration ping_interval = 50ms;
constexpr Duration ping_patience = 1s;

// Its cores' seconds by what they went to, and its packets by names such as "Tcp:OutSegs".
std::map<std::string, double> count_for_machine() {
    std::map<std::string, double> counts;
    std::ifstream times("/proc/stat");
    times.ignore(std::ssize("cpu"));
    for (const char* name : {"busy", "busy", "busy", "idle", "idle", "busy", "busy", "stolen"}) {
        if (double ticks = 0; times >> ticks)
            counts[name] += ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
    }
    // A line of names precedes each of counts.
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

Gauges::Gauges(cluster::LocalCluster& cluster, bool pings, MockNetwork* network)
    : cluster_(cluster), network_(network), counts_before_(count_for_machine()) {
    if (network_ != nullptr) network_->restart_counts();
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
    auto counts = count_for_machine();
    const auto rate = [&](const char* name) {
        return (counts[name] - counts_before_[name]) / seconds;
    };
    Json keys{{"cores_used", meter_.cores_over(seconds)},
              {"cores_busy", rate("busy")},
              {"cores_stolen", rate("stolen")},
              {"tcp_segments_per_s", std::round(rate("Tcp:OutSegs"))},
              {"udp_datagrams_per_s", std::round(rate("Udp:OutDatagrams"))}};
    if (network_ != nullptr) {
        keys["per_s_by_role"] = network_->traffic_over(seconds);
        keys["cores_used"]["network"] = seconds_in(network_->cpu_used()) / seconds;
    }
    pinger_ = {};
    keys["round_trips_us"] = round_trips_us_;
    return keys;
}

}  // namespace headroom::bench
