#include "directory/certificates.h"

#include <sodium.h>

#include "config/files.h"
#include "config/secrets.h"
#include "config/x509.h"

namespace headroom::directory {
namespace {

std::string member_hosts(const config::ClusterFile& file) {
    std::string names = "DNS:localhost";
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        names += "," + config::alternative_name(file.etcd_client_address(member).host);
    }
    return names;
}

std::string self_signed(const config::KeyHolder& authority) {
    return issue_certificate(authority, authority,
                             {.extensions = {{NID_basic_constraints, "critical,CA:TRUE"},
                                             {NID_key_usage, "critical,keyCertSign"}}});
}

// It follows from the members' key, so their key files need nothing more.
config::KeyHolder gateways_authority(const std::string& members_key) {
    runtime::Secret seed{};
    crypto_generichash(seed.data(), seed.size(),
                       reinterpret_cast<const unsigned char*>(members_key.data()),
                       members_key.size(), nullptr, 0);
    return config::ed25519_holder("headroom gateways", seed);
}

Result<> keep_current(const config::Path& path, const std::string& pem) {
    if (pem.empty()) return failure("OpenSSL could not make {}", path.string());
    if (config::read_file(path) == pem) return {};
    return config::replace_file(path, pem, config::Readers::owner);
}

}  // namespace

// The files come out the same every time. They never expire: change the secret to withdraw them.
void add_tls(const config::ClusterFile& file, const runtime::Secret& secret,
             config::KeyFile& keys) {
    const config::KeyHolder authority =
        config::ed25519_holder("headroom authority", config::derive_key(secret, "etcd authority"));
    const config::KeyHolder member =
        config::ed25519_holder("headroom", config::derive_key(secret, "etcd member"));
    const config::CertificateTerms member_terms{
        .serial = 2,
        .extensions = {{NID_ext_key_usage, "serverAuth,clientAuth"},
                       {NID_subject_alt_name, member_hosts(file)}}};
    keys.etcd_authority = self_signed(authority);
    keys.etcd = {issue_certificate(member, authority, member_terms), private_key_of(member)};
    const NodeId holder = keys.key.certificate.holder;
    if (holder.role != Role::gateway) return;
    const std::string name = node_name(holder);
    const config::KeyHolder gateway =
        config::ed25519_holder(name, config::derive_key(secret, "etcd " + name));
    keys.etcd = {issue_certificate(gateway, gateways_authority(keys.etcd.key),
                                   {.serial = 2 + holder.index,
                                    .extensions = {{NID_ext_key_usage, "clientAuth"}}}),
                 private_key_of(gateway)};
}

Result<TlsFiles> prepare_tls(const config::ClusterFile& file) {
    const auto kept = config::own_key_file(file);
    if (!kept) return tl::unexpected(kept.error());
    config::KeyFile keys = kept->value_or(config::KeyFile{});
    if (!*kept) {
        const auto secret = config::read_secret(file.secret_path());
        if (!secret) return tl::unexpected(secret.error());
        keys.key.certificate.holder = runtime::an_operator;
        add_tls(file, *secret, keys);
    }
    const config::Path folder = file.secrets_folder();
    const bool is_gateways =
        config::has_extension(keys.etcd.chain, NID_ext_key_usage, "clientAuth");
    const std::string name =
        is_gateways ? fmt::format("etcd-gateway-{}", keys.key.certificate.holder.index) : "etcd";
    const TlsFiles files{folder / "etcd-ca.crt", folder / (name + ".crt"), folder / (name + ".key"),
                         is_gateways};
    const std::map<config::Path, std::string> contents{{files.authority, keys.etcd_authority},
                                                       {files.certificate, keys.etcd.chain},
                                                       {files.key, keys.etcd.key}};
    for (const auto& [path, pem] : contents) {
        if (auto saved = keep_current(path, pem); !saved) return tl::unexpected(saved.error());
    }
    return files;
}

Result<TlsFiles> prepare_members_tls(config::ClusterFile file) {
    const auto best = config::own_key_file(file).value_or(std::nullopt);
    if (!best || best->key.certificate.holder.role != Role::gateway) return prepare_tls(file);
    for (const NodeId holder : config::holders_here(file).value_or(std::vector<NodeId>{})) {
        const auto other = config::read_key_file(config::keys_folder(file), holder);
        if (holder.role != Role::gateway && other && other->etcd_authority == best->etcd_authority)
            file.acts_as = holder;
    }
    return prepare_tls(file);
}

Result<config::Path> prepare_gateways_authority(const TlsFiles& members) {
    config::Path path = members.authority.parent_path() / "etcd-gateways-ca.crt";
    return config::read_file(members.key)
        .and_then([&](const std::string& key) {
            return keep_current(path, self_signed(gateways_authority(key)));
        })
        .map([&] { return std::move(path); });
}

}  // namespace headroom::directory
