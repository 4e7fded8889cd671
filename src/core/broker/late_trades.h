// Tells the trades that may be from before one of shard 0's cutoffs. Only the venue's own time or
// date proves that one is later.
//
// An adapter hears of a cutoff a moment after the ledgers have taken it, and a load is worked out
// from books that were read earlier still. So it keeps what it has booked meanwhile, and looks at
// that again.
#pragma once

#include <deque>

#include "broker/bookings.h"
#include "protocol/cutoffs.h"

namespace headroom::broker {

class LateTrades {
public:
    struct Booked {
        Instant at;
        adapter::Event event;  // With its order's account, if it has an order.
    };
    struct Saved {
        Cutoffs stated;
        // What the adapter has worked out itself: the last load by its own clock, or else what the
        // books of an earlier version had.
        Cutoffs inherited;
        std::vector<Booked> unconfirmed;
        bool has_answered = false;
        bool has_heard_since = false;
        std::int64_t answered_s = 0;
        FormerSymbols former_symbols;
    };

    LateTrades(const Reference& reference, SecurityIndex& securities)
        : reference_(reference), securities_(securities) {}

    [[nodiscard]] bool may_be_late(const adapter::Event& trade);
    [[nodiscard]] const Cutoffs& cutoffs() const { return stated_; }
    // It has come with an edition that this adapter has yet to learn, and is not `known`.
    [[nodiscard]] bool is_new(const Cutoff& cutoff, const Cutoff* known) const;
    // Gives a report to be held for each trade that has been booked and should not have been.
    std::vector<adapter::Event> on_stated(const Cutoffs& cutoffs);

    // Likewise, once the reference data has the new names.
    std::vector<adapter::Event> on_renamed(const std::vector<std::string>& symbols, bool is_load,
                                           std::int64_t wall_s);
    [[nodiscard]] const FormerSymbols& former_symbols() const { return former_symbols_; }

    void on_booked(Instant now, adapter::Event trade);
    // A tool has been told that nothing is unsettled. It reads the books after that.
    void on_answered(std::int64_t wall_s);
    [[nodiscard]] bool expects_cutoff() const { return has_answered_ && !has_heard_since_; }
    void on_tick(Instant now, ReferenceHeard heard);

    [[nodiscard]] const std::deque<Booked>& unconfirmed() const { return unconfirmed_; }
    // It grows by one with each.
    [[nodiscard]] std::uint64_t unconfirmed_end() const { return unconfirmed_end_; }
    [[nodiscard]] Saved save_the_rest() const {
        return {stated_,     inherited_,     {}, has_answered_, has_heard_since_,
                answered_s_, former_symbols_};
    }
    [[nodiscard]] Saved save() const;
    void restore(Saved saved);

private:
    const Reference& reference_;
    SecurityIndex& securities_;
    Cutoffs stated_;
    Cutoffs inherited_;
    FormerSymbols former_symbols_;
    std::deque<Booked> unconfirmed_;
    std::uint64_t unconfirmed_end_ = 0;
    bool has_answered_ = false;     // On this night.
    bool has_heard_since_ = false;  // Of a cutoff.
    std::int64_t answered_s_ = 0;
};

// A split's cutoff is the opening of a day, and any other may follow a trade within its second.
bool may_precede(const adapter::Event& trade, const Cutoff* cutoff, bool is_split = false);

// The day of a trade. It is unknown if the venue doesn't say.
Date date_of(const adapter::Event& trade);

}  // namespace headroom::broker
