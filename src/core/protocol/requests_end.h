// Lets an adapter that has taken over tell which requests its predecessor may have had.
#pragma once

#include "protocol/node.h"

namespace headroom {

// The gateway sends all of the login's unconfirmed requests again, and answers.
struct RequestsQuery {
    static constexpr MessageType type = 491;
    Incarnation login{};
    std::uint64_t id = 0;
};
struct RequestsEnd {
    static constexpr MessageType type = 492;
    RequestsQuery query;
    std::uint64_t end = 0;  // No request from this place on had been made when the query came.
};

// In place of the connection of an order that an earlier release sent ahead, and that only its
// venue remembered. No client has it.
inline constexpr std::uint32_t unknown_connection = UINT32_MAX;

}  // namespace headroom
