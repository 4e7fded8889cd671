// Asks the venue for each order's Proof. Nothing waits for the answers: without one, a fill that
// has no time is held.
#pragma once

#include "broker/broker.h"
#include "broker/tickets.h"

namespace headroom::broker {

class Proofs {
public:
    Proofs(Tickets& tickets, const Reference& reference, Outlet& outlet)
        : tickets_(tickets), reference_(reference), outlet_(outlet) {}

    void on_load();
    // A few at a time.
    void ask();
    // The venue has answered that so much of the open order has filled.
    static void on_count(Ticket& ticket, Quantity filled);
    void on_fill(Ticket& ticket);
    void on_restored(const Ticket& ticket);

private:
    void want(Ticket& ticket);

    Tickets& tickets_;
    const Reference& reference_;
    Outlet& outlet_;
    std::set<std::uint64_t> unasked_;
};

}  // namespace headroom::broker
