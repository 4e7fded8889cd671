#include "cluster/key_changes.h"

#include <fmt/format.h>
#include <sodium.h>

#include <thread>

#include "cluster/probes.h"
#include "cluster/setups.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "config/serving.h"
#include "directory/certificates.h"
#include "directory/etcd.h"
#include "rights/rights.h"
#include "runtime/clock.h"
#include "runtime/keyring.h"

namespace headroom::cluster {
namespace {

constexpr Duration saving_patience = 5s;

// A client tells each node that it calls of all that is in this machine's folder.
Result<Spread> spread(const config::ClusterFile& file,
                      const std::vector<runtime::Revocation>& revocations) {
    for (const runtime::Revocation& each : revocations) {
        if (auto saved = runtime::save_revocation(config::revoked_folder(file), each); !saved)
            return tl::unexpected(saved.error());
    }
    auto client = connect(file);
    if (!client) return tl::unexpected(client.error());
    Spread spread{.unheard = all_nodes(file)};
    std::erase(spread.unheard, revocations.front().holder);
    const Instant deadline = runtime::now() + saving_patience;
    for (auto asked = spread.unheard; !asked.empty() && runtime::now() < deadline;) {
        for (const auto& answer : ask_setups(*client, std::exchange(asked, {}))) {
            const bool has_all = std::ranges::all_of(revocations, [&](const auto& each) {
                return std::ranges::count(answer.second.revoked, each) != 0;
            });
            (has_all ? spread.saved_by : asked).push_back(answer.first);
            if (has_all) std::erase(spread.unheard, answer.first);
        }
        std::this_thread::sleep_for(20ms);
    }
    // A firm need not run a second feed of its own.
    if (file.feeds == 0) std::erase(spread.unheard, NodeId{Role::feed, 1});
    return spread;
}

// Another machine with the secret may have made some.
Result<std::vector<runtime::Revocation>> known_revocations(const config::ClusterFile& file) {
    auto known = runtime::read_revocations(config::revoked_folder(file));
    auto client = connect(file);
    if (!known || !client) return known;
    Setups setups = ask_setups(*client, file.nodes(Role::keeper));
    if (setups.empty()) setups = ask_setups(*client, all_nodes(file));
    for (const auto& [node, setup] : setups) {
        for (const runtime::Revocation& each : setup.revoked) {
            if (std::ranges::count(*known, each) == 0) known->push_back(each);
        }
    }
    return known;
}

std::uint64_t present_generation(const runtime::Secret& secret, NodeId holder,
                                 const std::vector<runtime::Revocation>& revocations) {
    const runtime::PublicKey authority = runtime::authority_of(secret);
    std::uint64_t generation = 0;
    for (const runtime::Revocation& each : revocations) {
        if (each.authority == authority && each.holder == holder && each.is_genuine())
            generation = std::max(generation, each.generation + 1);
    }
    return generation;
}

Result<config::SecretFile> read_secrets(const config::ClusterFile& file) {
    if (sodium_init() < 0) return failure("libsodium failed to start");
    if (config::is_present(file.secret_path()) == false)
        return failure("this needs the cluster's secret, and {} is missing",
                       file.secret_path().string());
    // Nodes could not read what another user, even root, writes there.
    return config::create_private_folder(file.data_folder)
        .and_then([&] { return config::create_private_folder(file.secrets_folder()); })
        .and_then([&] { return config::read_secret_file(file.secret_path()); });
}

// A member trusts one secret's logins at a time. One that has just started needs a moment.
bool takes_login(const directory::TlsFiles& login, const runtime::Address& member,
                 Instant deadline) {
    while (!directory::Etcd::open(login, {member})->members()) {
        if (runtime::now() >= deadline) return false;
        std::this_thread::sleep_for(100ms);
    }
    return true;
}

Result<> check_all_have_changed(const config::ClusterFile& file, const runtime::Revocation& of_all,
                                const std::vector<std::string>& off) {
    auto client = connect(file);
    if (!client) return tl::unexpected(client.error());
    const auto login = directory::prepare_tls(file);
    if (!login) return tl::unexpected(login.error());
    std::vector<std::string> behind, silent;
    const Setups setups = ask_setups(*client, all_nodes(file));
    for (const auto& [node, setup] : setups) {
        if (of_all.covers(setup.key)) behind.push_back(node_name(node));
    }
    for (const NodeId node : all_nodes(file)) {
        if (!setups.contains(node) && (node != spare_feed || expects_spare_feed(file)))
            silent.push_back(node_name(node));
    }
    const Instant deadline = runtime::now() + (behind.empty() ? saving_patience : 0s);
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        if (!takes_login(*login, file.etcd_client_address(member), deadline))
            silent.push_back(config::etcd_name(member));
    }
    if (!behind.empty()) {
        return failure("these still run with the former secret, and would be shut out: {}",
                       fmt::join(behind, ", "));
    }
    std::erase_if(silent, [&](const std::string& name) { return is_chosen(off, name); });
    if (silent.empty()) return {};
    return failure(
        "these do not answer to the new secret, and may still run with the former one: {}; "
        "restart them, or name those that are stopped with --off",
        fmt::join(silent, ", "));
}

}  // namespace

