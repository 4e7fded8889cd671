#include "prices/publisher.h"

namespace headroom::prices {

void Publisher::on_ping(Instant now, NodeId from, const Ping& ping, Duration age) {
    pinged_at_[from] = now;
    Echo echo{ping, age, moves_.stream, board_.place()};
    if (ping.wants_snapshot != 0) echo.snapshot = board_.snapshot();
    host_.send(from, echo);
}

void Publisher::publish(Instant now, std::span<const Tick> ticks) {
    ++moves_.stream.messages;
    moves_.feed = board_.place();
    moves_.ticks.assign(ticks.begin(), ticks.end());
    encoded_.clear();
    wire::put(encoded_, moves_);
    std::erase_if(pinged_at_,
                  [&](const auto& entry) { return now - entry.second > subscription_term; });
    for (const auto& [subscriber, pinged_at] : pinged_at_) {
        host_.send_frame(subscriber, {Moves::type, encoded_});
    }
}

}  // namespace headroom::prices
