// An exchange node whose orders go on to a real venue.
//
// It is deterministic, and all that it learns comes as a message, from the cluster or from its
// link. So its owner can keep it through a crash by storing those messages.
#pragma once

#include "headroom/adapter.h"
#include "venue/counter.h"

namespace headroom::broker {

// These four come from the node itself.
struct Reported {
    static constexpr MessageType type = 470;
    adapter::Event event;
};
struct StateChanged {
    static constexpr MessageType type = 471;
    adapter::State state = adapter::State::down;
};
struct LossSuspected {
    static constexpr MessageType type = 472;
};
struct Bookmarked {
    static constexpr MessageType type = 473;
    std::string bookmark;
};

class Outlet {
public:
    virtual ~Outlet() = default;
    virtual void send(adapter::Request request, std::uint32_t expires) = 0;
    // The ledgers have booked more than these books ever sent them. They must not be used.
    virtual void on_books_lost(std::uint32_t shard) = 0;
};

class Broker : public venue::Counter {
public:
    using Counter::Counter;
    // It learns of imports and revisions from each ShardView that it is given.
    [[nodiscard]] virtual const Reference& reference() const = 0;
    [[nodiscard]] virtual const std::string& bookmark() const = 0;
};

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet);

}  // namespace headroom::broker
