// How far a ledger node is from the gateways and the keepers. See ledger/failover/soundings.h.
#pragma once

#include <array>

#include "protocol/node.h"

namespace headroom {

// Whoever gets one sends it straight back.
struct Sounding {
    static constexpr MessageType type = 180;
    std::uint32_t shard = 0;
    std::uint32_t padding = 0;
    Instant sent;
    Duration attended{};
};

inline bool answer_sounding(Host& host, NodeId from, Frame frame) {
    if (frame.type == Sounding::type) host.send_frame(from, frame);
    return frame.type == Sounding::type;
}

struct Distance {
    static constexpr std::array roles{Role::gateway, Role::keeper};

    struct Leg {
        Duration trip{};          // The median,
        std::uint64_t peers = 0;  // of so many that have answered.
    };
    std::array<Leg, roles.size()> legs;

    [[nodiscard]] Duration longest() const { return std::max(legs[0].trip, legs[1].trip); }
};

// Any ledger node answers it.
struct LinkQuery {
    static constexpr MessageType type = 181;
    std::uint32_t shard = 0;
};

struct LinkView {
    static constexpr MessageType type = 182;
    Duration slow_trip{};            // Zero unless its link is slow.
    std::uint32_t is_own_fault = 0;  // A standby was nearer, and it has been slow ever since.
    std::uint32_t handovers = 0;     // For that reason, since its start.
    Duration since_handover{};
    Duration led_for{};  // The shard that was asked about. Zero unless it leads that.
};

}  // namespace headroom
