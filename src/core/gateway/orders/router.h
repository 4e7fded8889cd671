// One incarnation's logins at the exchanges.
//
// A request that is not confirmed may have arrived or not, so only the exchange can say what became
// of it. One that must no longer trade keeps its place in the stream, marked as withdrawn: the
// exchange either has it already, or rejects it.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>

#include "gateway/board.h"
#include "gateway/ring.h"
#include "protocol/exchange.h"
#include "protocol/requests_end.h"
#include "protocol/settings.h"
#include "protocol/stream.h"

namespace headroom::gateway {

class Router {
public:
    Router(Host& host, const Settings& settings, const Board& board, Incarnation incarnation)
        : host_(host),
          board_(board),
          gather_max_(2 * settings.tick),
          age_max_(order_age_max(settings)),
          incarnation_(incarnation),
          logins_(settings.topology.exchanges) {}

    // An order or amend with all that goes with it.
    struct Parcel {
        OrderRequest request;
        Handling handling;
        std::string labels;
        VenueId venue = usual_venue;
        std::uint32_t underlying = 0;  // Its slot. It is set only for the holdback.
    };

    static OrderRequest request_for(std::uint64_t serial, const RingRecord& approval,
                                    std::uint32_t expires);
    void route(Parcel parcel);
    // For a plain order. Faster than route(request_for()), whose copy waits for every earlier
    // store.
    void route(std::uint64_t serial, const RingRecord& approval, std::uint32_t exchange,
               std::uint32_t expires) {
        OrderRequest* request = &logins_[exchange].requests.push();
        new (request) OrderRequest(request_for(serial, approval, expires));
        prefetch_to_write(request + 4);
    }
    // For the cancels that name no exchange.
    // A mass cancel is for the orders that are there by `asked`, or by the next flush.
    void route_to_all(OrderRequest request, const std::string& labels = {},
                      Instant asked = Instant::max()) {
        if (request.kind != RequestKind::mass_cancel) request.flags = OrderRequest::any_token;
        for (Login& login : logins_) {
            const bool is_repeat = request.kind == RequestKind::cancel && login.overdue() &&
                                   !login.cancels.insert(request.serial).second;
            if (is_repeat) continue;
            if (!labels.empty()) login.labels.push_back({login.requests.end(), labels});
            if (request.kind == RequestKind::mass_cancel)
                login.mass_cancels.push_back({login.requests.end(), asked});
            login.requests.push(request);
        }
    }
    void route_cancel(std::uint64_t serial, AccountId account, InstrumentId instrument,
                      VenueId venue, std::string labels);
    // The cancels of single orders that no exchange has confirmed, as another login must send them.
    [[nodiscard]] std::vector<Parcel> waiting_cancels();
    [[nodiscard]] bool is_idle() const;
    [[nodiscard]] std::size_t unconfirmed_at(std::uint32_t exchange) const {
        return logins_[exchange].requests.unconfirmed().size();
    }
    // How many requests it has had for each exchange.
    [[nodiscard]] std::vector<std::uint64_t> ends() const;
    [[nodiscard]] bool is_confirmed_to(std::span<const std::uint64_t> ends) const;
    // Withdraws such unconfirmed orders and amends. The labels are packed.
    using IsStopped = std::function<bool(const OrderRequest&, VenueId, std::string_view labels)>;
    void withdraw(const IsStopped& is_stopped);
    // Returns the reports that are new.
    std::span<const Report> on_reports(Instant now, NodeId from, const ReportBatch& batch);
    void on_query(NodeId from, const RequestsQuery& query);
    void set_edition(Instant now, std::uint32_t edition);
    void on_rules(Instant now, const Rules& rules);
    // A bit for each. Nothing is sent to them, or taken from them.
    [[nodiscard]] std::uint32_t retired() const { return retired_; }
    std::vector<OrderRequest> take_for_retired(Instant now);
    void flush(Instant now, bool may_gather);
    void prefetch() const { prefetch_start(logins_, SIZE_MAX); }
    void prefetch_queues() const {
        for (const Login& login : logins_) {
            if (!login.lengths.empty()) prefetch_to_read(&login.lengths.front());
            prefetch_to_read(login.requests.unconfirmed().end().get_cur());
        }
    }

    // A bit for each exchange that is retired, or has left a request unconfirmed for too long, or
    // too many.
    [[nodiscard]] std::uint32_t behind() const;
    // A bit for each exchange that has just confirmed some request, or has been flooded with them.
    [[nodiscard]] std::uint32_t busy(Instant now) const;
    [[nodiscard]] bool any_full() const;
    // An exchange has been told that this incarnation is dead.
    [[nodiscard]] bool closed() const { return closed_; }

private:
    // So many more requests may follow as the ring holds.
    static constexpr std::size_t queued_max = 4 * StreamSender<OrderRequest>::window_items_max;
    static constexpr std::size_t flood = 16'384;

    struct PlacedMassCancel {
        std::uint64_t place = 0;
        Instant asked;
    };
    struct Login {
        StreamSender<OrderRequest> requests;
        std::deque<PlacedHandling> handlings;  // Those of the unconfirmed requests.
        std::deque<PlacedLabels> labels;
        std::deque<PlacedMassCancel> mass_cancels;
        std::uint64_t reports_wanted = 0;
        bool owes_confirmation = false;
        Instant sent_at;
        Instant working_until;
        // When the stream reached each of these lengths, for those that are not confirmed.
        std::deque<std::pair<Instant, std::uint64_t>> lengths;
        std::uint64_t withdrawn_before = 0;
        boost::unordered_flat_set<std::uint64_t> cancels;  // Those queued while it is overdue.

        [[nodiscard]] bool overdue() const { return withdrawn_before > requests.first(); }
        [[nodiscard]] bool full() const { return requests.unconfirmed().size() >= queued_max; }
    };

    void withdraw_stale(Instant now, Login& login) const;
    void send_batch(Instant now, std::uint32_t exchange);

    Host& host_;
    const Board& board_;
    Duration gather_max_;
    Duration age_max_;
    Incarnation incarnation_;
    std::vector<Login> logins_;
    OrderBatch batch_;
    std::uint32_t edition_ = 0;
    Instant tells_edition_until_;
    std::uint32_t corrections_ = 0;
    std::vector<AccountId> corrected_;
    Instant tells_corrected_until_;
    std::uint32_t retired_ = 0;
    bool has_told_of_file_ = false;
    bool closed_ = false;
};

}  // namespace headroom::gateway
