// One account's exposure, recomputed order by order.
//
// Where the truth has two readings it keeps both, each the less flattering for its use:
//
//                                        real(), for "had room"   the balance, for overspend
//   an approval that never got out       ends when its gateway    ends when the shard reclaims
//                                        dies                     the budget
//   a fill with no token                 counts once it is saved  counts one lease later, when
//                                                                 every recall must have landed
#pragma once

#include "audit/balance.h"
#include "audit/orders.h"

namespace headroom::audit {

class Exposure {
public:
    Exposure(const Evidence& evidence, const Story& story, const Orders& orders);

    [[nodiscard]] Money real() const { return real_; }
    [[nodiscard]] Money absorbed() const { return absorbed_; }  // In all, so far.
    [[nodiscard]] Money ledger_charges() const { return ledger_charges_; }
    // The part of real() that would go if this run completed.
    [[nodiscard]] Money seen_by(std::uint32_t run) const;

    [[gnu::always_inline]] void fetch(std::uint32_t approval) const {
        prefetch(links_[approval]);
        prefetch(orders_.approvals[approval]);
    }
    void approve(std::int64_t called_ns, std::int64_t time_ns, std::uint32_t approval);
    void complete(const Limit& limit);
    // Any step that an exchange, a death or a reclaim caused.
    void take(const Step& step);

    void report_overspend(AccountId account, Findings& findings);

private:
    enum class State : std::uint8_t { waiting, live, abandoned, over };

    // An order is a list of its approvals. The first holds what they share.
    struct Link {
        std::uint32_t first = 0;
        std::uint32_t next = no_approval;
        std::int32_t filled = 0;
        State state = State::waiting;
        bool ended = false;
    };
    struct Held {
        Money real;
        Money reserved;
        Quantity closing = 0;
    };
    // The fills that one run is the first to see.
    struct Unabsorbed {
        Money real;
        Money reserved;
        Money ledger_charges;
        std::vector<std::pair<std::uint32_t, Quantity>> closing;
    };

    [[nodiscard]] Held held_by(std::uint32_t first);
    [[nodiscard]] Unabsorbed* waiting_room(const Fill& fill);
    Balance& closable(std::uint32_t position);
    void take_ledger_charge(const Step& step);
    void take_fill(std::int64_t time_ns, std::uint32_t index);
    void release(std::int64_t time_ns, std::uint32_t first, const Held& before, const Held& kept);

    const Evidence& evidence_;
    const Story& story_;
    const Orders& orders_;
    std::vector<Link> links_;             // By approval.
    std::vector<Unabsorbed> unabsorbed_;  // By run, and one more for fills that no run sees.
    std::uint32_t absorbed_runs_ = 0;
    Money limit_;
    Money real_;
    Money absorbed_;
    Money ledger_charges_;
    Balance money_;
    std::map<std::uint32_t, Balance> closing_;   // By position_key().
    std::map<std::uint32_t, Quantity> granted_;  // What the latest run lets each of those close.
};

}  // namespace headroom::audit
