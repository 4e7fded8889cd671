// What a leader knows of an account beyond the books. None of it is saved: a new leader learns it
// again from the gateways' first reports.
#pragma once

#include "ledger/books.h"
#include "ledger/policies.h"
#include "ledger/wants.h"

namespace headroom::ledger {

struct SeatState {
    // These two follow from the seat's stake and its last report. With them here, a pass over the
    // gateways reads one small array.
    Money free;
    float spent = 0;
    float keep = -1;  // These two go out as a Budget, and are negative until set.
    float room = -1;
    float low = 0;  // With more free than this, a report needs no answer.
    float weight = 0;
    bool reported : 1 = false;    // `free` is known.
    bool changed : 1 = false;     // Its budget goes out with the next update.
    bool knows_room : 1 = false;  // Its `room` is below the limit.
    bool watched : 1 = false;     // It reports every change.
    bool recalling : 1 = false;   // A recall has not been answered yet.
};
static_assert(sizeof(SeatState) == 32);

// The last split of an account, which stands until something has changed enough.
struct LastSplit {
    bool settled = false;  // Nobody was short, and nobody has reported being so.
    std::uint64_t roster = 0;
    double spare = 0;
    Money pool;
    Money limit;
    std::uint64_t run = 0;
};

// While gateways block an account's orders by its room, they report every change in its use.
struct Watch {
    bool on = false;
    Instant exact_from;
    Instant until;
};

// Fills far beyond their orders can leave each of an account's gateways a debt of cash_max, and
// three of those would wrap Money into a credit. So this is kept exact, and only read as Money.
struct WideSum {
    WideMicros micros = 0;

    void operator+=(Money amount) { micros += amount.micros; }
    void operator-=(Money amount) { micros -= amount.micros; }
    operator Money() const {
        return {static_cast<std::int64_t>(
            std::clamp<WideMicros>(micros, -spent_max.micros, spent_max.micros))};
    }
};

struct AccountState {
    WideSum free;  // The sum over the seats that have reported.
    std::vector<SeatState> seats;

    Flow flow;
    Instant flow_at;
    Sample unlearned;
    LastSplit split;
    Wants wants;
    Watch watch;
    bool waiting = false;  // It is on the list of those that wait for a confirmation.

    // Every step of the reference prices reads these, for every account.
    std::uint64_t groups = 0;
    Terms terms;
    double good_until = 0;  // The odometer reading at which the choice's reach is used up.
    double review_at = 0;
    double review_at_spread = 0;
    bool leans = false;
    bool repricing = false;  // It is on one of the Repricer's lists.
    bool doubted = false;

    std::uint64_t terms_version = 0;
    BoundCache cache;
    Money prospect;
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

    [[nodiscard]] WideSum exact_exposure(const AccountBook& book) const {
        return {WideMicros{book.leased.micros} + book.own.total().micros - free.micros};
    }
    [[nodiscard]] Money exposure(const AccountBook& book) const { return exact_exposure(book); }
    // What gateways that this leader has never heard from hold may well be unspent.
    [[nodiscard]] Money known_exposure(const AccountBook& book) const {
        WideSum known = exact_exposure(book);
        for (Seat seat = 0; seat < book.stakes.size(); ++seat) {
            if (seat < seats.size() && seats[seat].reported) continue;
            known -= book.stakes[seat].held;
            known += book.stakes[seat].spent.total();
        }
        return known;
    }
};

}  // namespace headroom::ledger
