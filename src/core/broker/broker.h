// An exchange node whose orders go on to a real venue.
//
// It is deterministic, and all that it learns comes as a message, from the cluster or from its
// link. So its owner can keep it through a crash by storing those messages.
#pragma once

#include "headroom/adapter.h"
#include "protocol/cutoffs.h"
#include "venue/counter.h"

namespace headroom::broker {

// After this, an adapter no longer counts as hearing shard 0.
inline constexpr Duration reference_silence_max = 500ms;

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
struct LoggedOut {
    static constexpr MessageType type = 482;
};
// What shard 0 says of them. It comes ahead of the edition that they came with.
struct CutoffsStated {
    static constexpr MessageType type = 488;
    Cutoffs cutoffs;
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
    [[nodiscard]] virtual const Cutoffs& cutoffs() const = 0;
};

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet);

}  // namespace headroom::broker
