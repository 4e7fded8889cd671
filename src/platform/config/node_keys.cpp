#include "config/node_keys.h"

#include <sstream>

#include "config/files.h"
#include "config/secrets.h"
#include "config/toml_text.h"
#include "rights/rights.h"
#include "runtime/keyring.h"

namespace headroom::config {
namespace {

constexpr std::int64_t key_file_version = 1;
constexpr std::uint32_t first_operator = rights::viewer.index + 1;
constexpr std::uint32_t operators_max = 1'000'000;

template <class Contents, class Visitor>
void visit_texts(Contents& contents, Visitor&& visit) {
    visit("etcd_authority", contents.etcd_authority);
    visit("etcd_certificate", contents.etcd.chain);
    visit("etcd_key", contents.etcd.key);
    visit("server_certificate", contents.server.chain);
    visit("server_key", contents.server.key);
}

Result<std::optional<KeyFile>> file_of(const ClusterFile& file, NodeId holder) {
    const auto present = is_present(key_path(keys_folder(file), holder));
    if (!present) return tl::unexpected(present.error());
    if (!*present) return std::nullopt;
    return read_key_file(keys_folder(file), holder);
}

// `up` tries the firm's model on the risk workers that it has started.
Result<std::optional<KeyFile>> best_file(const ClusterFile& file) {
    const auto holders = holders_here(file);
    if (!holders) return tl::unexpected(holders.error());
    const auto revoked = runtime::read_revocations(revoked_folder(file));
    if (!revoked) return tl::unexpected(revoked.error());
    const auto worth = [&](const KeyFile& each) {
        const runtime::KeyCertificate& key = each.key.certificate;
        return std::tuple(!runtime::is_revoked(key, *revoked), rights::may_command(key.holder),
                          key.holder.role == Role::risk, key.holder.role != Role::gateway);
    };
    std::optional<KeyFile> best;
    for (const NodeId holder : *holders) {
        auto next = read_key_file(keys_folder(file), holder);
        if (!next) return tl::unexpected(next.error());
        if (!best || worth(*best) < worth(*next)) best = std::move(*next);
    }
    return best;
}

// A machine that can't save them hears of them from its peers, and a kill must work there too.
void save_revocations(const ClusterFile& file, const KeyFile& keys) {
    if (keys.revoked.empty()) return;
    const auto known = runtime::read_revocations(revoked_folder(file));
    for (const runtime::Revocation& each : keys.revoked) {
        if (known && std::ranges::count(*known, each) == 0)
            std::ignore = runtime::save_revocation(revoked_folder(file), each);
    }
}

}  // namespace

std::string holder_name(NodeId holder) {
    if (holder == rights::viewer) return "viewer";
    if (holder.role != Role::tool || holder.index < first_operator) return node_name(holder);
    return fmt::format("operator:{}", holder.index - first_operator);
}

std::optional<NodeId> parse_holder(std::string_view name) {
    if (name == "viewer") return rights::viewer;
    if (const auto parts = runtime::split_numbered(name);
        parts && parts->name == "operator" && parts->number < operators_max) {
        return NodeId{Role::tool, first_operator + parts->number};
    }
    const auto node = runtime::parse_node(name);
    return node && node->role != Role::tool ? node : std::nullopt;
}

Path keys_folder(const ClusterFile& file) { return file.secrets_folder() / "keys"; }
Path revoked_folder(const ClusterFile& file) { return file.secrets_folder() / "revoked"; }

Path key_path(const Path& folder, NodeId holder) {
    std::string name = holder_name(holder);
    std::ranges::replace(name, ':', '-');
    return folder / (name + ".key");
}

Result<std::vector<NodeId>> holders_here(const ClusterFile& file) {
    const Path folder = keys_folder(file);
    std::vector<NodeId> holders;
    std::error_code error;
    for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
         at.increment(error)) {
        std::string name = at->path().stem();
        std::ranges::replace(name, '-', ':');
        const auto holder = parse_holder(name);
        if (holder && at->path() == key_path(folder, *holder)) holders.push_back(*holder);
    }
    if (error && error != std::errc::no_such_file_or_directory)
        return failure("{}: {}", folder.string(), error.message());
    std::ranges::sort(holders);
    return holders;
}

