// Every loop answers this itself, whatever node it runs.
#pragma once

#include "protocol/node.h"

namespace headroom::runtime {

struct Ping {
    static constexpr MessageType type = 700;
    std::uint64_t number = 0;
};

struct Pong {
    static constexpr MessageType type = 701;
    std::uint64_t number = 0;
    std::int64_t pid = 0;
    Duration uptime{};
};

}  // namespace headroom::runtime
