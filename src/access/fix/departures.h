// Keeps a session's approved orders in the gateway until their tickets are saved.
//
// An exchange knows an order by its id, and not by its ClOrdID. If an order could leave first, a
// successor might find a trade with no name, and take its ClOrdID for a new one.
#pragma once

#include "fix/session_log.h"
#include "frontend/backend.h"

namespace headroom::fix {

class Departures {
public:
    Departures(frontend::Backend& backend, const SessionLog& log) : backend_(backend), log_(log) {}

    // Before the connection's first order. False if the gateway's queue is full.
    [[nodiscard]] bool begin(Connection connection) { return backend_.send_through({connection}); }
    // Its ticket has been appended. It may be approved before it is saved, or after.
    void add(const OrderId& id) { unsaved_.push_back({id, log_.appended()}); }
    void let_saved_leave() {
        const auto end = std::ranges::partition_point(
            unsaved_, [&](const Unsaved& order) { return order.needs <= log_.saved(); });
        if (end != unsaved_.begin() && backend_.send_through(std::prev(end)->id)) {
            unsaved_.erase(unsaved_.begin(), end);
        }
    }
    // All of the connection's orders have ended, or its incarnation has.
    void end(Connection connection) {
        unsaved_.clear();
        std::ignore = backend_.send_through({connection, UINT64_MAX});
    }

private:
    struct Unsaved {
        OrderId id;
        SessionLog::Position needs = 0;
    };

    frontend::Backend& backend_;
    const SessionLog& log_;
    std::deque<Unsaved> unsaved_;
};

}  // namespace headroom::fix
