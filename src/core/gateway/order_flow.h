// What the check thread asks for through the ring, and what the exchanges report: each goes to the
// journal, to the books of open orders, and on to an exchange or back to the caller.
#pragma once

#include "gateway/orders/foreign_cancels.h"
#include "gateway/orders/mass_cancels.h"
#include "gateway/orders/recorder.h"
#include "gateway/orders/routing.h"
#include "gateway/orders/stop_orders.h"
#include "gateway/traders.h"

namespace headroom::gateway {

class OrderFlow {
public:
    OrderFlow(Surroundings& around, Incarnation incarnation, Purses& purses, Closings& closings,
              OpenOrders& orders, Routing& routing);

    void on_message(Instant now, NodeId from, Frame frame);
    [[nodiscard]] bool has_unread() const { return around_.ring.head() != next_position_; }
    // True if the ring may hold more than one turn can take.
    bool read_ring(Instant now);
    void prefetch() const {
        recorder_.prefetch();
        prefetch_to_read(reports_.data());
    }
    void note_prices() { recorder_.note_prices(); }
    void watch_stops() { stops_.watch(); }
    [[nodiscard]] const StopOrders& stops() const { return stops_; }
    [[nodiscard]] Traders& traders() { return traders_; }
    // As if an exchange had sent it.
    void add(const Report& report) { reports_.push_back(report); }
    // Those that have come, from all exchanges together, or as many as a turn has time for.
    void take_reports();
    [[nodiscard]] bool has_reports() const { return !reports_.empty(); }
    void flush(Instant now);

    // A cancel outlives the incarnation that took it.
    [[nodiscard]] std::vector<Router::Parcel> waiting_cancels();
    void inherit(std::span<const Router::Parcel> cancels);

    [[nodiscard]] bool must_end() const {
        return recorder_.sealed() || routing_.router().closed() || lost_count_;
    }

private:
    [[nodiscard]] bool has_known_names(const RingRecord& record) const;
    void prefetch(const RingRecord& record, Claims::Stage stage);
    void read_records(std::uint64_t end);
    void on_record(std::uint64_t serial, const RingRecord& record);
    void on_foreign_record(std::uint64_t serial, const RingRecord& record);
    void on_approval(std::uint64_t serial, const RingRecord& record);
    [[nodiscard]] bool amends_for_stopped_trader(const RingRecord& amend) const;
    [[nodiscard]] bool chases_with_an_excess(const RingRecord& amend) const;
    // It gives the order's venue.
    [[nodiscard]] bool follows_its_order(const RingRecord& amend, VenueId& venue) const;
    void note_trader(std::uint64_t serial, const RingRecord& approval);
    void reject_amend(std::uint64_t serial, const RingRecord& record);
    void on_shortage(std::uint64_t serial, const RingRecord& record);
    void on_short_spread(std::uint64_t serial, const RingRecord& last, std::size_t legs);
    void on_uncovered(std::uint64_t serial, const RingRecord& record);
    void want_cover(std::uint64_t serial, const RingRecord& record);
    void on_cancel(std::uint64_t serial);
    bool end_unsent_legs(std::uint64_t serial);
    void route_foreign_cancel(const OrderRequest& cancel, bool is_awaited);
    void on_mass_cancel(std::uint64_t serial, const RingRecord& record);
    void want_right(const RingRecord& record);
    void end_unsent(const OrderRequest& order, CancelCause cause);
    void reject_overdue(Instant now);
    void on_held_settled(const RingRecord& record);
    void on_callers_report(const Report& report);
    void on_report(const Report& report);
    void keep_remark(const Report& piece);
    void deliver(const Report& report);

    Surroundings& around_;
    const Incarnation incarnation_;
    Purses& purses_;
    Closings& closings_;
    OpenOrders& orders_;
    Routing& routing_;
    StopOrders stops_;
    Recorder recorder_;
    ForeignCancels foreign_cancels_;
    MassCancels mass_cancels_;
    Traders traders_{around_.board.traders};
    std::map<std::uint64_t, Report> held_rejections_;  // Until the caller has been given the token.
    const Instant predecessor_lapsed_ = around_.lease_asked_at + around_.settings.lease_term;
    std::uint64_t next_position_;
    std::map<std::uint64_t, std::vector<Report>> remarks_;  // By serial.
    Table<Report> reports_;
    std::size_t reports_taken_ = 0;
    std::vector<Report> early_words_;  // A caller's, until an exchange node says how it sees those.
    bool lost_count_ = false;          // A fill came that it can't charge to any account.
};

}  // namespace headroom::gateway
