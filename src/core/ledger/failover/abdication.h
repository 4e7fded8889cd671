// Decides when a leader that is well offers its shard to a standby: to one that is much nearer, or
// back to the shard's own node, so that failures and restarts don't pile shards up on one.
//
// A change of leader costs a moment without grants, and all that the leader had learned of the
// flow. So only a node that leads more than its share offers one back, and only in a quiet market.
#pragma once

#include "ledger/failover/soundings.h"

namespace headroom::ledger {

struct ShardOffer {
    static constexpr MessageType type = 413;
    std::uint32_t shard = 0;
    // An operator hands over from a leader that has no fresh prices either, as at night.
    std::uint32_t needs_no_prices = 0;
};

// A standby answers only if it would take an offer.
struct DistanceQuery {
    static constexpr MessageType type = 183;
    std::uint32_t shard = 0;
    std::uint32_t needs_no_prices = 0;
    Distance leaders;  // At least, when it asked.
};

struct DistanceAnswer {
    static constexpr MessageType type = 184;
    DistanceQuery query;
    Distance at_most;
    std::uint64_t is_busy = 0;  // It leads another shard.
};

class Abdication {
public:
    Abdication(Host& host, const Topology& topology, Soundings& soundings, std::uint32_t node,
               std::uint32_t shard)
        : host_(host), topology_(topology), soundings_(soundings), node_(node), shard_(shard) {}

    // Call it at every tick. `is_crowded` says that a hand-back would be worthwhile now.
    void on_tick(Instant now, bool may_hand_over, bool is_crowded);
    // True if it has offered the shard because its own link is slow.
    bool on_answer(Instant now, NodeId standby, const DistanceAnswer& answer);

private:
    [[nodiscard]] bool is_much_nearer(const Distance& one, const Distance& other) const;

    Host& host_;
    const Topology& topology_;
    Soundings& soundings_;
    const std::uint32_t node_;
    const std::uint32_t shard_;
    Instant asks_until_;
    Instant ask_at_;
    Instant slow_since_;
    Instant found_slow_at_;
    Instant takes_busy_from_;
    Instant hand_back_at_;
    Instant hands_back_until_;
    Duration known_trip_{};  // It has lately looked for a nearer standby with a trip so long.
};

}  // namespace headroom::ledger