Result<KeyFile> read_key_file(const Path& folder, NodeId holder) {
    const Path path = key_path(folder, holder);
    const auto table = read_private_file(path, 1 << 20).and_then([&](const std::string& text) {
        return parse_toml(text, path.string());
    });
    if (!table) return tl::unexpected(table.error());
    const auto text = [&](const char* key) { return (*table)[key].value_or(std::string()); };
    const auto key = wire::decode<runtime::NodeKey>(bytes_of_hex(text("key")));
    const ClusterId cluster = parse_cluster(text("cluster"));
    if ((*table)["version"] != key_file_version || cluster == 0 || !key || !runtime::is_whole(*key))
        return failure("{} is damaged, or is not a key; issue it again", path.string());
    if (key->certificate.holder != holder) {
        return failure("{} holds the key of {}", path.string(),
                       holder_name(key->certificate.holder));
    }
    KeyFile contents{cluster, *key};
    visit_texts(contents, [&](const char* name, std::string& value) { value = text(name); });
    if (const std::string revoked = text("revoked"); !revoked.empty()) {
        auto all = wire::decode<std::vector<runtime::Revocation>>(bytes_of_hex(revoked));
        if (!all) return failure("{} is damaged; issue it again", path.string());
        contents.revoked = std::move(*all);
    }
    return contents;
}

Result<> write_key_file(const Path& folder, const KeyFile& contents) {
    const NodeId holder = contents.key.certificate.holder;
    toml::table table{{"version", key_file_version},
                      {"cluster", cluster_text(contents.cluster)},
                      {"key", hex_of(wire::encode(contents.key))}};
    visit_texts(contents, [&](const char* name, const std::string& value) {
        if (!value.empty()) table.insert(name, value);
    });
    if (!contents.revoked.empty()) table.insert("revoked", hex_of(wire::encode(contents.revoked)));
    std::ostringstream text;
    text << "# The key of " << holder_name(holder) << ". Keep it private.\n" << table << "\n";
    return replace_file(key_path(folder, holder), text.str(), Readers::owner);
}

Result<std::optional<KeyFile>> own_key_file(const ClusterFile& file) {
    if (file.acts_as) return file_of(file, *file.acts_as);
    if (is_present(file.secret_path()).value_or(true)) return std::nullopt;
    return best_file(file);
}

Result<runtime::NodeKey> key_for(const ClusterFile& file, NodeId self) {
    const bool is_own = runtime::may_speak_as(file.acts_as.value_or(runtime::an_operator), self);
    const NodeId holder = is_own ? file.acts_as.value_or(runtime::an_operator) : self;
    const auto kept = is_own ? own_key_file(file) : file_of(file, self);
    if (!kept) return tl::unexpected(kept.error());
    if (*kept) {
        save_revocations(file, **kept);
        return (*kept)->key;
    }
    if (holder != runtime::an_operator && is_present(file.secret_path()) == false) {
        return failure(
            "{} is missing: run `headroom key issue {}` where the secret is, and copy it",
            key_path(keys_folder(file), holder).string(), holder_name(holder));
    }
    return read_secret_file(file.secret_path()).map([&](const SecretFile& secrets) {
        return runtime::issue_key(secrets.secret, holder, 0, secrets.former);
    });
}

Result<> check_may_command(const ClusterFile& file) {
    const auto kept = own_key_file(file).value_or(std::nullopt);
    if (!kept || rights::may_command(kept->key.certificate.holder)) return {};
    return failure("the key of {} allows no command; use a machine that has an operator's key",
                   holder_name(kept->key.certificate.holder));
}

std::string with_lack_of_rights(const ClusterFile& file, const std::string& cause) {
    const Result<> allowed = check_may_command(file);
    return allowed ? cause : fmt::format("{}; {}", cause, allowed.error());
}

}  // namespace headroom::config
