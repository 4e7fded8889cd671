#include "config/terms.h"

#include "config/founding.h"
#include "config/keys.h"
#include "config/text_values.h"
#include "runtime/ping.h"

namespace headroom::config {
namespace {

constexpr Duration welcome_patience = 500ms;

}  // namespace

// A process that can't read the reference files takes no ids from them, and so needn't agree.
runtime::Terms tool_terms(const ClusterFile& file) {
    const Topology& topology = file.settings.topology;
    runtime::Terms terms =
        file.reference_digests
            ? *file.reference_digests
            : digest_reference(file.reference_folder).value_or(ReferenceDigests{}).of_each;
    if (!terms.empty()) {
        constexpr std::array ways{"by name", "by row", "by name, without their business_date"};
        terms["the numbering that founding.toml gives the reference files"] =
            ways.at(raw(numbering_of(file)));
    }
    terms.insert({{"shards", std::to_string(topology.shards)},
                  {"ledger_keepers", std::to_string(topology.ledger_keepers)},
                  {"exchanges", std::to_string(topology.exchanges)}});
    return terms;
}

// A gateway that counted a longer lease than its ledger would overspend. One with a higher
// unsaved_age_max could lose approvals that the exchange has forgotten too, and one with a lower
// additions_max would have no room for what the ledger adds.
runtime::Terms node_terms(const ClusterFile& file) {
    const Settings& settings = file.settings;
    runtime::Terms terms = tool_terms(file);
    terms.insert({{"ledgers", std::to_string(settings.topology.ledgers)},
                  {"risk.model", std::string(words_of(file.risk_model)[raw(file.risk_model)])},
                  {"lease_term", duration_text(settings.lease_term)},
                  {"lease_renewal", duration_text(settings.lease_renewal)},
                  {"lease_margin", duration_text(settings.lease_margin)},
                  {"unsaved_age_max", duration_text(settings.unsaved_age_max)},
                  {"price_threshold", fmt::format("{}", settings.price_threshold)},
                  {"additions_max", std::to_string(settings.additions_max)}});
    return terms;
}

Result<> check_welcome(const ClusterFile& file) {
    auto client = inspector_options(file).and_then(runtime::Client::open);
    if (!client) return tl::unexpected(client.error());
    return check_welcome(file, *client);
}

Result<> check_welcome(const ClusterFile& file, runtime::Client& client) {
    std::vector<NodeId> asked = file.nodes(Role::ledger);
    for (const NodeId keeper : file.nodes(Role::keeper)) asked.push_back(keeper);
    if (client.ask<runtime::Pong>(asked, runtime::Ping{}, welcome_patience)) return {};
    for (const NodeId node : asked) {
        if (const std::string cause = client.loop().refusal(node); !cause.empty())
            return failure("{} does not fit the running cluster: {}", file.path.string(), cause);
    }
    return {};
}

}  // namespace headroom::config
