// A ledger node's shards as if each had a thread: it takes its turns late, and may stand still
// while its front and the others go on. They die together.
#pragma once

#include <deque>
#include <map>

#include "ledger/crew.h"
#include "world/random.h"

namespace headroom::sim {

class ShardThreads final : public ledger::Crew {
public:
    ShardThreads(Host& host, Duration lag_max)
        : host_(host), random_(host.random()), lag_max_(lag_max) {}

    // It has no turn before then, by its node's clock.
    void pause(std::uint32_t shard, Instant until) { members_.at(shard).paused_until = until; }

    void hire(std::uint32_t shard, Maker make) override;
    void pass(Instant now, std::uint32_t shard, NodeId from, Frame frame) override;
    Instant on_tick(Instant now, const Listener& listener) override;
    [[nodiscard]] bool has_threads() const override { return true; }

private:
    struct Letter {
        NodeId from;
        MessageType type = 0;
        Buffer body;
    };

    struct Member {
        std::unique_ptr<ledger::Crew> alone;
        std::deque<Letter> unread;
        Instant due;
        Instant paused_until;
    };

    Host& host_;
    Random random_;
    const Duration lag_max_;
    std::map<std::uint32_t, Member> members_;
};

}  // namespace headroom::sim
