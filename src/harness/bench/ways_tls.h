// A cluster on loopback encrypts nothing, so a run that asks for TLS brings its own certificate.
// It lies on the stage. Calls throw if it can't be made or read.
#pragma once

#include "bench/stage.h"
#include "runtime/tls.h"

namespace headroom::bench {

class WaysTls {
public:
    explicit WaysTls(const Stage& stage) : folder_(stage.folder()) {}

    void issue() const;
    // Each is empty unless one has been issued.
    [[nodiscard]] std::optional<runtime::TlsCertificate> certificate() const;
    [[nodiscard]] std::optional<runtime::TlsContext> server() const;
    [[nodiscard]] std::optional<runtime::TlsContext> client() const;
    [[nodiscard]] std::string venue_file_keys() const;

private:
    [[nodiscard]] Path chain_file() const { return folder_ / "server.crt"; }
    [[nodiscard]] Path key_file() const { return folder_ / "server.key"; }

    Path folder_;
};

}  // namespace headroom::bench
