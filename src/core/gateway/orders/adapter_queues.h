// Tells which adapters have so many orders queued that a new one would reach its venue late.
//
// A confirmation waits for a save, which an order does not, so its age would blame an adapter for
// slow keepers. A ping travels behind the orders, and is answered as soon as it is read. So while
// many requests are unconfirmed, one is always on its way.
#pragma once

#include <vector>

#include "protocol/exchange.h"

namespace headroom::gateway {

class AdapterQueues {
public:
    // A few orders are let wait through a hiccup, as refusing them would shorten no queue.
    static constexpr std::size_t long_queue = 512;

    explicit AdapterQueues(const Settings& settings)
        : wait_max_(order_age_max(settings) / 10), queues_(settings.topology.exchanges) {}

    void on_pong(Instant now, std::uint32_t exchange, const ExchangePong& pong) {
        if (exchange >= queues_.size() || pong.sees_own_connections == 0 || pong.ping.sent > now)
            return;
        Queue& queue = queues_[exchange];
        const Duration trip = now - pong.ping.sent;
        // It creeps up, as a standby may be further away.
        const Duration crept = (now - std::exchange(queue.heard_at, now)) / 1000;
        queue.distance = std::min(trip, queue.distance.value_or(trip) + crept);
        queue.was_late = trip - *queue.distance > wait_max_;
        if (queue.pinged_at <= pong.ping.sent) queue.pinged_at = Instant::max();
    }

    // True if the exchange is to be sent a ping now.
    bool on_tick(Instant now, std::uint32_t exchange, std::size_t unconfirmed) {
        Queue& queue = queues_[exchange];
        if (!queue.distance) return false;
        const bool is_long = unconfirmed >= long_queue;
        const bool is_out = queue.pinged_at != Instant::max();
        const bool is_late =
            queue.was_late || (is_out && now - queue.pinged_at - *queue.distance > wait_max_);
        late_ = (late_ & ~(1U << exchange)) | std::uint32_t{is_long && is_late} << exchange;
        if (!is_long || is_out || now < queue.heard_at + wait_max_ / 10) return false;
        queue.pinged_at = now;
        return true;
    }

    [[nodiscard]] std::uint32_t late() const { return late_; }  // A bit for each.

private:
    struct Queue {
        std::optional<Duration> distance;  // Its best round trip, once it is known for an adapter.
        Instant heard_at;
        Instant pinged_at = Instant::max();  // If that has had no answer.
        bool was_late = false;
    };

    Duration wait_max_;
    std::vector<Queue> queues_;
    std::uint32_t late_ = 0;
};

}  // namespace headroom::gateway
