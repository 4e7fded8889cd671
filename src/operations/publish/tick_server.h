// The node feed:0, for a firm's own prices.
#pragma once

#include "prices/publisher.h"
#include "publish/inbox.h"

namespace headroom::publish {

class TickServer final : public Node {
public:
    TickServer(Host& host, Inbox& inbox, Duration tick);

    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

private:
    void check_whole(Instant now);

    Host& host_;
    Inbox& inbox_;
    Duration tick_;
    prices::Tape tape_;
    prices::Publisher publisher_;
    std::vector<prices::Tick> ticks_;
    Instant publish_at_;
    // All that the caller knew at this instant has been sent.
    Instant complete_at_;
    bool is_whole_ = false;
    Instant check_at_;
    Instant warn_at_;
};

}  // namespace headroom::publish
