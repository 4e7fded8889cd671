// How long one link's small writes are held back, so that they share a packet.
//
// Every ledger, keeper and exchange talks to every gateway. On a network where packets are dear,
// writing to each in every turn fills its queues, and then all messages are late. So a link is
// written at most once in the time that its packets now spend in queues. A queue then thins out the
// packets that cause it, while a link that is only long is hardly held at all.
// journal/paced-links.md has the measurements.
#pragma once

#include <algorithm>

#include "protocol/node.h"
#include "runtime/socket.h"

namespace headroom::runtime {

class Pace {
public:
    // On a faster link nothing is ever held.
    static constexpr Duration slow_trip_min = 250us;
    // More than this fills a packet of any size.
    static constexpr std::size_t held_bytes_max = 48 << 10;

    // TCP's round trip also counts the wait for the peer's next write, which carries the
    // acknowledgement. That is half of its gap, so two ends that multiplied the time in queues by
    // two or more would drive each other to the longest gap.
    struct Patience {
        double times_queued = 1;
        int trips_max = 4;
        Duration gap_max = 5ms;  // A word on prices has `blind_max` for several hops.
    };
    // The few links within the centre make few packets, and all gateways wait for them. A gateway's
    // saves make most of a keeper's packets, and every shard's appends queue behind those.
    static constexpr Patience patience_between(Role one, Role other,
                                               bool answers_await_saves = false) {
        if (one != Role::gateway && other != Role::gateway) return {.gap_max = 1500us};
        const bool carries_saves = one == Role::keeper || other == Role::keeper;
        return carries_saves && !answers_await_saves ? Patience{1.5, 10, 12ms} : Patience{};
    }

    explicit Pace(Patience patience) : patience_(patience) {}

    [[nodiscard]] bool holds(Instant now, std::size_t bytes) const {
        return now < write_at_ && bytes < held_bytes_max;
    }
    [[nodiscard]] Instant write_at() const { return write_at_; }
    [[nodiscard]] bool is_gathering() const { return gap_ > Duration{}; }
    // The next write need not wait.
    void waive() { write_at_ = {}; }

    // `measure` gives the link's RoundTrips, and is called only now and then.
    void on_write(Instant now, const auto& measure) {
        if (now >= measure_at_) {
            measure_at_ = now + measure_interval;
            gap_ = gap_for(measure());
        }
        write_at_ = now + gap_ - (now + gap_).time_since_epoch() % grid;
    }

private:
    static constexpr Duration measure_interval = 20ms;
    // Links come due together, so that a node with many wakes seldom for them.
    static constexpr Duration grid = 500us;

    [[nodiscard]] Duration gap_for(RoundTrips trips) const {
        if (trips.least < slow_trip_min) return {};
        const auto queued = (trips.usual - trips.least) * patience_.times_queued;
        return std::min({std::chrono::round<Duration>(queued), patience_.trips_max * trips.least,
                         patience_.gap_max});
    }

    Patience patience_;
    Duration gap_{};
    Instant measure_at_;
    Instant write_at_;
};

}  // namespace headroom::runtime
