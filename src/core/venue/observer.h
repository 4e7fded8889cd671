// What the simulated outside world tells a recorded history.
#pragma once

#include <span>

#include "base/units.h"
#include "prices/protocol.h"

namespace headroom::venue {

enum class EventKind : std::uint8_t {
    accepted,        // quantity: the order's.
    rejected,        // quantity: the order's, all released.
    amended,         // token: the new one. quantity: the new total, including what has filled.
    amend_rejected,  // token: the amend's. quantity: the total that it asked for.
    fill,            // Once for each fill, however often the drop copy repeats it.
    bust,            // A fill with no token, on the other side of the one that it undoes.
    cancelled,       // By the gateway, a ledger or an operator. quantity: what was still open.
    expired,         // Its scripted life ended. quantity: what was still open.
    login_closed,    // Only the token's incarnation is set.
};

// An order also ends, with no further event, when all of it has filled.
struct Event {
    Token token;  // The one in force. Empty for a bust, or a fill of no order of ours.
    Price price;  // A fill's own, or else the order's limit or collar.
    std::uint64_t fill_id = 0;   // Counted for each exchange and shard, from 1.
    std::uint64_t replaces = 0;  // For an amend, the serial that it replaces.
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    EventKind kind = EventKind::accepted;
    Side side = Side::buy;
    std::uint8_t legs_before = 0;  // These two only for an order that is accepted.
    std::uint8_t legs_after = 0;
};
static_assert(sizeof(Event) == 64);

// Called before anyone else is told of the event.
class ExchangeObserver {
public:
    virtual ~ExchangeObserver() = default;
    virtual void on_event(Instant now, const Event& event) = 0;
};

// Called before the ticks are sent, also for prices that were set by hand.
class FeedObserver {
public:
    virtual ~FeedObserver() = default;
    virtual void on_played(Instant now, std::span<const prices::Tick> ticks) = 0;
};

}  // namespace headroom::venue
