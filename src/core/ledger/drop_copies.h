// Takes each exchange's drop copy into the journal, and confirms it only once it is saved there.
#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

class TermsWatch;

class DropCopies {
public:
    DropCopies(Office& office, Budgets& budgets, TermsWatch& terms, const Policies& policies,
               std::uint32_t node, Instant now);

    void on_batch(Instant now, std::uint32_t exchange, const DropBatch& batch);
    // Of the giver's drop copy, for accounts that have arrived.
    void take_passed(Instant now, std::uint32_t exchange, std::vector<DropEvent> events);
    // Books a slice of what is waiting. True if there is more.
    bool book_more(Instant now);
    void on_detour_taken(Instant now) { standby_heard_at_ = now; }
    // Books the held fills whose accounts and instruments have been imported.
    void book_held(Instant now);
    void confirm(Instant now);
    [[nodiscard]] std::size_t exchanges_heard(Instant now) const;
    // The books have all that had come from every exchange by then.
    [[nodiscard]] Instant all_booked_until() const;
    // Neither an exchange nor any standby answers, so the fault is most likely this node's.
    [[nodiscard]] bool is_stranded(Instant now) const;

private:
    struct Stream {
        std::uint64_t confirmed = 0;
        Instant confirmed_at;
        // A confirmation waits for the journal. These are one that may still, and one that has
        // left.
        std::uint64_t leaving = 0;
        journal::Index leaving_after = 0;
        std::uint64_t left = 0;
        Instant repeated_at;  // The exchange sent again what had been confirmed to it.
        Instant heard_at;
        Instant booked_until;
        std::uint32_t via = 0;  // The ledger node that talks to the exchange. See detour.h.
        Instant via_since;
        std::uint32_t routes_failed = 0;
        bool has_gap = false;
        std::uint32_t edition_at_loss = 0;
        Incarnation awaited{};  // Its list comes next, so it must be sealed first.
        Instant clock;          // The exchange's, in the batch that came at `clock_read_at`.
        std::optional<Instant> clock_read_at;
    };

    struct Waiting {
        std::uint32_t exchange = 0;
        Instant came_at;
        bool is_last = false;  // Of the parts of the batch that came.
        DropBatch batch;
    };

    void read(Instant now, std::uint32_t exchange, const DropBatch& batch);
    [[nodiscard]] bool is_next_within_slice() const;
    void read_next(Instant now);
    void choose_route(Instant now, Stream& stream) const;
    [[nodiscard]] ExchangeRoute route_of(Instant now, const Stream& stream) const;
    void take(Instant now, std::uint32_t exchange, std::span<const DropEvent> events,
              std::vector<NamedEvent> names);
    void on_booked(Instant now, std::vector<DropEvent> news);
    void stop_firm(Instant now, const std::string& why, std::string_view advice);
    void skip(Instant now, std::uint32_t exchange, const DropsGone& gone);
    [[nodiscard]] bool is_unsealed(Incarnation incarnation) const;
    void prepare(DropEvent& event);
    void alert_unbooked(const DropEvent& fill) const;
    [[nodiscard]] Money unit_charge_of(const DropEvent& event) const;

    Office& office_;
    Budgets& budgets_;
    TermsWatch& terms_;
    std::uint32_t node_;
    const std::size_t slice_;
    std::size_t slice_left_ = 0;  // So many events may be booked as they come, until book_more().
    std::deque<Waiting> waiting_;
    std::vector<Waiting> held_up_;  // See MoveBook::holds_up().
    Instant standby_heard_at_;
    std::optional<std::pair<Extent, std::uint32_t>> held_tried_at_;  // With the edition.
    std::vector<Stream> streams_;
};

}  // namespace headroom::ledger
