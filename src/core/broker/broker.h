// An exchange node whose orders go on to a real venue.
//
// Its owner keeps it through a crash by saving its changes, as rows (see tables.h). Earlier
// releases stored the messages that it got, which is why it can still replay those.
#pragma once

#include "broker/rows.h"
#include "headroom/adapter.h"
#include "protocol/cutoffs.h"
#include "venue/counter.h"

namespace headroom::broker {

// After this, an adapter no longer counts as hearing shard 0.
inline constexpr Duration reference_silence_max = 500ms;

// No order goes ahead of its save with more of the gateways' requests unsaved than this.
inline constexpr std::uint64_t unsaved_requests_max = 16'384;

// These come from the node itself. Old files have them, so one that changes needs a new type.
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
    bool lacks_retired = false;  // Shard 0 has said which those are. They book nothing any more.
    std::uint8_t padding[2]{};
};
// Imports and revisions.
struct Learned {
    static constexpr MessageType type = 475;
    Additions additions;
    Edition edition;
    std::vector<RestatedAccount> restated;
};

// How far an outlet has come.
struct Sending {
    std::uint64_t next_number = 0;      // Of the messages to its venue.
    std::vector<std::uint64_t> unsent;  // Prints of the names of the requests that have none yet.
};

class Outlet {
public:
    virtual ~Outlet() = default;
    virtual void send(adapter::Request request, std::uint32_t expires) = 0;
    // Whether orders and cancels may leave before they are saved.
    [[nodiscard]] virtual bool sends_ahead() const { return false; }
    [[nodiscard]] virtual bool takes_spreads() const { return false; }
    [[nodiscard]] virtual bool passes(int /*tag*/) const { return false; }
    // Whether cancels may leave unsaved while saving stands still, even if nothing else does.
    [[nodiscard]] virtual bool may_let_cancels_pass() const { return false; }
    // No later order may leave before all that has changed so far is saved.
    virtual void hold_back() {}
    // The save that will have all that has changed so far. They are counted from 1.
    [[nodiscard]] virtual std::uint64_t coming_save() const { return 0; }
    // Only the next order waits for that one.
    virtual void hold_next_order(std::uint64_t /*save*/) {}
    // Only if it sends ahead.
    [[nodiscard]] virtual Sending sending() const { return {}; }
    // The ledgers have booked more than these books ever sent them. They must not be used.
    virtual void on_books_lost(std::uint32_t shard) = 0;
};

class Broker : public venue::Counter {
public:
    using Counter::Counter;
    // In place of restore().
    virtual Result<> take_over(Instant now, const Rows& rows) = 0;
    // Since the last call, or since take_over(). With neither, all of the books.
    virtual void write_changes(Instant now, Changes& changes) = 0;
    // As a ReportedStop, with no copy.
    virtual void on_report(Instant now, const adapter::Event& event, Price stop_price) = 0;
    // These two are for LostRequests. The number is that of the first message that the venue has
    // not had from earlier processes, or the largest if that can't be told.
    virtual void on_first_wanted(std::uint64_t number) = 0;
    // The venue has refused this cancel or amend, which its events need not name.
    virtual void on_refused(std::string_view id) = 0;
    // For a moment after a restart, gateways are repeating requests that the venue may have. Its
    // reports are best left unread until then.
    [[nodiscard]] virtual bool awaits_gateways(Instant now) const = 0;
    // See Stops::on_in_step().
    [[nodiscard]] virtual bool lets_orders_resume(Instant now) const = 0;
    // See LeftTrades::on_at_work().
    virtual void on_sibling_at_work(std::uint32_t exchange, Instant time) = 0;
    // The terms in force of each open order, and then any unanswered amend.
    using RequestVisitor = std::function<void(const adapter::Request&, bool is_answered)>;
    virtual void for_each_open_request(const RequestVisitor& visit) = 0;
    [[nodiscard]] virtual std::uint64_t open_orders() const = 0;
    [[nodiscard]] virtual const Reference& reference() const = 0;
    [[nodiscard]] virtual const std::string& bookmark() const = 0;
    [[nodiscard]] virtual ReferenceHeard reference_heard() const = 0;
    [[nodiscard]] virtual const Cutoffs& cutoffs() const = 0;
};

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet);

}  // namespace headroom::broker
