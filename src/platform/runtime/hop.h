// Makes nodes on one machine no nearer to each other than machines on a network.
//
// Holding each frame back would cost a copy and a timer, for a wait that is nearly always over by
// the time that the receiver looks. So the sender stamps the frame, and the receiver spins through
// what is left. The stamp wraps every 8 ms. That, or another machine's clock, can cause a needless
// wait of one hop, but never a longer one.
#pragma once

#include "runtime/clock.h"

namespace headroom::runtime {

class Hop {
public:
    explicit Hop(Duration length_min) : steps_min_((length_min + step - 1ns) / step) {}

    [[nodiscard]] std::uint16_t stamp() const { return steps_min_ == 0 ? 0 : stamp_at(now()); }

    // Returns when the frame counts as received, given a reading of the clock since it was read.
    Instant await(std::uint16_t stamp, Instant seen) {
        if (steps_min_ == 0) return seen;
        const std::int64_t age = static_cast<std::uint16_t>(stamp_at(seen) - stamp);
        const Instant due = seen + (steps_min_ + 1 - age) * step;  // The stamp was rounded down.
        latest_ = std::max(latest_, seen);
        while (latest_ < due) latest_ = now();
        return latest_;
    }

private:
    static constexpr Duration step = 128ns;

    static std::uint16_t stamp_at(Instant time) {
        return static_cast<std::uint16_t>(time.time_since_epoch() / step);
    }

    std::int64_t steps_min_;
    Instant latest_;  // So that a node's time never goes back.
};

}  // namespace headroom::runtime
