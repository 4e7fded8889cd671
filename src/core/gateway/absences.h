// One incarnation's dealings with exchanges that are away (see protocol/absence.h) or retired.
#pragma once

#include "gateway/order_flow.h"
#include "gateway/shard_link.h"
#include "protocol/absence.h"

namespace headroom::gateway {

class Absences {
public:
    Absences(Surroundings& around, Incarnation incarnation, Purses& purses,
             const OpenOrders& orders, Routing& routing, OrderFlow& flow);

    void on_noted(const AbsenceNoted& noted, const std::deque<ShardLink>& links);
    // Call it just after the links have reported.
    void on_tick(Instant now, const std::deque<ShardLink>& links) {
        if (now >= due_) work(now, links);
    }

private:
    struct Told {
        std::uint64_t epoch = 0;  // These two have been noted.
        std::uint64_t number = 0;
        Instant again_at;
    };

    void work(Instant now, const std::deque<ShardLink>& links);
    void leave(std::uint32_t exchanges);
    // False if some have yet to be. They are then due.
    bool are_fills_reported(std::uint32_t shard);
    // One pass serves all of these shards.
    void list_orders(std::span<AbsenceReport> reports) const;
    void answer_for_retired(Instant now);

    Surroundings& around_;
    const Incarnation incarnation_;
    Purses& purses_;
    const OpenOrders& orders_;
    Routing& routing_;
    OrderFlow& flow_;
    std::uint32_t left_ = 0;  // These two have one bit for each exchange.
    std::uint32_t emptied_ = 0;
    std::uint64_t number_ = 0;
    std::vector<Told> told_;  // By shard.
    Instant due_;
    Instant list_due_;
};

}  // namespace headroom::gateway
