// Keeps a session's approved orders in the gateway until their tickets are saved, and tells when
// they have reached their exchanges.
//
// An exchange knows an order by its id, and not by its ClOrdID. If an order could leave first, a
// successor might find a trade with no name, and take its ClOrdID for a new one. So only an
// order whose name was saved ahead is let go at once.
#pragma once

#include "fix/notebook.h"
#include "fix/session_log.h"
#include "fix/stretch.h"
#include "frontend/backend.h"

namespace headroom::fix {

class Departures {
public:
    Departures(frontend::Backend& backend, const SessionLog& log, Notebook& notebook,
               journal::JournalId session)
        : backend_(backend), log_(log), notebook_(notebook), session_(session) {}

    // Before the connection's first order. False if the gateway's queue is full.
    [[nodiscard]] bool begin(Connection connection) { return backend_.send_through({connection}); }
    // Before its check.
    void note_name(std::string_view name, std::uint64_t stamp) {
        notebook_.add_name(session_, stamp, name);
    }
    // Before that of an order whose place is saved. False if it must wait all the same.
    [[nodiscard]] bool let_ahead(const OrderId& id) { return backend_.send_ahead(id); }
    void note_progress(const Stretch& stretch) {
        notebook_.set_mark(session_, {stretch.first_id, stretch.from});
    }
    // Its ticket has been appended. It may be approved before it is saved, or after.
    void add(const OrderId& id, bool goes_ahead) {
        unsaved_.push_back({id, log_.appended(), goes_ahead});
    }
    // For a ticket whose last leg has been added and approved, before its client hears of that.
    void note(const StoredTicket& ticket, std::uint64_t stamp) {
        const OrderId& id = ticket.legs.back().id;
        const auto order = std::ranges::lower_bound(unsaved_, id, {}, &Unsaved::id);
        if (order != unsaved_.end() && order->id == id)
            order->note = notebook_.add(session_, stamp, ticket, order->goes_ahead);
    }
    void let_saved_leave() {
        const auto end = std::ranges::partition_point(
            unsaved_, [&](const Unsaved& order) { return order.needs <= log_.saved(); });
        for (auto order = unsaved_.begin(); order != end; ++order)
            notebook_.strike_out(session_, order->note);
        if (end == unsaved_.begin() || backend_.send_through(std::prev(end)->id)) {
            unsaved_.erase(unsaved_.begin(), end);
            if (std::exchange(left_, log_.saved()) != log_.saved())
                on_the_way_.push_back({left_, backend_.requests_made()});
        }
        for (; !on_the_way_.empty() && on_the_way_.front().requests <= backend_.requests_passed();
             on_the_way_.pop_front()) {
            arrived_ = on_the_way_.front().saved;
        }
    }
    // The log is saved up to here, and the approvals in it have reached any exchange that is well.
    [[nodiscard]] SessionLog::Position arrived() const { return arrived_; }
    // All of the connection's orders have ended, or its incarnation has.
    void end(Connection connection) {
        for (const Unsaved& order : unsaved_) notebook_.strike_out(session_, order.note);
        unsaved_.clear();
        std::ignore = backend_.send_through({connection, UINT64_MAX});
    }

private:
    struct Unsaved {
        OrderId id;
        SessionLog::Position needs = 0;
        bool goes_ahead = false;
        Notebook::Place note;
    };
    struct Batch {
        SessionLog::Position saved = 0;
        std::uint64_t requests = 0;
    };

    frontend::Backend& backend_;
    const SessionLog& log_;
    Notebook& notebook_;
    journal::JournalId session_;
    std::deque<Unsaved> unsaved_;
    std::deque<Batch> on_the_way_;
    SessionLog::Position left_ = 0;
    SessionLog::Position arrived_ = 0;
};

}  // namespace headroom::fix
