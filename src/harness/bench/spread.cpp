#include "bench/spread.h"

#include <numeric>

#include "bench/cores.h"
#include "bench/mock_network.h"

namespace headroom::bench {
namespace {

constexpr std::uint32_t hosts_per_centre_host = 7;  // At most, unless the user says otherwise.
constexpr int copies = 3;  // So many nodes with consecutive numbers stand in for each other.

std::uint32_t centre_hosts(const HostOptions& options, std::uint32_t gateways) {
    if (options.centre != 0) return options.centre;
    const std::uint32_t hosts = options.names.size();
    return std::max({1U, hosts / hosts_per_centre_host, hosts - std::min(hosts, gateways)});
}

// Roughly what a node takes at a firm's peak. Those that talk to every gateway fill a slow link
// long before they fill the machine's cores.
struct Weight {
    double link = 0;  // The share of such a link.
    double cores = 0;

    friend auto operator<=>(const Weight&, const Weight&) = default;
};

Weight weight_of(const config::ClusterFile& file, const std::string& name) {
    const std::string role = config::role_of(name);
    if (role == "risk") return {0, static_cast<double>(file.risk_slots)};
    if (role == "etcd") return {0, 0.1};
    if (role == "feed") return {0.8, 1};  // It sends little, but must never queue behind others.
    if (role == "keeper") return {0.6, 1};
    if (role == "prices") return {0.5, 1};
    if (role == "exchange") return {0.4, 1};
    for (std::uint32_t shard = 0; shard < file.settings.topology.shards; ++shard) {
        if (name == node_name(file.replicas(shard).front())) return {1, 2};  // With its lender.
    }
    return {0.05, 0.5};
}

bool stand_in_for_each_other(const config::ClusterFile& file, const std::string& one,
                             const std::string& other) {
    if (config::role_of(one) != config::role_of(other)) return false;
    const auto first = runtime::parse_node(one);
    const auto second = runtime::parse_node(other);
    if (!first || !second) return true;  // Members of etcd.
    if (first->role == Role::exchange) return false;
    const auto count = static_cast<int>(file.count(first->role));
    const int apart = std::abs(static_cast<int>(first->index) - static_cast<int>(second->index));
    return std::min(apart, count - apart) < copies;
}

// The heaviest first, each to the least loaded of the machines with the fewest of its copies. A
// risk worker keeps off busy links too: a host stalls a virtual machine that uses all of its cores.
void place_centre(config::ClusterFile& file, std::span<const Machine> machines) {
    std::vector<std::vector<std::string>> nodes(machines.size());
    std::vector<Weight> loads(machines.size());
    const auto load_with = [&](const std::string& name, std::size_t host) {
        const Weight weight = weight_of(file, name);
        return loads[host].link + weight.link +
               (loads[host].cores + weight.cores) / machines[host].cores;
    };
    const auto place = [&](const std::string& name, std::size_t host) {
        file.placements[name].host = machines[host].address;
        nodes[host].push_back(name);
        loads[host].link += weight_of(file, name).link;
        loads[host].cores += weight_of(file, name).cores;
    };
    for (const NodeId feed : file.nodes(Role::feed))
        place(node_name(feed), feed.index % machines.size());
    std::vector<std::string> names = file.process_names();
    std::erase_if(names, [&](const std::string& name) { return file.placements.contains(name); });
    std::ranges::stable_sort(names, std::greater(),
                             [&](const std::string& name) { return weight_of(file, name); });
    std::vector<std::size_t> hosts(machines.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    for (const std::string& name : names) {
        place(name, std::ranges::min(hosts, {}, [&](std::size_t host) {
                  const auto rivals =
                      std::ranges::count_if(nodes[host], [&](const std::string& other) {
                          return stand_in_for_each_other(file, name, other);
                      });
                  return std::pair(rivals, load_with(name, host));
              }));
    }
}

}  // namespace

std::uint32_t host_of_player(const HostOptions& options, std::uint32_t gateways, NodeId player) {
    const std::uint32_t centre = centre_hosts(options, gateways);
    if (player.role == Role::feed) return player.index % centre;
    return centre + player.index % (options.names.size() - centre);
}

bool is_here(const config::ClusterFile& file, const std::string& node) {
    return file.host_of(node) == file.host || file.host == MockNetwork::own_address;
}

void place_on_hosts(config::ClusterFile& file, const HostOptions& options,
                    std::span<const Machine> machines, std::uint32_t risk_cores) {
    const Topology& topology = file.settings.topology;
    file.host = machines[options.me].address;
    file.base_port = options.port;
    file.secret_file = std::filesystem::absolute(options.secret);
    file.shared_memory = false;
    for (const NodeId gateway : file.nodes(Role::gateway)) {
        file.placements[node_name(gateway)].host =
            machines[host_of_player(options, topology.gateways, gateway)].address;
    }
    const auto centre = machines.first(centre_hosts(options, topology.gateways));
    std::uint32_t cores = 0;
    for (const Machine& machine : centre) cores += machine.cores;
    file.risk_slots = risk_slots_for(risk_cores != 0 ? risk_cores : usual_risk_cores(cores),
                                     topology.risk_workers);
    place_centre(file, centre);
}

}  // namespace headroom::bench
