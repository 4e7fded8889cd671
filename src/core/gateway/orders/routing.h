// The way of approved orders to the exchanges: when each may leave, until when it may trade, and
// which exchanges the check may approve for.
#pragma once

#include "gateway/exchange_watch.h"
#include "gateway/orders/adapter_queues.h"
#include "gateway/orders/holdback.h"
#include "gateway/orders/router.h"
#include "gateway/surroundings.h"

namespace headroom::gateway {

class Routing {
public:
    Routing(Surroundings& around, Incarnation incarnation);

    // Gives the reports that are new, which are valid until the next call.
    std::span<const Report> on_message(Instant now, NodeId from, Frame frame);
    // Call it before the update's lease goes on the Board.
    void on_update(Instant now, const BudgetUpdate& update);
    void withdraw_killed(Instant now);

    void on_approval(std::uint64_t serial, const RingRecord& record, VenueId venue,
                     const std::string& labels);
    // False unless a stricter answer setting was holding that approval.
    bool settle_held(std::uint64_t serial, bool may_leave);
    void send_through(const RingRecord& release);
    // Those that have waited for that until they are too old to trade.
    std::vector<OrderRequest> take_overdue(Instant now);

    void send(Instant now);
    void on_tick(Instant now);
    // The ring has been read up to `serial`.
    void publish_passed(Instant now, std::uint64_t serial);
    void prefetch() const { router_.prefetch(); }
    // It needs what that has fetched.
    void prefetch_queues() const {
        router_.prefetch_queues();
        watch_.prefetch();
    }

    [[nodiscard]] std::uint32_t silent(Instant now) const {
        return now - began_at_ > order_age_max(around_.settings) ? watch_.silent(now) : 0;
    }
    [[nodiscard]] Router& router() { return router_; }
    [[nodiscard]] Holdback& holdback() { return holdback_; }

private:
    struct Passage {
        std::uint64_t serial = 0;
        Instant given_up_at;
        std::vector<std::uint64_t> ends;  // The router's.
    };

    [[nodiscard]] bool is_killed(AccountId account, std::uint32_t exchange,
                                 std::string_view labels) const;
    [[nodiscard]] std::uint32_t expiry_of(const RingRecord& approval, std::uint32_t exchange,
                                          std::string_view labels) const;
    [[nodiscard]] Holdback::Underlying underlying_of(InstrumentId id) const {
        return around_.board.instruments[index_of(id)].slot.load(std::memory_order_relaxed);
    }
    void publish_routes(Instant now);
    void route(Router::Parcel parcel);

    Surroundings& around_;
    Router router_;
    Holdback holdback_;
    ExchangeWatch watch_;
    AdapterQueues queues_{around_.settings};
    boost::unordered_flat_map<std::uint64_t, Router::Parcel> held_;  // By serial.
    ReportBatch batch_;                                              // It is kept for its memory.
    std::deque<Passage> passages_;
    Instant began_at_;
    Instant look_for_kills_until_;
    bool known_to_a_shard_ = false;
};

}  // namespace headroom::gateway
