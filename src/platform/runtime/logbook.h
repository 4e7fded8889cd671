// What one thread adds to a history: its node's traces, its stalls, and where its turns went.
#pragma once

#include "history/history.h"
#include "runtime/log.h"
#include "runtime/stall_meter.h"
#include "runtime/turn_meter.h"

namespace headroom::runtime {

class Logbook {
public:
    // With no `folder` it records nothing. `writer` is random.
    Logbook(std::filesystem::path folder, NodeId node, const Log& log, std::uint64_t writer);

    // A turn is one of the first, at least one of the second, and the third.
    void on_rest(Instant time, Duration timeout) { stalls_.on_rest(time, timeout); }
    void on_work(Instant time) {
        stalls_.on_work(time);
        if (meter_) meter_->on_work(time);
    }
    void end_turn();

    void deliver(Node& node, Instant now, NodeId from, Frame frame) {
        if (meter_) meter_->enter(frame);
        node.on_message(now, from, frame);
        if (meter_) meter_->leave();
    }
    void on_sent(Role to, Frame frame) {
        if (meter_) meter_->on_sent(to, frame);
    }
    void trace(const Trace& event);

private:
    std::filesystem::path folder_;
    const NodeId node_;
    const Log& log_;
    std::optional<history::Log<history::TraceRecord>> traces_;
    StallMeter stalls_;
    std::optional<TurnMeter> meter_;
};

}  // namespace headroom::runtime
