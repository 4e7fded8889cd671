#include "config/rules.h"

#include <arpa/inet.h>

#include <bit>

#include "config/ports.h"
#include "config/sites.h"
#include "config/text_values.h"

namespace headroom::config {
namespace {

// Keeps the first problem.
struct Rules {
    std::optional<Problem> problem;

    void require(bool holds, std::vector<std::string> keys, std::string cause) {
        if (!holds && !problem) problem = {std::move(keys), std::move(cause)};
    }
    template <class Value>
    void within(const std::string& key, Value value, std::type_identity_t<Value> least,
                std::type_identity_t<Value> most) {
        require(value >= least && value <= most, {key},
                fmt::format("{} must be from {} to {}", key, text(least), text(most)));
    }
    static std::string text(Duration value) { return duration_text(value); }
    static std::string text(auto value) { return fmt::format("{}", value); }
};

void check_topology(Rules& rules, const ClusterFile& file) {
    const auto count = [&](const char* key, Role role, std::uint32_t least) {
        rules.within(fmt::format("topology.{}", key), file.count(role), least,
                     ports_of(role).nodes_max);
    };
    count("gateways", Role::gateway, 1);
    count("ledgers", Role::ledger, 1);
    count("keepers", Role::keeper, 3);
    count("risk_workers", Role::risk, 1);
    count("price_relays", Role::prices, 1);
    count("exchanges", Role::exchange, 1);
    count("feeds", Role::feed, 0);
    count("consoles", Role::console, 0);
    count("archivers", Role::archiver, 0);
    const Topology& topology = file.settings.topology;
    rules.within("topology.added_exchanges", topology.added_exchanges, 0,
                 std::max(topology.exchanges, 1U) - 1);
    rules.within("topology.shards", topology.shards, 1, shards_max);
    rules.within("topology.added_shards", topology.added_shards, 0,
                 std::max(topology.shards, 1U) - 1);
    rules.within("topology.ledger_keepers", topology.ledger_keepers, 3, topology.keepers);
    rules.require(topology.copies == 3 || topology.copies == 5, {"topology.copies"},
                  "topology.copies must be 3 or 5");
    rules.require(topology.copies <= topology.ledger_keepers, {"topology.copies"},
                  "five copies need topology.keepers and topology.ledger_keepers of at least 5");
    const std::uint32_t members = file.etcd_members;
    rules.require(members == 0 || (members % 2 == 1 && members <= etcd_ports.nodes_max),
                  {"topology.etcd_members"}, "topology.etcd_members must be 0, 1, 3 or 5");
    rules.within("desk.alarm_at", file.alarm_at, 0, 1);
    rules.within("desk.warn_at", file.warn_at, 0, file.alarm_at);
    rules.within("risk.slots", file.risk_slots, 1, 1024);
    rules.within("feed.ticks_per_s", file.ticks_per_s, 0, 10'000'000);
}

void check_model(Rules& rules, const ClusterFile& file) {
    const bool is_own = file.risk_model != model::Source::built_in;
    rules.require(is_own != file.risk_command.empty(), {"risk.command", "risk.model"},
                  "your own model needs both risk.command, and a risk.model of \"arrays\", "
                  "\"groups\", \"limit\" or \"slack\"");
    rules.within("risk.timeout", file.risk_timeout, 100ms, 1h);
    rules.require(!is_own || file.history_folder.empty(), {"cluster.history_folder"},
                  "history_folder is for the audit, which knows only the built-in model");
}

void check_times(Rules& rules, const Settings& settings) {
    rules.within("settings.lease_term", settings.lease_term, 10ms, 60s);
    rules.within("settings.lease_renewal", settings.lease_renewal, 1ms, 60s);
    rules.within("settings.leader_heartbeat", settings.leader_heartbeat, 1ms, 10s);
    rules.within("settings.leader_timeout", settings.leader_timeout, 2ms, 60s);
    rules.within("settings.tick", settings.tick, 10us, 100ms);
    rules.within("settings.price_age_max", settings.price_age_max, 50ms, 60s);
    rules.within<Duration>("settings.loan_wait", settings.loan_wait, 0us, 10ms);
    rules.within("settings.price_grace", settings.price_grace, 2ms, 1s);
    rules.within("settings.blind_max", settings.blind_max, 20ms, 60s);
    rules.within("settings.gain_wait", settings.gain_wait, 100ms, 24h);
    rules.within("settings.answer_deadline", settings.answer_deadline, 10us, 60s);
    rules.within("settings.unsaved_age_max", settings.unsaved_age_max, 1ms, 1h);
    rules.within("settings.run_age_max", settings.run_age_max, 1s, 24h);
    rules.within("archive.trim_after", settings.trim_after, 0s, 24h * 366);
    rules.require(settings.lease_margin >= settings.lease_term / 100,
                  {"settings.lease_margin", "settings.lease_term"},
                  "lease_margin must be at least 1% of lease_term, or a slow clock could approve "
                  "after the ledger has counted the lease out");
    rules.require(settings.lease_margin + 2 * settings.lease_renewal <= settings.lease_term,
                  {"settings.lease_term", "settings.lease_renewal", "settings.lease_margin"},
                  "lease_term must cover lease_margin and two of lease_renewal, or leases would "
                  "lapse between renewals");
    rules.require(2 * settings.leader_heartbeat <= settings.leader_timeout,
                  {"settings.leader_timeout", "settings.leader_heartbeat"},
                  "leader_timeout must be at least twice leader_heartbeat");
    rules.require(settings.tick <= settings.lease_renewal,
                  {"settings.tick", "settings.lease_renewal"},
                  "tick must not be longer than lease_renewal");
}

void check_sizes(Rules& rules, const Settings& settings) {
    const auto power_of_two = [&](const std::string& key, std::uint32_t value,
                                  std::uint32_t least) {
        rules.within(key, value, least, 1U << 26);
        rules.require(std::has_single_bit(value), {key}, key + " must be a power of two");
    };
    power_of_two("settings.ring_records", settings.ring_records, 256);
    power_of_two("settings.answers_remembered", settings.answers_remembered, 1);
    rules.within("settings.open_orders_max", settings.open_orders_max, 1, 1U << 30);
    rules.within("settings.connections_max", settings.connections_max, 1, 65535);
    rules.within("settings.additions_max", settings.additions_max, 0, 1U << 20);
    rules.within("settings.price_threshold", settings.price_threshold, 0.0001, 0.5);
    rules.within("settings.market_collar", settings.market_collar, 0, 0.5);
    const Controls& controls = settings.controls;
    rules.within("controls.quantity_max", controls.quantity_max, 0, order_quantity_max);
    rules.within("controls.price_collar", controls.price_collar, 0, 100);
}

void check_host(Rules& rules, const std::string& key, const std::string& host) {
    const bool plain = !host.empty() && std::all_of(host.begin(), host.end(), [](unsigned char c) {
        return std::isalnum(c) || c == '.' || c == '-' || c == '_';
    });
    rules.require(plain, {key}, key + " must be a host name or an IPv4 address, with no port");
    in_addr number{};
    rules.require(inet_aton(host.c_str(), &number) == 0 || number.s_addr != INADDR_ANY, {key},
                  key + " must be an address that other nodes can dial");
}

void check_places(Rules& rules, const ClusterFile& file) {
    rules.require(!file.data_folder.empty(), {"cluster.data_folder"}, "data_folder is empty");
    rules.require(!file.reference_folder.empty(), {"cluster.reference_folder"},
                  "reference_folder is empty");
    check_host(rules, "cluster.host", file.host);
    const auto names = file.process_names();
    std::map<std::string, std::string> homes;
    for (const auto& [name, placement] : file.placements) {
        for (const std::string& account : placement.home_of) {
            const std::string& first = homes.emplace(account, name).first->second;
            rules.require(
                first == name, {"nodes." + name + ".home_of"},
                fmt::format("{} and {} can't both be the home of {}", first, name, account));
        }
        const bool is_own_feed = file.feeds == 0 && (name == "feed:0" || name == "feed:1");
        rules.require(is_own_feed || std::count(names.begin(), names.end(), name) != 0,
                      {"nodes." + name}, fmt::format("the topology has no node \"{}\"", name));
        if (!placement.host.empty()) check_host(rules, "nodes." + name + ".host", placement.host);
        rules.require(placement.venue_file.empty() || placement.command.empty(), {"nodes." + name},
                      name + " can have a venue_file or a command, but not both");
    }
    for (const NodeId exchange : file.nodes(Role::exchange)) {
        const auto own = file.placements.find(node_name(exchange));
        rules.require(
            !file.settings.shadow || (own != file.placements.end() && own->second.is_adapter()),
            {"cluster.shadow"},
            node_name(exchange) +
                " needs a venue_file or a command, as a shadow cluster books only real trades");
    }
    for (const NodeId standby : file.nodes(Role::standby)) {
        const std::string name = node_name(standby);
        const auto own = file.placements.find(node_name({Role::exchange, standby.index}));
        rules.require(own != file.placements.end() && own->second.is_adapter(), {"nodes." + name},
                      name + " needs an exchange with a venue_file or a command");
        const Placement& placement = file.placements.at(name);
        rules.require(standby.index < ports_of(Role::standby).nodes_max ||
                          (placement.port != 0 && placement.exchange_port != 0),
                      {"nodes." + name}, name + " needs a port and an exchange_port");
    }
    if (const auto unplaced = first_without_site(file)) {
        rules.require(false, {"nodes." + *unplaced, "nodes"},
                      *unplaced + " needs a site, as other nodes have one");
    }
    const bool local = file.is_on_one_machine();
    for (const std::string& name : names) {
        rules.require(local || !runtime::Address{file.host_of(name)}.is_loopback(),
                      {"nodes." + name, "cluster.host", "nodes"},
                      name + " is on loopback, where the nodes on other hosts can't reach it");
    }
    rules.require(local || file.base_port != 0, {"cluster.base_port", "cluster.host", "nodes"},
                  "a cluster beyond loopback needs a base_port, so that all hosts agree on it");
}

void check_ports(Rules& rules, const ClusterFile& file) {
    const std::uint32_t span = ports_of(Role::gateway).offset(file.count(Role::gateway));
    if (file.base_port != 0)
        rules.within<std::uint32_t>("cluster.base_port", file.base_port, 1024, 65536 - span);
    std::map<std::string, std::string> users;
    for (const std::string& name : file.process_names()) {
        for (const runtime::Address& address : file.addresses_of(name)) {
            if (file.base_port == 0 && address.port < span) continue;  // Not yet picked.
            const auto [user, is_first] = users.emplace(address.text(), name);
            rules.require(is_first, {"nodes." + name, "nodes." + user->second},
                          fmt::format("{} and {} would both listen on {}", user->second, name,
                                      address.text()));
        }
    }
}

}  // namespace

std::optional<Problem> find_problem(const ClusterFile& file) {
    Rules rules;
    check_topology(rules, file);
    // The rest lists every node, so it needs sane counts.
    if (rules.problem) return rules.problem;
    check_times(rules, file.settings);
    check_sizes(rules, file.settings);
    check_model(rules, file);
    rules.within("archive.keep_days", file.archive_keep_days, 0, 36'600);
    rules.within("testing.link_delay", file.link_delay, 0s, 1s);
    rules.within("testing.centre_delay", file.centre_delay, 0s, 1s);
    rules.within("testing.site_delay", file.site_delay, 0s, 1s);
    rules.require(file.site_delay == Duration{} || file.centre_delay == Duration{},
                  {"testing.site_delay"}, "give site_delay or centre_delay, but not both");
    rules.within("testing.round_trip_min", file.round_trip_min, 0s, 100us);
    rules.within("testing.next_protocol", file.next_protocol, 0, 2);
    check_places(rules, file);
    check_ports(rules, file);
    return rules.problem;
}

}  // namespace headroom::config
