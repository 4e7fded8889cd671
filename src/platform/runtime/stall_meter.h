// Measures how long news may have waited for a loop's thread, so that an audit can tell a node that
// lacked its core from one that ignored the news.
#pragma once

#include <optional>

#include "protocol/trace.h"
#include "runtime/clock.h"

namespace headroom::runtime {

// One thread calls these in this order, in each turn.
class StallMeter {
public:
    void on_rest(Instant time, Duration timeout) {
        rested_at_ = time;
        timeout_ = std::max(timeout, Duration{});
        woke_at_ = Instant::max();
    }
    void on_work(Instant time) { woke_at_ = std::min(woke_at_, time); }
    [[nodiscard]] std::optional<Trace> end_turn(Instant time);

private:
    Instant ended_at_ = now();
    Instant rested_at_;
    Instant woke_at_;
    Duration timeout_{};
    Duration queued_{};  // For a core, in all, when that was last read.
};

}  // namespace headroom::runtime
