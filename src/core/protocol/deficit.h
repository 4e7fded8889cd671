// How a ledger finds out whether an account's open orders are in deficit, and which of them must
// go.
//
// Gateways and the books hold only upper bounds on what open orders need. The exchanges have the
// orders themselves. Each of these messages is safe to lose or repeat.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace headroom {

struct OrdersQuery {
    static constexpr MessageType type = 430;
    std::uint32_t shard = 0;
    std::uint32_t exchange = 0;
    std::uint64_t id = 0;
    AccountId account{};
};

// The same for only the reduce-only orders.
struct ClosingOrdersQuery {
    static constexpr MessageType type = 436;
    OrdersQuery query;
};

struct RestingOrder {
    Token token;
    Price price;
    Duration age{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;  // What is still open.
    Side side = Side::buy;
    std::uint8_t is_stop = 0;
    std::uint8_t is_market = 0;
    std::uint8_t reduce_only = 0;
    std::uint8_t legs_before = 0;  // These two as in a Handling.
    std::uint8_t legs_after = 0;
    std::uint8_t padding[2]{};
};

inline constexpr std::size_t orders_answered_max = 65536;

struct OrdersAnswer {
    static constexpr MessageType type = 431;
    OrdersQuery query;
    // Newest first. Beyond `orders_answered_max`, those with the same terms count as their newest,
    // which has the sum of their quantities. There are at most as many of those again.
    std::vector<RestingOrder> orders;
};

struct CancelForDeficit {
    static constexpr MessageType type = 432;
    std::vector<Token> tokens;
};

}  // namespace headroom
