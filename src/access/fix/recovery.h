// Asks the records about each doubted ClOrdID, and makes a ticket for each order that they have.
//
// The order lives on, unless its client has cancelled it meanwhile. The records have no ExpireTime,
// so an order with one never goes ahead.
#pragma once

#include "fix/lifecycle.h"
#include "frontend/switchboard.h"

namespace headroom::fix {

class Recovery {
public:
    // It is given each ticket of an approved order, to follow from then on.
    using Follow = std::function<void(Ticket&)>;

    Recovery(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
             Lifecycle& lifecycle, Follow follow);

    void set_questions_max(std::size_t count) { questions_max_ = count; }
    // For a doubted name that its client is known to have used, and which is owed an answer.
    Ticket& expect(const Stretch::Place& place, const std::string& name);
    void on_tick();

private:
    [[nodiscard]] Ticket* ticket_at(const Stretch::Place& place) const;
    // False if it can't be yet.
    bool settle(std::uint32_t index);
    bool recover(const Stretch::Place& place, const lookup::Reply& reply);

    frontend::Switchboard& switchboard_;
    frontend::Permit& permit_;
    Store& store_;
    Lifecycle& lifecycle_;
    Follow follow_;
    std::size_t questions_max_ = 0;
    std::deque<std::uint32_t> waiting_;
    std::vector<std::uint32_t> asked_;
    int ticks_ = 0;  // Of their turn.
};

}  // namespace headroom::fix
