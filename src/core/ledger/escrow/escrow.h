// Room leaves the ledger through here, and money through Stakes. Others only propose. The rule is:
//
//   money that is claimed + what is held by scenario[s] + the lender's drawer[s]  <=  room[s]
//
// Money is journalled as it moves. What moves by scenario is not. Only its ceiling is, ahead:
//
//   what is held by scenario[s] + the lender's drawer[s]  <=  ceiling[s]
//
// and the same for slope. So what one gateway returns is lent to another with no sync, and a new
// leader takes all of the ceiling that is not reported to be with the gateways that it can't hear.
#pragma once

#include <deque>

#include "ledger/escrow/pool.h"
#include "ledger/leases/sessions.h"
#include "ledger/lending/till.h"

namespace headroom::ledger {

// How high a ceiling is worth having.
struct CeilingWish {
    double level = 0;  // It has so much of the room above this:
    double part = 0;
    double slope = 0;  // For orders that are steeper than what they lose.
    // Slope that is not in use counts against a late word too. There is no more of that than this,
    // beside a part of what is in use.
    double idle_slope_max = HUGE_VAL;
};

class Escrow {
public:
    // With no `till`, nothing is lent by scenario but stocks.
    Escrow(Office& office, const Sessions& sessions, Till* till);

    // Null for an account that is counted in money alone, as most are.
    [[nodiscard]] const Pool* pool(AccountId id) const {
        const Entry* entry = find(id);
        return entry != nullptr ? &entry->pool : nullptr;
    }
    // The slope that gateways may have or get beside their money: all of them, and one.
    [[nodiscard]] double slope_max(AccountId id) const {
        const Entry* entry = find(id);
        return entry != nullptr ? entry->slope_max : 0;
    }
    [[nodiscard]] double slope_of(AccountId id, Seat seat) const {
        const Entry* entry = find(id);
        return entry != nullptr ? entry->pool.slope_of(seat) : 0;
    }
    // The lender leaves at least this much of the room in every scenario that it lends in.
    [[nodiscard]] double kept(AccountId id) const {
        const Entry* entry = find(id);
        return entry != nullptr && till_ != nullptr ? entry->kept : HUGE_VAL;
    }
    // It could have more, once the journal or the terms have caught up.
    [[nodiscard]] bool is_held_back(AccountId id) const {
        const Entry* entry = find(id);
        return entry != nullptr && entry->is_held_back;
    }

    // Call it before anything of a report goes into the books.
    void book_loans();
    // `returned` is the money that the same report gives back. True if slope_max() has grown.
    bool on_usage(Seat seat, const ScenarioUsage& usage, Money returned, bool is_first);
    // A session's first report has nothing by scenario for the account.
    void on_nothing_held(Seat seat, AccountId id);
    // For one account whose use has been read, and for all once the whole report has.
    void on_settled(Seat seat, std::uint64_t settled, AccountId id);
    void on_settled(Seat seat, std::uint64_t settled);
    void on_reclaimed(Seat seat);
    // Every gateway has reported to this leader, or has been reclaimed.
    void end_inheritance();
    // For a seat that is barred from loans, once its last are booked.
    void note_holdings(Seat seat);
    // True once, when the books have such a note of every gateway that has yet to report.
    bool bound_inheritance();
    // Those whose pools have changed. It grows until the caller clears it.
    std::vector<AccountId> changed;
    std::vector<std::pair<Seat, AccountId>> borrowed;  // Likewise.

    // The steps of a review. This one is true if the pool has changed since the last call.
    bool take_change(AccountId id);
    void on_new_room(AccountId id);
    // It has just been committed. The lender gets no more until it is saved.
    void on_new_limit(AccountId id);
    // Takes from the lender what is beyond this. Whatever it lent before is in the pool afterwards.
    void tighten(AccountId id, const model::Losses& room, double kept);
    void set_ceiling(AccountId id, const model::Losses& room, const CeilingWish& wish);
    // Gives the lender all that the bound and the ceiling allow.
    void offer(AccountId id, const model::Losses& room, const Bound& bound);

    // False, and nothing changes, if the stock doesn't fit or the last has not been answered.
    bool grant_stock(AccountId id, Seat seat, const ByScenario& stock, const model::Losses& room,
                     const Bound& bound);
    // Null unless the seat has a stock that is yet to be sent.
    const ByScenario* take_stock(AccountId id, Seat seat);

private:
    struct Entry {
        double kept = HUGE_VAL;  // Minus infinity, once the room or the pool has changed.
        double slope_max = 0;
        journal::Index rests_on = 0;
        bool has_changed = true;
        bool is_held_back = false;
        Pool pool;
    };
    struct Borrower {
        std::uint64_t settled = 0;
        std::deque<std::pair<std::uint64_t, AccountId>> loans;  // By number, ascending.
    };

    [[nodiscard]] Entry* find(AccountId id) const {
        const std::size_t place = office_.books.place_of(id);
        return place < entries_.size() ? entries_[place].get() : nullptr;
    }
    Entry& open(AccountId id);
    Borrower& borrower(Seat seat);
    void note_change(AccountId id, Entry& entry);
    template <class Change>
    void change_drawer(AccountId id, Change change);
    void write_ceiling(AccountId id, Entry& entry, const model::Losses& wanted, double slope);
    bool keep_under_ceiling(AccountId id, Entry& entry);

    Office& office_;
    const Sessions& sessions_;
    Till* const till_;
    bool is_bounded_ = false;
    std::vector<std::unique_ptr<Entry>> entries_;  // By place.
    std::vector<Borrower> borrowers_;              // By seat.
};

}  // namespace headroom::ledger
