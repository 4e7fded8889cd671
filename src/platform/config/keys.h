// The one list of the file's keys, which both reading and writing follow.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

inline constexpr std::int64_t file_version = 1;

// An older `headroom init` wrote these. They are read, and have no effect.
inline constexpr std::array<std::string_view, 2> retired_keys{"feed.volatility_step",
                                                              "feed.volatility_interval"};

// Calls visit(table, key, field) for each key outside [cpus] and [nodes], table by table.
template <class File, class Visitor>
void visit_keys(File& file, Visitor&& visit) {
    visit("cluster", "data_folder", file.data_folder);
    visit("cluster", "reference_folder", file.reference_folder);
    visit("cluster", "history_folder", file.history_folder);
    visit("cluster", "ring_folder", file.ring_folder);
    visit("cluster", "secret_file", file.secret_file);
    visit("cluster", "host", file.host);
    visit("cluster", "base_port", file.base_port);
    visit("cluster", "shadow", file.settings.shadow);

    auto& topology = file.settings.topology;
    visit("topology", "gateways", topology.gateways);
    visit("topology", "ledgers", topology.ledgers);
    visit("topology", "keepers", topology.keepers);
    visit("topology", "risk_workers", topology.risk_workers);
    visit("topology", "price_relays", topology.price_relays);
    visit("topology", "exchanges", topology.exchanges);
    visit("topology", "added_exchanges", topology.added_exchanges);
    visit("topology", "shards", topology.shards);
    visit("topology", "added_shards", topology.added_shards);
    visit("topology", "ledger_keepers", topology.ledger_keepers);
    visit("topology", "copies", topology.copies);
    visit("topology", "etcd_members", file.etcd_members);
    visit("topology", "feeds", file.feeds);
    visit("topology", "consoles", file.consoles);
    visit("topology", "archivers", file.settings.archivers);

    auto& controls = file.settings.controls;
    visit("controls", "quantity_max", controls.quantity_max);
    visit("controls", "value_max", controls.value_max);
    visit("controls", "price_collar", controls.price_collar);
    visit("controls", "duplicates_max", controls.duplicates_max);
    visit("controls", "orders_per_s_max", controls.orders_per_s_max);

    visit_settings(file.settings,
                   [&](const char* key, auto& field) { visit("settings", key, field); });

    visit("gateway", "spin", file.gateway_spin);
    visit("gateway", "clients_file", file.clients_file);
    visit("desk", "warn_at", file.warn_at);
    visit("desk", "alarm_at", file.alarm_at);
    visit("desk", "second_operator", file.second_operator);
    visit("archive", "trim_after", file.settings.trim_after);
    visit("archive", "keep_days", file.archive_keep_days);
    visit("risk", "slots", file.risk_slots);
    visit("risk", "model", file.risk_model);
    visit("risk", "command", file.risk_command);
    visit("risk", "timeout", file.risk_timeout);
    visit("feed", "ticks_per_s", file.ticks_per_s);
    visit("testing", "fault_hooks", file.fault_hooks);
    visit("testing", "small_files", file.small_files);
    visit("testing", "link_delay", file.link_delay);
    visit("testing", "centre_delay", file.centre_delay);
    visit("testing", "site_delay", file.site_delay);
    visit("testing", "round_trip_min", file.round_trip_min);
    visit("testing", "shared_memory", file.shared_memory);
    visit("testing", "next_protocol", file.next_protocol);
}

// Calls visit(key, field) for each key that a node of this role may have.
template <class PlacementType, class Visitor>
void visit_placement(std::string_view role, PlacementType& placement, Visitor&& visit) {
    visit("host", placement.host);
    visit("site", placement.site);
    visit("port", placement.port);
    visit("cpus", placement.cpus);
    if (role == "gateway") visit("binary_port", placement.binary_port);
    if (role == "gateway") visit("fix_port", placement.fix_port);
    if (role == "gateway") visit("home_of", placement.home_of);
    if (role == "exchange") visit("venue_file", placement.venue_file);
    if (role == "exchange") visit("command", placement.command);
    if (role == "standby") visit("exchange_port", placement.exchange_port);
    if (role == "console" || role == "etcd") visit("http_port", placement.http_port);
    if (role == "etcd") visit("peer_port", placement.peer_port);
}

// The words for an enumerated setting, in the order of its values.
constexpr auto words_of(AnswerWhen /*type*/) { return answer_when_names; }
constexpr std::array<std::string_view, 5> words_of(model::Source /*type*/) {
    return {"built-in", "limit", "slack", "groups", "arrays"};
}

}  // namespace headroom::config
