// One incarnation's logins at the exchanges.
#pragma once

#include "gateway/ring.h"
#include "protocol/exchange.h"
#include "protocol/settings.h"
#include "protocol/stream.h"

namespace headroom::gateway {

class Router {
public:
    Router(Host& host, const Settings& settings, Incarnation incarnation)
        : host_(host),
          topology_(settings.topology),
          gather_max_(2 * settings.tick),
          incarnation_(incarnation),
          logins_(topology_.exchanges) {}

    static OrderRequest request_for(std::uint64_t serial, const RingRecord& approval);
    void route(const OrderRequest& request) {
        logins_[topology_.exchange_of(request.instrument)].requests.push(request);
    }
    // Faster than route(request_for()), whose copy waits for every earlier store.
    void route(std::uint64_t serial, const RingRecord& approval) {
        OrderRequest* request =
            &logins_[topology_.exchange_of(approval.instrument)].requests.push();
        new (request) OrderRequest(request_for(serial, approval));
        prefetch_to_write(request + 4);
    }
    void route_to_all(const OrderRequest& request) {
        for (Login& login : logins_) login.requests.push(request);
    }
    // Returns the reports that are new.
    std::span<const Report> on_reports(Instant now, NodeId from, const ReportBatch& batch);
    void flush(Instant now);

    // An exchange has been told that this incarnation is dead.
    [[nodiscard]] bool closed() const { return closed_; }

private:
    struct Login {
        StreamSender<OrderRequest> requests;
        std::uint64_t reports_wanted = 0;
        bool owes_confirmation = false;
        Instant sent_at;
    };

    Host& host_;
    Topology topology_;
    Duration gather_max_;
    Incarnation incarnation_;
    std::vector<Login> logins_;
    OrderBatch batch_;
    bool closed_ = false;
};

}  // namespace headroom::gateway
