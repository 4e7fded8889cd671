// Carries a drop copy and cancels through a standby, for a leader that can't reach an exchange.
//
// Handing over the lead would do too, but a leader can't tell its own broken link from a dead
// exchange, and the lead would then go round for as long as the exchange is down. A detour costs
// nothing when it doesn't help. The exchange needs no part in it: it sends to whoever confirms.
#pragma once

#include <map>
#include <optional>

#include "protocol/exchange.h"
#include "protocol/settings.h"

namespace headroom::ledger {

struct ExchangeRoute {
    std::optional<std::uint32_t> standby;  // The ledger node of its detour.
    Instant clock = Instant::max();        // Once it has been heard, its clock shows at least this.
};

struct DetouredRequest {
    static constexpr MessageType type = 435;
    std::uint32_t exchange = 0;
    MessageType request_type = 0;
    Buffer request;
};

struct DetouredConfirm {
    static constexpr MessageType type = 410;
    std::uint32_t exchange = 0;
    DropConfirm confirm;
};

struct DetourTaken {
    static constexpr MessageType type = 412;
    std::uint32_t shard = 0;
};

struct DetouredBatch {
    static constexpr MessageType type = 411;
    std::uint32_t shard = 0;
    std::uint32_t exchange = 0;
    DropBatch batch;
};

// The standby's part. It keeps nothing but the way back.
class Detour {
public:
    Detour(Host& host, const Topology& topology) : host_(host), exchanges_(topology.exchanges) {}

    // For frames that no leader on this node has taken.
    void on_message(NodeId from, Frame frame);

private:
    Host& host_;
    std::uint32_t exchanges_;
    std::map<std::uint32_t, NodeId> leaders_;  // By shard.
};

}  // namespace headroom::ledger
