// What a node was started with. Every loop answers this itself, as it does a Ping.
#pragma once

#include "runtime/node_key.h"
#include "runtime/versions.h"

namespace headroom::runtime {

// The `headroom` program names itself before it starts any thread. A library leaves it empty.
inline std::string_view own_release;

struct SetupQuery {
    static constexpr MessageType type = 703;
    std::uint64_t unused = 0;
};

struct SetupView {
    static constexpr MessageType type = 704;
    std::string release;
    Versions versions;
    std::vector<std::pair<std::string, std::string>> terms;
    KeyCertificate key;
    std::vector<Revocation> revoked;  // Those that it has saved.
    std::uint32_t keepers = 0;        // In the cluster file that it started with.
};

}  // namespace headroom::runtime
