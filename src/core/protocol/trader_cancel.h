#pragma once

#include <vector>

#include "protocol/node.h"
#include "protocol/traders.h"

namespace headroom {

// In a DatedCancel. It takes the open orders that these traders sent, or were the last to amend.
struct TraderCancel {
    static constexpr MessageType type = 670;
    std::vector<TraderKey> traders;
};

// From shard 0's leader, again and again. It asks for a DropKind::executed for each of their fills.
struct CountedTraders {
    static constexpr MessageType type = 673;
    std::vector<TraderKey> traders;  // Ascending.
};

// Its answer.
struct CountingTraders {
    static constexpr MessageType type = 466;
    std::vector<TraderKey> traders;
    std::uint32_t exchange = 0;  // Only a standby that passes it on sets this.
};

// From a tool to an exchange node.
struct TraderQuery {
    static constexpr MessageType type = 671;
    TraderKey trader{};
};
// The same for the orders of all of a gateway's incarnations, or else for an account's.
struct KilledQuery {
    static constexpr MessageType type = 676;
    std::uint32_t gateway = 0;
    AccountId account = any_account;
};
struct TraderView {
    static constexpr MessageType type = 672;
    std::uint64_t open_orders = 0;
};

}  // namespace headroom
