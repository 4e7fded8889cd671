// Between a ledger node's front and its shards.
//
//                   +-- front: connections, prices, detours --+
//   everyone <----> |                                         |
//                   +----+--------------+--------------+------+
//                        |              |              |     See crew.h.
//                      shard          shard          shard
//
// To all others they are one node, so its shards share each connection and its packets. The front
// decides nothing about an account, and to a shard it is only one more stretch of the network.
#pragma once

#include "ledger/node.h"
#include "protocol/sounding.h"

namespace headroom::ledger {

// Waking costs a standby more than its work does, so one at rest has a turn only this often.
inline constexpr Duration resting_tick = 4ms;

// A message that is not part of a standby's routine keeps it awake for a while.
class Wakefulness {
public:
    void on_message(Instant now, NodeId from) {
        if (from.role != Role::keeper && from.role != Role::risk) until_ = now + 100ms;
    }
    [[nodiscard]] bool may_rest(Instant now) const { return now >= until_; }

private:
    Instant until_;
};

// From a shard, whenever it has changed.
struct Bearing {
    static constexpr MessageType type = 190;
    std::uint32_t leads = 0;
    std::uint32_t stands_by = 1;
    std::uint32_t handovers = 0;  // The last four are as in LinkView.
    std::uint32_t is_own_fault = 0;
    Duration slow_trip{};
    Instant handed_over_at;
    Instant elected_at;

    friend bool operator==(const Bearing&, const Bearing&) = default;
};

// From the front, whenever it has changed.
struct ShardsLed {
    static constexpr MessageType type = 191;
    std::uint32_t count = 0;
};

// Node::on_hangup(), for another ledger node.
struct PeerHungUp {
    static constexpr MessageType type = 189;
    NodeId peer;
};

// A keeper's answer names only the client that asked, which is a random number. So some bits of
// each number that a shard draws say which shard it is. No other use of them looks at those.
inline constexpr int drawer_shift = 24;
inline constexpr std::uint64_t drawer_mask = std::uint64_t{shards_max - 1} << drawer_shift;
static_assert(std::has_single_bit(shards_max));

// What a node's shards share. Only the disk and the lender change, and they are made for threads.
struct Grounds {
    journal::Disk& disk;
    const Settings& settings;
    const Reference founding;
    const Policies policies;
    const journal::ReplicaSizes sizes;
    const std::uint32_t node;
    Lender* const lender;
    const bool has_threads;
};

std::unique_ptr<Node> make_shard(Host& host, const Grounds& grounds, std::uint32_t shard);

}  // namespace headroom::ledger
