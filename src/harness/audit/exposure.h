// Follows what one account's orders and fills hold, step by step, whatever that is worth.
//
// Where the truth has two readings it keeps both, each the less flattering for its use:
//
//                                        `real`, for "had room"   `reserved`, for violations
//   an approval that never got out       ends when its gateway    ends when the shard reclaims
//                                        dies                     the budget
//   a surprise: a fill with no token,    counts once it is saved  binds once every recall
//   after a cancel, or beyond the order                           must have landed
#pragma once

#include "audit/orders.h"

namespace headroom::audit {

// What one step did.
struct Change {
    std::uint32_t order = no_approval;  // Its first approval.
    Swap real;
    Swap reserved;
    Lot fill;      // The part of a fill that its order still held.
    Lot surprise;  // The rest of it.
    Lot saved;     // A surprise, once it is saved.
};

class Exposure {
public:
    // If it `nets`, a spread is one order, under its last leg. Fills are always a leg's own.
    Exposure(const Story& story, const Orders& orders, bool nets = false);

    // For any step. One that concerns no order or fill changes nothing.
    Change take(const Step& step);
    [[nodiscard]] bool holds(const Check& check) const;
    // What the answer would change if it were an approval of `lot`.
    [[nodiscard]] Swap proposed(const Check& check, const Lot& lot);

    // The fills that have counted so far, and that runs up to this one are the first to see.
    template <class Visitor>
    void each_fill_seen_by(std::uint32_t run, Visitor&& visit) const {
        for (std::size_t i = absorbed_; i < parts_.size() && story_.fills[i].first_run <= run;
             ++i) {
            visit(static_cast<std::uint32_t>(i), parts_[i]);
        }
    }
    struct Parts {
        Lot fill;
        Lot surprise;
        bool is_saved = false;
        Money charge;
        Money surprise_charge;
    };

    // The same orders and fills by the system's own charges, each as if it stood alone.
    [[nodiscard]] Money charges() const { return charges_; }
    [[nodiscard]] std::uint32_t order_of(std::uint32_t approval) const {
        return links_[approval].first;
    }
    [[nodiscard]] Lot open_lot(std::uint32_t order) { return held_by(order).real; }
    // Some open order or unabsorbed fill was charged nothing.
    [[nodiscard]] bool holds_any_free() const { return free_ != 0; }
    [[nodiscard]] bool readings_differ() const { return differing_ != 0; }

    [[gnu::always_inline]] void fetch(std::uint32_t approval) const {
        prefetch(links_[approval]);
        prefetch(orders_.approvals[approval]);
    }

private:
    enum class State : std::uint8_t { waiting, live, abandoned, over };

    // An order is a list of its approvals. The first holds what they share.
    struct Link {
        std::uint32_t first = 0;
        std::uint32_t next = no_approval;
        Quantity filled = 0;
        State state = State::waiting;
        bool ended = false;
    };
    struct Held {
        Lot real;
        Lot reserved;
        Money charge;
    };

    [[nodiscard]] Held held_by(std::uint32_t first, const Approval* amend = nullptr);
    Change changed(std::uint32_t first, const Held& before);
    Change approve(std::uint32_t approval);
    Change take_event(const Step& step);
    Change take_fill(std::uint32_t index);
    Change take_saving(std::uint32_t index);
    void absorb(std::uint32_t run);

    const Story& story_;
    const Orders& orders_;
    const bool nets_;
    std::vector<Link> links_;   // By approval.
    std::vector<Parts> parts_;  // By fill.
    std::size_t absorbed_ = 0;  // The fills that completed runs have seen come first.
    Money charges_;
    std::int64_t differing_ = 0;
    std::int64_t free_ = 0;
};

}  // namespace headroom::audit
