// Every loop answers this itself, whatever node it runs.
#pragma once

#include "protocol/node.h"

namespace headroom::runtime {

struct Ping {
    static constexpr MessageType type = 700;
    std::uint64_t number = 0;
};

// Of the file system that holds a node's folder. Zeros if it has none.
struct DiskSpace {
    std::uint64_t free_bytes = 0;
    std::uint64_t size_bytes = 0;

    // packaging/alerts.yml has the same threshold.
    [[nodiscard]] bool is_low() const { return free_bytes < size_bytes / 10; }
};

struct Pong {
    static constexpr MessageType type = 701;
    std::uint64_t number = 0;
    std::int64_t pid = 0;
    Duration uptime{};
    DiskSpace disk;
    std::int64_t certificate_end_s = 0;  // A Unix time, or zero if it shows no certificate.
};

}  // namespace headroom::runtime
