#include "directory/directory.h"

#include <nlohmann/json.hpp>

#include "config/ports.h"
#include "runtime/exit_gate.h"

namespace headroom::directory {
namespace {

using nlohmann::json;

constexpr std::string_view prefix = "/headroom/v1/nodes/";

std::string key_of(NodeId node) { return std::string(prefix) + node_name(node); }

std::optional<Entry> parse_entry(const std::string& text) {
    try {
        const json object = json::parse(text);
        const auto address = runtime::parse_address(object.at("address").get<std::string>());
        if (!address) return std::nullopt;
        return Entry{*address, object.at("epochs").get<decltype(Entry::epochs)>()};
    } catch (const json::exception&) {
        return std::nullopt;
    }
}

// An entry that can't be read counts as missing, so its node replaces it.
Listing listing_of(const KeyValues& found) {
    Listing listing{found.revision};
    for (const auto& [key, value] : found.values) {
        const auto node = runtime::parse_node(std::string_view(key).substr(prefix.size()));
        const auto entry = parse_entry(value);
        if (node && entry && node->index < config::ports_of(node->role).nodes_max) {
            listing.entries[*node] = *entry;
        }
    }
    return listing;
}

}  // namespace

std::optional<NodeId> Listing::leader(std::uint32_t shard) const {
    std::optional<NodeId> leader;
    std::uint64_t highest = 0;
    for (const auto& [node, entry] : entries) {
        const auto led = entry.epochs.find(shard);
        if (led == entry.epochs.end() || (leader && led->second <= highest)) continue;
        leader = node;
        highest = led->second;
    }
    return leader;
}

void Listing::grow(Topology& topology) const {
    while (entries.contains({Role::gateway, topology.gateways})) ++topology.gateways;
    while (entries.contains({Role::keeper, topology.keepers})) ++topology.keepers;
    while (entries.contains({Role::risk, topology.risk_workers})) ++topology.risk_workers;
}

Result<Directory> Directory::open(const config::ClusterFile& file, std::uint32_t spread) {
    if (file.etcd_members == 0) return failure("the cluster has no etcd members");
    const runtime::ExitGate gate(runtime::ExitGate::Library::http);
    if (!gate.is_open()) return failure("{}", runtime::ExitGate::why_shut);
    const auto tls = prepare_tls(file);
    if (!tls) return tl::unexpected(tls.error());
    std::vector<runtime::Address> members(file.etcd_members);
    for (std::uint32_t i = 0; i < file.etcd_members; ++i) {
        members[i] = file.etcd_client_address((spread + i) % file.etcd_members);
    }
    return Directory(Etcd::open(*tls, members));
}

Result<> Directory::publish(NodeId node, const Entry& entry) {
    const json object{{"address", entry.address.text()}, {"epochs", entry.epochs}};
    return etcd_->put(key_of(node), object.dump());
}

Result<Listing> Directory::list() { return etcd_->get_all(std::string(prefix)).map(listing_of); }

Result<Listing> Directory::list_only(NodeId node) {
    return etcd_->get(key_of(node)).map(listing_of);
}

}  // namespace headroom::directory
