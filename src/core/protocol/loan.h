// Between a gateway's check and a shard's lender, by Courier.
//
// A loan lets the check run its budget into debt. The leader hears of it from the lender, and a
// moment later pays that debt with an ordinary grant, whether or not the reply ever arrived. So a
// lost or repeated message only puts budget on a gateway that has no use for it.
#pragma once

#include "protocol/node.h"

namespace headroom {

struct LoanAsk {
    static constexpr MessageType type = 105;
    std::uint32_t shard = 0;
    AccountId account{};
    Incarnation incarnation{};
    std::uint64_t epoch = 0;   // Of the leader that the gateway has its session with.
    std::uint64_t number = 0;  // Ascending. One that has been overtaken is dropped.
    Money need;                // Less would serve no order. Zero if none is waiting.
    Money want;                // Zero in a ping.
};

struct LoanReply {
    static constexpr MessageType type = 106;
    std::uint32_t shard = 0;
    AccountId account{};
    Incarnation incarnation{};
    std::uint64_t number = 0;
    Money amount;  // Zero, or at least the need.
    Money left;    // What the lender still has for the account.
};

// In a BudgetUpdate: so much of its grants pays for loans.
struct Repayment {
    AccountId account{};
    std::uint32_t padding = 0;
    Money amount;
};

}  // namespace headroom
