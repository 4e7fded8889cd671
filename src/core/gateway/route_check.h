// Whether an order can go to its exchange just now.
#pragma once

#include "gateway/board.h"

namespace headroom::gateway {

// The check doesn't know where an amend's order is, unless it says. So it stops only an amend that
// none of its instrument's venues could take, and the agent rejects any other that must not leave.
inline Reason check_route(const Board& board, const ShardLine& shard, const Order& order) {
    constexpr auto relaxed = std::memory_order_relaxed;
    const std::uint32_t own = board.exchange_of(order.instrument);
    const bool may_choose = board.routes_orders();
    std::uint32_t ways = exchanges_for(own, may_choose ? shard.venues.load() : 0);
    if (order.venue != usual_venue) {
        const std::uint32_t chosen = exchange_at(order.venue);
        if (chosen >= exchanges_max || (ways >> chosen & 1) == 0) return Reason::invalid_order;
        ways = 1U << chosen;
    } else if (order.replaces.token.serial == 0) {
        ways = 1U << own;
    }
    ways &= ~shard.exchanges_killed.load();
    if (ways == 0) return Reason::kill_switch;
    const std::uint32_t reached = ways & ~(board.unreachable.load() | shard.exchanges_left.load());
    if (reached == 0) {
        return (ways & board.backlogged.load(relaxed)) != 0 ? Reason::too_many_orders
                                                            : board.when_unreachable;
    }
    return (reached & ~shard.fills_behind.load(relaxed)) == 0 ? Reason::too_many_orders
                                                              : Reason::none;
}

}  // namespace headroom::gateway
