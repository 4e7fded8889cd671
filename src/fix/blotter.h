// One FIX client's orders: takes its requests to the router, and the router's events back.
//
// An order's id is stored before the order is checked. So after a crash, every ClOrdID is either
// unknown and was never checked, or has an id whose outcome the cluster's records give.
#pragma once

#include "fix/lifecycle.h"
#include "frontend/router.h"

namespace headroom::fix {

class Blotter final : private Listener {
public:
    // `publish` is called after each event that may have sent messages.
    Blotter(frontend::Router& router, frontend::Permit& permit, Store& store, Lifecycle::Send send,
            std::function<void()> publish);
    ~Blotter() override;
    Blotter(const Blotter&) = delete;
    Blotter& operator=(const Blotter&) = delete;

    // False if the type is not supported.
    bool on_request(const Incoming& message);
    void on_tick();

private:
    // Nothing that presumes an approval is passed on before the approval is saved.
    struct Held {
        std::uint64_t serial = 0;
        std::uint64_t ticket = 0;
        std::optional<Report> report;  // Empty for the approval itself.
    };

    // A ticket of an earlier incarnation that isn't closed.
    struct Orphan {
        std::uint64_t ticket = 0;
        bool cancel_repeated = false;
    };

    void on_new_order(const Incoming& message);
    void on_change(const Incoming& message, Change change);
    void on_status_request(const Incoming& message);
    [[nodiscard]] bool answer_if_seen(const Incoming& message, std::optional<Change> change);
    Reason send_cancel(const Ticket& ticket);
    Result<> request_cancel(Ticket& ticket, const Incoming& message);
    Result<> request_replace(Ticket& ticket, const Incoming& message);
    void check(Ticket& ticket, Terms terms);
    void adopt_orphans();
    void follow(Orphan& orphan, Ticket& ticket);
    void release();

    void on_answer(const Order& order, const Answer& answer) override;
    void on_acknowledged(std::uint64_t serial) override;
    void on_report(const Report& report) override;
    void on_restart(Incarnation incarnation) override;

    frontend::Router& router_;
    frontend::Permit& permit_;
    Store& store_;
    Lifecycle lifecycle_;
    std::function<void()> publish_;
    std::optional<Connection> connection_;
    std::uint64_t sequence_ = 0;
    std::uint64_t serial_saved_ = 0;
    std::map<std::uint64_t, std::uint64_t> unanswered_;  // Tickets by sequence.
    std::map<std::uint64_t, std::uint64_t> live_;        // Tickets by serial.
    std::deque<Held> held_;
    std::deque<Orphan> orphans_;
};

}  // namespace headroom::fix
