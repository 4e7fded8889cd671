#include "config/terms.h"

#include <fmt/ranges.h>

#include <boost/crc.hpp>

#include "config/files.h"
#include "config/founding.h"
#include "config/keys.h"
#include "config/sites.h"
#include "config/text_values.h"
#include "runtime/ping.h"

namespace headroom::config {
namespace {

constexpr Duration welcome_patience = 500ms;

template <class Value>
std::string text_of(const Value& value) {
    if constexpr (std::is_same_v<Value, Duration>) {
        return duration_text(value);
    } else if constexpr (std::is_same_v<Value, Money>) {
        return fmt::format("{}", to_double(value));
    } else if constexpr (std::is_same_v<Value, Path>) {
        return value.filename();  // Its folder may differ between machines.
    } else if constexpr (std::is_enum_v<Value>) {
        return std::string(words_of(value)[raw(value)]);
    } else {
        return fmt::format("{}", value);
    }
}

// For a text that may hold a password.
std::string by_checksum(std::string_view text) {
    boost::crc_32_type crc;
    crc.process_bytes(text.data(), text.size());
    return fmt::format("the one with checksum {:08x}", crc.checksum());
}

template <class Value>
std::string report_of(std::string_view key, const Value& value) {
    const std::string text = text_of(value);
    if (text.empty()) return "not set";
    return key == "command" ? by_checksum(text) : text;
}

// A machine that lacks one can't compare it.
void add_venue_files(runtime::Terms& terms, const ClusterFile& file, std::uint32_t exchange) {
    const auto found = file.placements.find(node_name({Role::exchange, exchange}));
    if (found == file.placements.end() || found->second.venue_file.empty()) return;
    const Path folder = file.path.parent_path();
    const auto venue = read_file(folder / found->second.venue_file);
    if (!venue) return;
    terms["the venue file"] = by_checksum(*venue);
    terms["listings.csv"] = read_file(folder / "listings.csv").map(by_checksum).value_or("absent");
}

bool must_restart_for(const ClusterFile& file, Role role, std::string_view table,
                      std::string_view key) {
    static const std::map<std::string_view, Role> readers{
        {"controls", Role::ledger},  {"gateway", Role::gateway}, {"desk", Role::console},
        {"archive", Role::archiver}, {"risk", Role::risk},       {"feed", Role::feed}};
    if (readers.contains(table)) return readers.at(table) == role;
    const bool is_in_directory = key == "gateways" || key == "keepers" || key == "risk_workers";
    return table == "testing" ||
           (table == "topology" && (!is_in_directory || file.etcd_members == 0));
}

std::vector<NodeId> central_nodes(const ClusterFile& file) {
    std::vector<NodeId> nodes = file.nodes(Role::ledger);
    for (const NodeId keeper : file.nodes(Role::keeper)) nodes.push_back(keeper);
    return nodes;
}

}  // namespace

// A process that can't read the reference files takes no ids from them, and so needn't agree.
runtime::Terms tool_terms(const ClusterFile& file) {
    const Topology& topology = file.settings.topology;
    runtime::Terms terms = file.reference_digests
                               ? *file.reference_digests
                               : founding_digests(file).value_or(ReferenceDigests{}).of_each;
    if (!terms.empty()) {
        constexpr std::array ways{"by name", "by row", "by name, without their business_date",
                                  "by name, without their tick and market_collar"};
        terms["the numbering that founding.toml gives the reference files"] =
            ways.at(raw(numbering_of(file)));
    }
    terms["cluster.shadow"] = text_of(file.settings.shadow);
    terms.insert({{"shards", std::to_string(topology.founding_shards())},
                  {"ledger_keepers", std::to_string(topology.ledger_keepers)},
                  {"copies", std::to_string(topology.copies)},
                  {"exchanges", std::to_string(topology.founding_exchanges())}});
    return terms;
}

runtime::Terms node_terms(const ClusterFile& file) {
    runtime::Terms terms = tool_terms(file);
    terms.insert({{"ledgers", text_of(file.settings.topology.ledgers)},
                  {"risk.model", text_of(file.risk_model)}});
    visit_settings(file.settings, [&](std::string_view key, const auto& value) {
        terms.emplace(key, text_of(value));
    });
    return terms;
}

runtime::Terms reported_terms(const ClusterFile& file, NodeId node) {
    runtime::Terms terms;
    visit_keys(file, [&](std::string_view table, std::string_view key, const auto& value) {
        // node_terms() has these two.
        if (key != "ledgers" && key != "model" && must_restart_for(file, node.role, table, key))
            terms[fmt::format("[{}] {}", table, key)] = report_of(key, value);
    });
    const std::string name = node_name(node);
    const Placement own = file.placements.contains(name) ? file.placements.at(name) : Placement{};
    visit_placement(role_of(name), own, [&](std::string_view key, const auto& value) {
        if (key != "site" && key != "host")
            terms[fmt::format("[nodes] {}", key)] = report_of(key, value);
    });
    if (node.role == Role::exchange || node.role == Role::standby)
        add_venue_files(terms, file, node.index);
    if (node.role == Role::gateway) {
        std::string sites;
        for (const NodeId keeper : file.nodes(Role::keeper)) {
            const std::string site = site_of(file, node_name(keeper));
            sites += (sites.empty() ? "" : " ") + site;
        }
        terms["[nodes] the keepers' site"] = report_of("site", sites);
    }
    return terms;
}

bool is_running(const ClusterFile& file) {
    auto client = loop_options(file, {Role::tool}).and_then(runtime::Client::open);
    return client &&
           client->ask<runtime::Pong>(central_nodes(file), runtime::Ping{}, 4 * welcome_patience);
}

Result<> check_welcome(const ClusterFile& file) {
    auto client = inspector_options(file).and_then(runtime::Client::open);
    if (!client) return tl::unexpected(client.error());
    return check_welcome(file, *client);
}

Result<> check_welcome(const ClusterFile& file, runtime::Client& client) {
    const std::vector<NodeId> asked = central_nodes(file);
    if (client.ask<runtime::Pong>(asked, runtime::Ping{}, welcome_patience)) return {};
    for (const NodeId node : asked) {
        if (const std::string cause = client.loop().refusal(node); !cause.empty())
            return failure("{} does not fit the running cluster: {}", file.path.string(), cause);
    }
    return {};
}

}  // namespace headroom::config
