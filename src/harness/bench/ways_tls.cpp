#include "bench/ways_tls.h"

#include <sodium.h>

#include "base/or_throw.h"
#include "config/files.h"
#include "config/x509.h"

namespace headroom::bench {

using runtime::TlsContext;

void WaysTls::issue() const {
    runtime::Secret seed{};
    randombytes_buf(seed.data(), seed.size());
    const config::KeyHolder holder = config::p256_holder("Headroom bench", seed);
    const std::string chain = config::issue_certificate(
        holder, holder, {.extensions = {{NID_subject_alt_name, "IP:127.0.0.1"}}});
    or_throw(
        config::replace_file(key_file(), config::private_key_of(holder), config::Readers::owner));
    or_throw(config::replace_file(chain_file(), chain, config::Readers::owner));
}

std::optional<runtime::TlsCertificate> WaysTls::certificate() const {
    if (!std::filesystem::exists(chain_file())) return std::nullopt;
    return runtime::TlsCertificate{or_throw(config::read_file(chain_file())),
                                   or_throw(config::read_file(key_file()))};
}

std::optional<TlsContext> WaysTls::server() const {
    const auto own = certificate();
    return own ? std::optional(or_throw(TlsContext::server(*own))) : std::nullopt;
}

std::optional<TlsContext> WaysTls::client() const {
    const auto trusted = certificate();
    return trusted ? std::optional(or_throw(TlsContext::client(trusted->chain))) : std::nullopt;
}

std::string WaysTls::venue_file_keys() const {
    return certificate() ? fmt::format("tls = true\nauthority_file = {:?}\n", chain_file().string())
                         : "";
}

}  // namespace headroom::bench
