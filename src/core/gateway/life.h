// The agent's work for one incarnation: its journal, logins, leases, budgets and open orders.
#pragma once

#include <deque>

#include "gateway/denials.h"
#include "gateway/exchange_watch.h"
#include "gateway/foreign_cancels.h"
#include "gateway/holdback.h"
#include "gateway/market.h"
#include "gateway/mass_cancels.h"
#include "gateway/open_orders.h"
#include "gateway/protective_stops.h"
#include "gateway/recorder.h"
#include "gateway/router.h"
#include "gateway/shard_link.h"
#include "gateway/triggered_stops.h"
#include "protocol/open_lots.h"

namespace headroom::gateway {

// What the process lends to each of its incarnations.
struct Surroundings {
    Host& host;
    const Settings& settings;
    Board& board;
    Ring ring;
    Market& market;
    bool own_exchange_connection = false;
    bool deliver_reports = false;
    std::deque<Report> undelivered;  // Waiting for room in the check thread's queue.
    GatewayView counts;
    std::uint64_t first_unseen = 0;  // No incarnation has read the ring from here on.
    Denials denials{board, host.wall_ns()};
    // For any thread: the exchanges have confirmed all that the ring asked of them up to here.
    std::atomic<std::uint64_t> routed_serial{0};
};

class Life {
public:
    Life(Surroundings& around, Incarnation incarnation);
    // Takes the leases off the Board, and then the budgets.
    ~Life();

    void on_message(Instant now, NodeId from, Frame frame);
    // Ends a turn. True if the ring may hold more than the turn could take.
    bool read_ring(Instant now);
    void before_prices();
    // Those that have come since the last turn, from all exchanges together.
    void take_reports();
    void on_prices(Instant now, PriceGuard::Moved moved);
    // Brings the Board up to all that has happened. It must come before flush().
    void settle();
    void flush(Instant now);

    // A cancel outlives the incarnation that took it.
    [[nodiscard]] std::vector<OrderRequest> waiting_cancels();
    void inherit(std::span<const OrderRequest> cancels) {
        for (const OrderRequest& cancel : cancels) route_foreign_cancel(cancel, false);
    }

    // The cluster has given this incarnation up, or must.
    [[nodiscard]] bool ended() const {
        return told_dead_ || recorder_.sealed() || router_.closed() || lost_count_;
    }
    [[nodiscard]] GatewayView view(Instant now, bool with_accounts) const;
    [[nodiscard]] ActivityView activity(Instant now, AccountId account);
    [[nodiscard]] OpenLotsView open_lots(AccountId account);

private:
    void prefetch_records(std::uint64_t end);
    void read_records(std::uint64_t end);
    void on_record(std::uint64_t serial, const RingRecord& record);
    void on_foreign_record(std::uint64_t serial, const RingRecord& record);
    void on_approval(std::uint64_t serial, const RingRecord& record);
    void reject_amend(std::uint64_t serial, const RingRecord& record);
    [[nodiscard]] bool is_shielded(std::uint64_t serial, const RingRecord& approval) const;
    [[nodiscard]] bool worsens_live_stop(std::uint64_t serial, const RingRecord& amend) const;
    void note_stop(std::uint64_t serial, const RingRecord& approval);
    void watch_stops();
    const RingRecord& as_marked(std::uint64_t serial, const RingRecord& approval);
    void on_shortage(std::uint64_t serial, const RingRecord& record);
    void want_cover(std::uint64_t serial, const RingRecord& record);
    void on_cancel(std::uint64_t serial);
    void route_foreign_cancel(const OrderRequest& cancel, bool is_awaited);
    void on_mass_cancel(std::uint64_t serial, const RingRecord& record);
    void want_right(const RingRecord& record);
    void route(Router::Parcel parcel);
    void end_unsent(const OrderRequest& order, CancelCause cause);
    void send_through(const RingRecord& release);
    void on_held_settled(const RingRecord& record);
    void on_report(const Report& report);
    void deliver(const Report& report);
    void tighten(AccountId account, Terms terms);
    void prefetch(const AccountTerms& terms);
    void prefetch(const Budget& budget) const;
    template <class Item>
    void for_known(const std::vector<Item>& items, auto visit);
    void on_word(const PriceWord& word);
    void take_sheets(const BudgetUpdate& update);
    void on_update(Instant now, const BudgetUpdate& update);
    void set_position_limits(std::uint32_t shard, const Rules& rules);
    void withdraw_killed(Instant now);
    [[nodiscard]] bool is_killed(AccountId account) const;
    [[nodiscard]] std::uint32_t expiry_of(const RingRecord& approval) const;
    void publish_routes(Instant now);

    Surroundings& around_;
    const Incarnation incarnation_;
    Purses purses_;
    Closings closings_;
    RingRecord marked_;
    ProtectiveStops stops_;
    TriggeredStops triggers_;
    FeedPlace stops_seen_at_;
    OpenOrders orders_;
    Recorder recorder_;
    Router router_;
    Holdback holdback_;
    ExchangeWatch watch_;
    ForeignCancels foreign_cancels_;
    MassCancels mass_cancels_{around_.host, around_.settings, router_, incarnation_};
    std::deque<ShardLink> links_;
    // By serial, until released.
    boost::unordered_flat_map<std::uint64_t, Router::Parcel> held_;
    std::map<std::uint64_t, Report> held_rejections_;  // Until the caller has been given the token.
    std::uint64_t next_position_;
    std::vector<Report> reports_;
    ReportBatch report_batch_;  // These three are kept for their memory.
    BudgetUpdate update_;
    PriceWord word_;
    int due_class_ = -1;  // Of the moves that no sweep has allowed for yet.
    Instant sweep_due_;
    Instant turned_at_;
    FeedPlace priced_to_;  // The purses have allowed for prices up to here.
    Instant began_at_;
    Instant look_for_kills_until_;
    bool known_to_a_shard_ = false;
    bool told_dead_ = false;
    bool lost_count_ = false;  // A fill came that it can't charge to any account.
};

}  // namespace headroom::gateway
