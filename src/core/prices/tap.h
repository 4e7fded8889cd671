// Follows prices once for several Clients of one node, which may be on other threads.
#pragma once

#include "prices/follower.h"

namespace headroom::prices {

// It never leaves its node. If the place has changed, the Changes that lead there follow it. A
// proof holds only for one who has all earlier Changes, so none of these may be lost.
struct Followed {
    static constexpr MessageType type = 390;
    FeedPlace place;
    Proof proof;
};

class Tap {
public:
    Tap(Host& host, const Settings& settings);

    // False if the frame is not for the Tap. Call take_news() after each that is.
    bool on_message(Instant now, NodeId from, Frame frame);
    // For every Client. It is good until the next call.
    std::optional<Frame> take_news();
    // For whatever a Client sends to its Tap.
    void on_lesson(Frame frame);
    Instant on_tick(Instant now) { return follower_.on_tick(now); }
    void set_awaited(bool is_awaited) { follower_.set_awaited(is_awaited); }
    void rest_for(Duration pace) { follower_.set_pace_min(pace); }

private:
    Host& host_;
    Follower follower_;
    Bytes changes_;  // In the last frame.
    Instant told_complete_at_;
    Buffer news_;
};

}  // namespace headroom::prices
