#include "config/serving.h"

#include <sodium.h>

#include <set>

#include "config/files.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "config/x509.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::config {
namespace {

using runtime::Secret;
using runtime::TlsContext;

constexpr std::size_t pem_bytes_max = 1 << 20;
constexpr std::int64_t day_s = 86'400;
// A client's clock may be behind, and Apple's systems refuse a life of over 825 days.
constexpr std::int64_t backdated_s = 30 * day_s;
constexpr std::int64_t life_s = 820 * day_s;

bool is_on_loopback(const runtime::Address& address) {
    return runtime::Address{runtime::numeric_host(address)}.is_loopback();
}

// Public. It tells one cluster's authority from another's.
std::string authority_id(const Secret& secret) {
    return hex_of(Bytes(derive_key(secret, "authority's name")).first(8));
}

KeyHolder authority_of(const Secret& secret) {
    return p256_holder("Headroom cluster " + authority_id(secret),
                       derive_key(secret, "authority for clients"));
}

// Browsers refuse two certificates with one issuer and serial number.
std::uint64_t random_serial() {
    std::uint64_t serial = 0;
    randombytes_buf(&serial, sizeof serial);
    return serial >> 1 | 1;
}

// A constraint binds only the kinds of name that it lists, so each kind has one that no site has.
std::string name_constraints(const ClusterFile& file) {
    std::vector<runtime::Address> hosts;
    for (const std::string& name : file.process_names()) hosts.push_back({file.host_of(name)});
    runtime::look_up_together(hosts);
    std::set<std::string> names{"DNS:invalid", "IP:0.0.0.0"};
    for (const runtime::Address& each : hosts) {
        names.insert({alternative_name(each.host), alternative_name(runtime::numeric_host(each))});
    }
    std::string text = "critical";
    for (const std::string& name : names) {
        text += ",permitted;" + name + (name.starts_with("IP:") ? "/255.255.255.255" : "");
    }
    return text;
}

// It never expires: it is withdrawn by changing the secret.
std::string certify_authority(const Secret& secret, const std::string& names) {
    const KeyHolder authority = authority_of(secret);
    return issue_certificate(authority, authority,
                             {.serial = random_serial(),
                              .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                             {NID_key_usage, "critical,keyCertSign"},
                                             {NID_ext_key_usage, "serverAuth"},
                                             {NID_name_constraints, names},
                                             {NID_subject_key_identifier, authority_id(secret)}}});
}

Result<TlsContext> firms_own(const Path& chain_path, const Path& key_path,
                             std::span<const runtime::TlsKey> keys) {
    const auto chain = read_file(chain_path, pem_bytes_max);
    if (!chain) return tl::unexpected(chain.error());
    const auto key = read_private_file(key_path, pem_bytes_max);
    if (!key) return tl::unexpected(key.error());
    auto context = TlsContext::server({*chain, *key}, keys);
    if (context) return context;
    return failure("{} and {}: {}", chain_path.string(), key_path.string(), context.error());
}

Result<TlsContext> server_context(const ClusterFile& file, const runtime::Address& address,
                                  std::span<const runtime::TlsKey> keys) {
    const Path chain = file.secrets_folder() / "server.crt";
    const Path key = file.secrets_folder() / "server.key";
    if (is_present(chain).value_or(true) || is_present(key).value_or(true)) {
        return firms_own(chain, key, keys);
    }
    const auto kept = own_key_file(file);
    if (!kept) return tl::unexpected(kept.error());
    if (*kept) return TlsContext::server((*kept)->server, keys);
    return prepare_authority(file)
        .and_then([&] { return read_secret(file.secret_path()); })
        .and_then([&](const Secret& secret) {
            return TlsContext::server(issue_for(secret, address), keys);
        });
}

}  // namespace

runtime::TlsCertificate issue_for(const Secret& secret, const runtime::Address& address) {
    const KeyHolder server = p256_holder("Headroom", derive_key(secret, "server " + address.host));
    const std::int64_t from_s = runtime::wall_ns() / 1'000'000'000 - backdated_s;
    // With no DNS name, GnuTLS would hold the common name against the authority's constraints.
    std::string names = alternative_name(address.host) + ",DNS:headroom.invalid";
    if (const std::string number = runtime::numeric_host(address); number != address.host) {
        names += "," + alternative_name(number);
    }
    const CertificateTerms terms{
        .serial = random_serial(),
        .from_s = from_s,
        .until_s = from_s + life_s,
        .extensions = {{NID_ext_key_usage, "serverAuth"},
                       {NID_subject_alt_name, names},
                       {NID_authority_key_identifier, "DER:300a8008" + authority_id(secret)}}};
    return {issue_certificate(server, authority_of(secret), terms), private_key_of(server)};
}

Path authority_path(const ClusterFile& file) { return file.secrets_folder() / "authority.crt"; }

Result<> prepare_authority(const ClusterFile& file) {
    if (file.is_on_one_machine() || is_present(file.secret_path()) == false) return {};
    const auto secrets = read_secret_file(file.secret_path());
    if (!secrets) return tl::unexpected(secrets.error());
    const Path path = authority_path(file);
    const std::string names = name_constraints(file);
    const std::string old = read_file(path, pem_bytes_max).value_or("");
    const bool has_former = old.rfind("-----BEGIN") != old.find("-----BEGIN");
    if (is_signed_by(old, authority_of(secrets->secret)) &&
        has_extension(old, NID_name_constraints, names) &&
        has_former == secrets->former.has_value()) {
        return {};
    }
    std::string pem = certify_authority(secrets->secret, names);
    if (pem.empty()) return failure("OpenSSL could not make {}", path.string());
    if (secrets->former) pem += certify_authority(*secrets->former, names);
    return replace_file(path, pem, Readers::everyone);
}

Result<std::optional<TlsContext>> serving_tls(const ClusterFile& file,
                                              const runtime::Address& address,
                                              std::span<const runtime::TlsKey> keys) {
    if (is_on_loopback(address)) return std::nullopt;
    return server_context(file, address, keys).map([](TlsContext context) {
        return std::optional(std::move(context));
    });
}

std::string console_url(const ClusterFile& file) {
    const runtime::Address address = file.console_address();
    return fmt::format("{}://{}/", is_on_loopback(address) ? "http" : "https", address.text());
}

}  // namespace headroom::config
