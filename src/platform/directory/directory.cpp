#include "directory/directory.h"

#include <nlohmann/json.hpp>

#include "config/ports.h"
#include "config/secrets.h"
#include "runtime/exit_gate.h"
#include "runtime/keyring.h"

namespace headroom::directory {
namespace {

using nlohmann::json;

constexpr std::string_view prefix = "/headroom/v1/nodes/";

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

Buffer text_to_sign(const Entry& entry) {
    return wire::encode(json{"directory entry", entry.address.text(), entry.epochs}.dump());
}

// For a text that parse_entry() has taken.
std::optional<runtime::KeyCertificate> signer_of(const std::string& text, const Entry& entry,
                                                 const runtime::KeyCertificate& own) {
    json object = json::parse(text);
    const auto bytes = [&](const char* name) {
        return config::bytes_of_hex(object[name].is_string() ? object[name].get<std::string>()
                                                             : "");
    };
    const auto signer = wire::decode<runtime::KeyCertificate>(bytes("key"));
    const auto signature = wire::decode<runtime::KeySignature>(bytes("signature"));
    const bool is_sound = signer && signature && runtime::is_trusted(*signer, own) &&
                          runtime::is_signed(*signer, text_to_sign(entry), *signature);
    return is_sound ? signer : std::nullopt;
}

}  // namespace

std::string key_of(NodeId node) { return std::string(prefix) + node_name(node); }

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

void Listing::grow(Topology& topology, Role of_node) const {
    while (of_node != Role::ledger && entries.contains({Role::ledger, topology.ledgers}))
        ++topology.ledgers;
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
        const std::uint32_t member = (spread + i) % file.etcd_members;
        members[i] = tls->is_gateways ? config::etcd_hatch_address(file, member)
                                      : file.etcd_client_address(member);
    }
    return config::key_for(file, {}).map([&](const runtime::NodeKey& key) {
        return Directory(file, key, Etcd::open(*tls, members));
    });
}

Result<> Directory::publish(NodeId node, const Entry& entry) {
    const auto key = own_key_.certificate.holder == node ? own_key_ : config::key_for(file_, node);
    if (!key) return tl::unexpected(key.error());
    const json object{{"address", entry.address.text()},
                      {"epochs", entry.epochs},
                      {"key", config::hex_of(wire::encode(key->certificate))},
                      {"signature", config::hex_of(runtime::sign(*key, text_to_sign(entry)))}};
    return etcd_->put(key_of(node), object.dump());
}

// An entry that can't be read or trusted counts as missing, so its node replaces it.
Result<Listing> Directory::listing_of(const Result<KeyValues>& found) {
    if (!found) return tl::unexpected(found.error());
    const auto revoked = runtime::read_revocations(config::revoked_folder(file_));
    if (!revoked) return tl::unexpected(revoked.error());
    Listing listing{found->revision};
    for (const auto& [key, value] : found->values) {
        const auto node = runtime::parse_node(std::string_view(key).substr(prefix.size()));
        const auto entry = parse_entry(value);
        if (!node || !entry || node->index >= config::ports_of(node->role).nodes_max) continue;
        auto& [text, signer] = checked_[*node];
        if (text != value) signer = signer_of(text = value, *entry, own_key_.certificate);
        if (signer && runtime::may_speak_as(signer->holder, *node) &&
            !runtime::is_revoked(*signer, *revoked)) {
            listing.entries[*node] = *entry;
        }
    }
    return listing;
}

Result<Listing> Directory::list() { return listing_of(etcd_->get_all(std::string(prefix))); }

Result<Listing> Directory::list_only(NodeId node) { return listing_of(etcd_->get(key_of(node))); }

}  // namespace headroom::directory
