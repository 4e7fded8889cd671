// How an exchange has gateways refuse orders while a ledger can't keep up with their fills.
#pragma once

#include "protocol/node.h"

namespace headroom {

// To each open login, again and again for as long as it holds for any shard.
struct FillsBehind {
    static constexpr MessageType type = 490;
    std::uint32_t shards = 0;  // One bit for each.
};

inline constexpr Duration fills_behind_interval = 10ms;
inline constexpr Duration fills_behind_holds_for = 100ms;

}  // namespace headroom
