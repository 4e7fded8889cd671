#include "config/sites.h"

#include <fmt/ranges.h>

#include <set>

#include "journal/placement.h"

namespace headroom::config {
namespace {

using Names = std::set<std::string>;

// A firm's own feed is no process of the cluster, but the file may say where it is.
Names every_node(const ClusterFile& file) {
    const std::vector<std::string> processes = file.process_names();
    Names names(processes.begin(), processes.end());
    for (const auto& [name, placement] : file.placements) names.insert(name);
    return names;
}

std::map<std::string, Names> by_site(const ClusterFile& file) {
    std::map<std::string, Names> sites;
    for (const std::string& name : every_node(file)) sites[site_of(file, name)].insert(name);
    sites.erase("");
    return sites;
}

bool loses_quorum(const ClusterFile& file, const Names& lost, journal::JournalId journal) {
    const journal::Placement placement(file.settings.topology, journal);
    std::size_t count = 0;
    for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
        count += lost.count(node_name(placement.keeper(copy)));
    }
    return count >= journal::majority_of(placement.copies());
}

std::vector<std::string> stopped_by(const ClusterFile& file, const Names& all, const Names& lost,
                                    std::span<const Incarnation> running) {
    std::vector<std::string> stops;
    const auto is_lost = [&](NodeId node) { return lost.contains(node_name(node)); };
    const auto add_role = [&](std::string_view role, const char* text) {
        const auto count = std::ranges::count(lost, role, role_of);
        if (count != 0 && count == std::ranges::count(all, role, role_of)) stops.emplace_back(text);
    };
    add_role("gateway", "the firm (no other gateway)");
    add_role("feed", "the firm (no other feed)");
    add_role("prices", "the firm (no other price relay)");
    add_role("risk", "all risk runs (no other worker)");

    std::set<std::uint32_t> unsaved, unled, gateways, sessions;
    for (std::uint32_t shard = 0; shard < file.settings.topology.shards; ++shard) {
        if (loses_quorum(file, lost, journal::journal_of_shard(shard))) unsaved.insert(shard);
        if (std::ranges::all_of(file.replicas(shard), is_lost)) unled.insert(shard);
    }
    for (const Incarnation each : running) {
        const std::uint32_t gateway = gateway_of(each);
        if (is_lost({Role::gateway, gateway})) continue;
        if (loses_quorum(file, lost, journal::journal_of(each))) {
            gateways.insert(gateway);
        } else if (loses_quorum(file, lost, journal::journal_of_session(gateway, 0))) {
            sessions.insert(gateway);
        }
    }
    const auto add = [&](const char* what, const std::set<std::uint32_t>& which, const char* why) {
        if (!which.empty())
            stops.push_back(fmt::format("{} {} ({})", what, fmt::join(which, ", "), why));
    };
    add("shard", unsaved, "too few other keepers");
    add("shard", unled, "no other ledger");
    add("gateway", gateways, "too few other keepers");
    add("the FIX sessions of gateway", sessions, "too few other keepers");

    std::set<std::uint32_t> alone, bookless;
    for (const NodeId exchange : file.nodes(Role::exchange)) {
        const auto own = file.placements.find(node_name(exchange));
        const bool has_standby = file.standby_address(exchange.index).has_value();
        if (is_lost(exchange) && (!has_standby || is_lost({Role::standby, exchange.index}))) {
            alone.insert(exchange.index);
        } else if (own != file.placements.end() && own->second.is_adapter() &&
                   loses_quorum(file, lost, journal::journal_of_adapter(exchange.index))) {
            bookless.insert(exchange.index);
        }
    }
    add("exchange", alone, "no standby elsewhere");
    add("exchange", bookless, "too few other keepers");
    return stops;
}

}  // namespace

std::string site_of(const ClusterFile& file, const std::string& name) {
    const auto own = file.placements.find(name);
    if (own != file.placements.end() && !own->second.site.empty()) return own->second.site;
    const std::string host = file.host_of(name);
    if (runtime::Address{host}.is_loopback()) return {};
    for (const auto& [other, placement] : file.placements) {
        if (!placement.site.empty() && file.host_of(other) == host) return placement.site;
    }
    return {};
}

std::array<std::uint8_t, keepers_max> number_keeper_sites(const ClusterFile& file) {
    std::array<std::uint8_t, keepers_max> numbers{};
    std::map<std::string, std::size_t> known{{"", 0}};
    for (const NodeId keeper : file.nodes(Role::keeper)) {
        const auto site = known.try_emplace(site_of(file, node_name(keeper)), known.size()).first;
        numbers.at(keeper.index) = static_cast<std::uint8_t>(site->second);
    }
    return numbers;
}

std::vector<NodeId> nodes_in_other_sites(const ClusterFile& file, NodeId self) {
    const std::string own = site_of(file, node_name(self));
    std::set<NodeId> far;
    for (const auto& [site, names] : by_site(file)) {
        for (const std::string& name : names) {
            const auto node = runtime::parse_node(name);
            if (node && !own.empty() && site != own) far.insert(*node);
        }
    }
    return {far.begin(), far.end()};
}

std::optional<std::string> first_without_site(const ClusterFile& file) {
    const auto has_site = [](const auto& each) { return !each.second.site.empty(); };
    if (std::ranges::none_of(file.placements, has_site)) return std::nullopt;
    for (const Role role : {Role::keeper, Role::ledger}) {
        for (const NodeId node : file.nodes(role)) {
            if (site_of(file, node_name(node)).empty()) return node_name(node);
        }
    }
    return std::nullopt;
}

std::vector<WeakPoint> weak_points(const ClusterFile& file, std::span<const Incarnation> running) {
    const Names all = every_node(file);
    std::vector<WeakPoint> points;
    const auto add = [&](const std::string& kind, const std::map<std::string, Names>& places) {
        for (const auto& [place, lost] : places) {
            WeakPoint point{kind + place, stopped_by(file, all, lost, running)};
            if (lost == all) point.stops = {"the firm (all of it is there)"};
            if (!point.stops.empty()) points.push_back(std::move(point));
        }
    };
    std::map<std::string, Names> hosts;
    for (const std::string& name : all) hosts[file.host_of(name)].insert(name);
    add("site ", by_site(file));
    add("host ", hosts);
    return points;
}

// Sessions' and adapters' journals begin at any of those keepers too.
Result<> check_spread(const ClusterFile& file) {
    const Topology& topology = file.settings.topology;
    if (std::ranges::max(number_keeper_sites(file)) < 2) return {};
    for (const auto& [site, lost] : by_site(file)) {
        for (std::uint32_t first = 0; first < topology.ledger_keepers; ++first) {
            if (!loses_quorum(file, lost, journal::journal_of_session(first, 0))) continue;
            return failure(
                "{}: site {} would have most copies of a journal. The ledger's are on {} keepers "
                "in a row, counted round the first {} (topology.ledger_keepers), so give those "
                "to three sites or more in turn. If this machine joins an old cluster, start "
                "another first",
                file.path.string(), site, topology.copies, topology.ledger_keepers);
        }
    }
    return {};
}

}  // namespace headroom::config
