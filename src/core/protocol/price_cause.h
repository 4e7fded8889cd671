// Why a gateway answered `price_move`. Clients are not told.
#pragma once

#include <array>
#include <cstdint>

namespace headroom {

enum class PriceCause : std::uint8_t {
    stopped,        // By the shard.
    unvouched,      // The shard has not looked at any prices that the gateway has had.
    agent_late,     // The dearest part was the guess at a move since the agent's last turn,
    unseen_orders,  // the swing of open orders elsewhere,
    holdings,       // or what these have lost since the shard's look.
    other,          // The order's charge rests on a guess or a doubt, or changed during the check.
};
inline constexpr std::array price_cause_names{"stopped",       "unvouched", "agent_late",
                                              "unseen_orders", "holdings",  "other"};
using PriceCauseCounts = std::array<std::uint64_t, price_cause_names.size()>;

}  // namespace headroom