Result<std::vector<NodeId>> holders_on(const config::ClusterFile& file, const std::string& host) {
    std::vector<NodeId> holders = all_nodes(file);
    std::erase_if(holders, [&](NodeId node) { return file.host_of(node_name(node)) != host; });
    const auto is_gateway = [](NodeId node) { return node.role == Role::gateway; };
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        if (file.host_of(config::etcd_name(member)) == host &&
            std::ranges::all_of(holders, is_gateway))
            holders.push_back(rights::viewer);
    }
    if (!holders.empty()) return holders;
    return failure("{} has no node on \"{}\"", file.path.string(), host);
}

Result<> issue_keys(const config::ClusterFile& file, const std::vector<NodeId>& holders,
                    const config::Path& folder) {
    if (holders.empty()) return {};
    const auto secrets = read_secrets(file);
    if (!secrets) return tl::unexpected(secrets.error());
    const auto revocations = known_revocations(file);
    if (!revocations) return tl::unexpected(revocations.error());
    const auto cluster = config::cluster_id(file);
    if (!cluster) return tl::unexpected(cluster.error());
    if (auto created = config::create_folder(folder); !created) return created;
    for (const NodeId holder : holders) {
        const std::uint64_t generation = present_generation(secrets->secret, holder, *revocations);
        config::KeyFile contents{
            *cluster, runtime::issue_key(secrets->secret, holder, generation, secrets->former)};
        contents.revoked = *revocations;
        directory::add_tls(file, secrets->secret, contents);
        if (holder.role == Role::gateway || holder.role == Role::console)
            contents.server = config::issue_for(secrets->secret, file.address(holder));
        if (auto written = config::write_key_file(folder, contents); !written) return written;
    }
    return {};
}

Result<Spread> revoke(const config::ClusterFile& file, NodeId holder) {
    const auto secrets = read_secrets(file);
    if (!secrets) return tl::unexpected(secrets.error());
    return known_revocations(file).and_then([&](const std::vector<runtime::Revocation>& known) {
        std::vector<runtime::Revocation> made;
        for (const auto& secret : {std::optional(secrets->secret), secrets->former}) {
            if (!secret) continue;
            made.push_back(
                runtime::revoke_key(*secret, holder, present_generation(*secret, holder, known)));
        }
        return spread(file, made);
    });
}

Result<> begin_secret_change(const config::ClusterFile& file) {
    const auto present = read_secrets(file);
    if (!present) return tl::unexpected(present.error());
    if (present->former) {
        return failure(
            "the last change is not finished: restart every node, and give `headroom secret "
            "finish`");
    }
    return config::cluster_id(file)
        .and_then([&](config::ClusterId cluster) {
            config::SecretFile next{.cluster = cluster, .former = present->secret};
            randombytes_buf(next.secret.data(), next.secret.size());
            return config::write_secret_file(file.secret_path(), next);
        })
        .and_then([&] { return config::prepare_authority(file); })
        .and_then([&] { return config::holders_here(file); })
        .and_then([&](const auto& holders) {
            return issue_keys(file, holders, config::keys_folder(file));
        });
}

Result<Spread> finish_secret_change(const config::ClusterFile& file,
                                    const std::vector<std::string>& off) {
    auto secrets = read_secrets(file);
    if (!secrets) return tl::unexpected(secrets.error());
    const std::optional<runtime::Secret> former = std::exchange(secrets->former, std::nullopt);
    if (!former) return failure("no change of secret is under way");
    const auto of_all = runtime::revoke_key(*former, runtime::Revocation::everyone, UINT64_MAX);
    if (auto changed = check_all_have_changed(file, of_all, off); !changed)
        return tl::unexpected(changed.error());
    return spread(file, {of_all}).and_then([&](Spread told) {
        return config::write_secret_file(file.secret_path(), *secrets)
            .and_then([&] { return config::prepare_authority(file); })
            .map([&] { return std::move(told); });
    });
}

}  // namespace headroom::cluster
