// What a leader knows of an account beyond the books. None of it is saved: a new leader learns it
// again from the gateways' first reports.
#pragma once

#include "ledger/policies.h"

namespace headroom::ledger {

struct SeatState {
    Total used;  // As last reported.
    float target = 0;
    float room = -1;  // As last sent.
    float weight = 0;
    float wanted = 0;
    Instant wanted_until;
    bool reported = false;  // `used` is known.
    bool changed = false;   // Its budget goes out with the next update.
    bool recall_due = false;
    bool recalling = false;  // A recall has not been answered yet.
};

struct AccountState {
    std::vector<SeatState> seats;
    Money free;  // The sum over the seats that have reported.
    double order_rises = 0;

    Flow flow;
    Instant flow_at;
    double new_orders = 0;
    double new_demand = 0;
    bool queued = false;  // These three say which of the leader's lists it is on.
    bool shrunk = false;
    bool waiting = false;

    std::uint64_t groups = 0;
    Terms terms;
    std::uint64_t terms_version = 0;
    BoundCache cache;
    double review_at_odometer = -1;
    CoverChoice choice;
    // Gateways may still hold older terms, so a higher capacity waits for this version.
    Money capacity_in_force;
    std::uint64_t awaited_version = 0;
    bool shocked = false;

    // A limit that is known but not yet in force, with its run if it comes from one.
    std::optional<records::RunCompleted> pending_run;
    std::optional<Money> pending_ceiling;
    Instant pending_since;
    bool frozen = false;

    Instant deficit_since;
    Instant alerted_at;
    Instant cancelled_at;
    bool running = false;

    [[nodiscard]] Money exposure(const AccountBook& book) const { return book.held() - free; }
};

}  // namespace headroom::ledger
