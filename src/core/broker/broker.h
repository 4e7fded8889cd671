// An exchange node whose orders go on to a real venue.
//
// It is deterministic, and all that it learns comes as a message, from the cluster or from its
// link. So its owner can keep it through a crash by storing those messages.
#pragma once

#include "headroom/adapter.h"
#include "venue/counter.h"

namespace headroom::broker {

// These come from the node itself. They are stored, so one that changes needs a new type: see v5.h.
struct Reported {
    static constexpr MessageType type = 486;
    adapter::Event event;
};
struct ReportedStop {
    static constexpr MessageType type = 487;
    adapter::Event event;
    Price stop_price;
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
// The books may be a backup's, and the venue may have changed anything meanwhile.
struct Restarted {
    static constexpr MessageType type = 474;
};
// Whether shard 0 has just confirmed that the reference data is its own, and what it last said of
// the day. Contracts change while that is closed.
struct ReferenceHeard {
    static constexpr MessageType type = 479;
    bool is_current = true;
    bool day_closed = false;

    [[nodiscard]] bool may_miss_a_split() const { return !is_current && day_closed; }
    friend bool operator==(ReferenceHeard, ReferenceHeard) = default;
};
// Orders have been placed. A ledger must hear of that, or books that lack them would pass its
// check.
struct InUse {
    static constexpr MessageType type = 480;
};
struct LoggedOut {
    static constexpr MessageType type = 482;
};
// The edition that it has just learned came with a statement, or after one on the same night.
struct StatementLoaded {
    static constexpr MessageType type = 483;
};
// When it learned the latest edition, in seconds since 1970.
struct RevisedAt {
    static constexpr MessageType type = 485;
    std::int64_t time_s = 0;
};
struct Siblings {
    static constexpr MessageType type = 481;
    std::uint32_t adapters = 0;  // A bit for each other exchange node that is one.
    adapter::DropCopy drop_copy = adapter::DropCopy::unstated;
    std::uint8_t padding[3]{};
};
// Imports and revisions.
struct Learned {
    static constexpr MessageType type = 475;
    Additions additions;
    Edition edition;
    std::vector<RestatedAccount> restated;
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
    [[nodiscard]] virtual const Reference& reference() const = 0;
    [[nodiscard]] virtual const std::string& bookmark() const = 0;
    [[nodiscard]] virtual ReferenceHeard reference_heard() const = 0;
};

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet);

}  // namespace headroom::broker
