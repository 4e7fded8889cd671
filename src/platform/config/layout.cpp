// Where each node listens and keeps its files.
#include <unistd.h>

#include "config/cluster_file.h"
#include "config/fault_hooks.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/node_keys.h"
#include "config/ports.h"
#include "config/ring_place.h"
#include "config/sites.h"
#include "config/terms.h"
#include "rights/rights.h"

namespace headroom::config {
namespace {

using runtime::Address;

// Each comes after those that it would dial, so that few first attempts fail.
constexpr std::array starting_order{Role::keeper,  Role::feed,   Role::prices,  Role::exchange,
                                    Role::ledger,  Role::risk,   Role::gateway, Role::archiver,
                                    Role::console, Role::standby};

std::string file_name(std::string name) {
    std::replace(name.begin(), name.end(), ':', '-');
    return name;
}

Address place(const ClusterFile& file, const std::string& name, std::uint16_t Placement::*chosen,
              std::uint32_t offset) {
    const auto found = file.placements.find(name);
    const std::uint16_t port = found == file.placements.end() ? 0 : found->second.*chosen;
    return {file.host_of(name),
            port != 0 ? port : static_cast<std::uint16_t>(file.base_port + offset)};
}

Address place(const ClusterFile& file, NodeId node, std::uint16_t Placement::*chosen,
              std::uint32_t nth) {
    return place(file, node_name(node), chosen, ports_of(node.role).offset(node.index) + nth);
}

}  // namespace

std::string etcd_name(std::uint32_t member) { return fmt::format("etcd:{}", member); }

std::string role_of(const std::string& name) { return name.substr(0, name.find(':')); }

std::uint32_t ClusterFile::count(Role role) const {
    const Topology& topology = settings.topology;
    switch (role) {
        case Role::gateway:
            return topology.gateways;
        case Role::ledger:
            return topology.ledgers;
        case Role::keeper:
            return topology.keepers;
        case Role::risk:
            return topology.risk_workers;
        case Role::prices:
            return topology.price_relays;
        case Role::exchange:
            return topology.exchanges;
        case Role::feed:
            return feeds;
        case Role::console:
            return consoles;
        case Role::archiver:
            return settings.archivers;
        case Role::standby:
            return nodes(role).size();
        case Role::tool:
            break;
    }
    return 0;
}

std::vector<NodeId> ClusterFile::nodes(Role role) const {
    std::vector<NodeId> all;
    const bool is_standby = role == Role::standby;  // It exists if it has a table.
    for (std::uint32_t index = 0; index < count(is_standby ? Role::exchange : role); ++index) {
        if (!is_standby || placements.contains(node_name({role, index})))
            all.push_back({role, index});
    }
    return all;
}

std::vector<NodeId> ClusterFile::replicas(std::uint32_t shard) const {
    std::vector<NodeId> all;
    for (std::uint32_t rank = 0; rank < settings.topology.replicas(); ++rank) {
        all.push_back({Role::ledger, settings.topology.ledger_of(shard, rank)});
    }
    return all;
}

std::vector<std::string> ClusterFile::process_names() const {
    std::vector<std::string> names;
    for (std::uint32_t i = 0; i < etcd_members; ++i) names.push_back(etcd_name(i));
    for (const Role role : starting_order) {
        for (const NodeId node : nodes(role)) names.push_back(node_name(node));
    }
    return names;
}

bool ClusterFile::is_on_one_machine() const {
    const auto names = process_names();
    return std::all_of(names.begin(), names.end(), [&](const std::string& name) {
        return Address{host_of(name)}.is_loopback();
    });
}

std::vector<Address> ClusterFile::addresses_of(const std::string& name) const {
    const auto node = runtime::parse_node(name);
    if (!node) {
        const auto member = runtime::split_numbered(name).value_or(runtime::NumberedName{}).number;
        return {etcd_client_address(member), etcd_peer_address(member)};
    }
    if (node->role == Role::console) return {address(*node), console_address()};
    if (node->role == Role::standby)
        return {address(*node), place(*this, *node, &Placement::exchange_port, 1)};
    if (node->role != Role::gateway) return {address(*node)};
    return {address(*node), binary_address(node->index), fix_address(node->index)};
}

std::string ClusterFile::host_of(const std::string& name) const {
    const auto found = placements.find(name);
    if (found != placements.end() && !found->second.host.empty()) return found->second.host;
    // A file that places every node but knows of no archiver must still give it a real host.
    if (role_of(name) == "archiver") return host_of("keeper" + name.substr(name.find(':')));
    return host;
}

std::vector<int> ClusterFile::cpus_of(const std::string& name) const {
    const auto own = placements.find(name);
    if (own != placements.end() && !own->second.cpus.empty()) return own->second.cpus;
    const auto shared = cpus.find(role_of(name));
    return shared == cpus.end() ? std::vector<int>{} : shared->second;
}

Address ClusterFile::address(NodeId node) const { return place(*this, node, &Placement::port, 0); }

Address ClusterFile::binary_address(std::uint32_t gateway) const {
    return place(*this, {Role::gateway, gateway}, &Placement::binary_port, 1);
}

Address ClusterFile::fix_address(std::uint32_t gateway) const {
    return place(*this, {Role::gateway, gateway}, &Placement::fix_port, 2);
}

Address ClusterFile::console_address() const {
    return place(*this, {Role::console, 0}, &Placement::http_port, 1);
}

std::optional<Address> ClusterFile::standby_address(std::uint32_t exchange) const {
    const std::string name = node_name({Role::standby, exchange});
    return placements.contains(name) ? std::optional(addresses_of(name).back()) : std::nullopt;
}

Address ClusterFile::etcd_client_address(std::uint32_t member) const {
    return place(*this, etcd_name(member), &Placement::port, etcd_ports.offset(member));
}

Address ClusterFile::etcd_peer_address(std::uint32_t member) const {
    return place(*this, etcd_name(member), &Placement::peer_port, etcd_ports.offset(member) + 1);
}

Address etcd_hatch_address(const ClusterFile& file, std::uint32_t member) {
    return place(file, etcd_name(member), &Placement::http_port, etcd_hatch_ports.offset(member));
}

Path ClusterFile::disk_folder(const std::string& name) const {
    return data_folder / file_name(name);
}

Path ClusterFile::disk_folder(NodeId node) const { return disk_folder(node_name(node)); }

Path ClusterFile::log_file(const std::string& name) const {
    return data_folder / "logs" / (file_name(name) + ".log");
}

Path ClusterFile::fault_file(const std::string& name) const {
    return run_folder() / (file_name(name) + ".faults");
}

Path ClusterFile::lock_file(const std::string& name) const {
    return run_folder() / (file_name(name) + ".lock");
}

Path ClusterFile::secret_path() const {
    return secret_file.empty() ? secrets_folder() / "cluster.key" : secret_file;
}

Path ClusterFile::clients_path() const {
    return clients_file.empty() ? secrets_folder() / "clients.toml" : clients_file;
}

Path ClusterFile::rings_root() const {
    if (!ring_folder.empty()) return ring_folder;
    return default_rings_root(data_folder, {.user = geteuid()});
}

Path ClusterFile::gateway_ring_folder(std::uint32_t gateway) const {
    return rings_root() / fmt::format("gateway-{}", gateway);
}

Path ClusterFile::founding_mark(std::uint32_t gateway) const {
    return gateway_ring_folder(gateway) / "founded";
}

Result<runtime::LoopOptions> loop_options(const ClusterFile& file, NodeId self) {
    if (file.base_port == 0) {
        return failure("the cluster of {} has never been started", file.path.string());
    }
    if (self.role != Role::tool && self.role != Role::feed &&
        std::ranges::count(file.nodes(self.role), self) == 0) {
        return failure("{} has no {}: {}", file.path.string(), node_name(self),
                       self.role == Role::standby ? "give it a table under [nodes]"
                                                  : "raise its count under [topology]");
    }
    const auto key = key_for(file, self);
    if (!key) return tl::unexpected(key.error());
    const runtime::Terms terms = self.role == Role::tool ? tool_terms(file) : node_terms(file);
    runtime::LoopOptions options{.self = self,
                                 .terms = terms,
                                 .objections = objections,
                                 .next_protocol = file.next_protocol,
                                 .key = std::make_shared<runtime::NodeKey>(*key),
                                 .revoked_folder = revoked_folder(file),
                                 .may_send = rights::may_send};
    if (self.role == Role::gateway && is_present(file.secret_path()) == true)
        options.terms[has_secret_term] = "yes";
    for (const Role role : starting_order) {
        for (const NodeId node : file.nodes(role)) options.addresses[node] = file.address(node);
    }
    for (const NodeId node : file.nodes(Role::exchange)) {
        if (const auto other = file.standby_address(node.index)) options.standbys[node] = *other;
    }
    // With no simulated feed, the firm's own take their places.
    for (std::uint32_t index = 0; file.feeds == 0 && index < 2; ++index)
        options.addresses[{Role::feed, index}] = file.address({Role::feed, index});
    options.dial_nearby = file.shared_memory;
    options.answers_await_saves = file.settings.answer_when != AnswerWhen::recorded;
    if (self.role == Role::tool) return options;
    options.terms.merge(reported_terms(file, self));
    if (self.role == Role::keeper || self.role == Role::ledger || self.role == Role::archiver) {
        options.disk_folder = file.disk_folder(self);
    }
    if (!options.disk_folder.empty() || self.role == Role::exchange || self.role == Role::standby) {
        const auto cluster = cluster_id(file);
        if (!cluster) return tl::unexpected(cluster.error());
        options.terms["the cluster that founding.toml names"] = cluster_text(*cluster);
    }
    options.history_folder = file.history_folder;
    options.link_delay = file.link_delay;
    options.centre_delay = file.centre_delay + file.site_delay;
    if (file.site_delay != Duration{}) options.far = nodes_in_other_sites(file, self);
    options.hop_min = file.round_trip_min / 2;
    if (!file.fault_hooks) return options;
    if (auto allowed = check_fault_hooks(file); !allowed) return tl::unexpected(allowed.error());
    options.fault_file = file.fault_file(node_name(self));
    return options;
}

Result<runtime::LoopOptions> inspector_options(const ClusterFile& file) {
    auto options = loop_options(file, {Role::tool});
    if (options) options->terms = node_terms(file);
    return options;
}

}  // namespace headroom::config
