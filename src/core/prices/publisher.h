// The sending end of the price protocol, for the feed and for a relay.
#pragma once

#include <map>

#include "prices/board.h"

namespace headroom::prices {

class Publisher {
public:
    static constexpr Duration subscription_term = 2s;

    Publisher(Host& host, const Board& board)
        : host_(host), board_(board), moves_{{host.random(), 0}} {}

    // What has been published so far must be at most `age` behind the feed.
    void on_ping(Instant now, NodeId from, const Ping& ping, Duration age);
    // The last tick of each underlying must be the board's price.
    void publish(Instant now, std::span<const Tick> ticks);

private:
    Host& host_;
    const Board& board_;
    std::map<NodeId, Instant> pinged_at_;
    Moves moves_;
    Buffer encoded_;
};

}  // namespace headroom::prices
