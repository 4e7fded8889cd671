// The standalone gateway: a headroom::Gateway behind the binary protocol and FIX.
#pragma once

#include "config/cluster_file.h"
#include "runtime/tls.h"
#include "standalone/witness.h"

namespace headroom::standalone {

// What a bench adds.
struct Trial {
    Witness* witness = nullptr;
    std::optional<runtime::TlsCertificate> certificate;  // With one, clients on loopback need TLS.
};

// Serves clients on the calling thread until SIGTERM or SIGINT. Call it before starting any thread.
Result<> run_gateway(const config::ClusterFile& file, std::uint32_t index, const Trial& trial = {});

}  // namespace headroom::standalone
