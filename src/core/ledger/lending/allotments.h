// The leader's side of lending: what of each account's room is set aside for the lender.
//
// An allotment counts among the claims like any budget, and reaches the till only once it is saved.
// Loans are journalled after the event, so a leader that dies leaves some out. Its successor
// therefore holds what it inherits, and lends none of it, until every gateway has said what it owes
// or has been reclaimed, but for those that were barred from loans.
//
// What a gateway gives back is in the journal already, as its budget, so that goes to the till at
// once. The successor adds to its inheritance all that may have gone this way.
#pragma once

#include <deque>

#include "ledger/allocation/allocation.h"
#include "ledger/escrow/stakes.h"
#include "ledger/leases/sessions.h"
#include "ledger/lending/lender.h"

namespace headroom::ledger {

class Allotments {
public:
    // With no `lender` nothing is allotted.
    Allotments(Office& office, const Sessions& sessions, Lender* lender);
    ~Allotments();
    Allotments(const Allotments&) = delete;
    Allotments& operator=(const Allotments&) = delete;

    [[nodiscard]] bool has_lender() const { return till_ != nullptr; }
    [[nodiscard]] Till* till() const { return till_; }
    // Most gateways can expect a loan within an order's deadline.
    [[nodiscard]] bool are_quick(Instant now) const;

    void allot(AccountId id, Allocation& allocation, Money amount, const Fit& fit);
    // A gateway has just given this back.
    void relend(AccountId id, Allocation& allocation, Money amount);
    // It needs no round trip. The result is less than `most` if the rest has been lent.
    Money take_back(AccountId id, Allocation& allocation, Money most);
    // A loan that nobody asked for, and that is a grant at once. It may be less than `want`.
    Money top_up(AccountId id, Allocation& allocation, Seat seat, Money want);
    // The next loan that has been made. The caller passes it to book().
    [[nodiscard]] std::optional<Loan> next_loan();
    // Turns the loan into a grant, and returns the seat. That of a reclaimed gateway just ends.
    std::optional<Seat> book(const Loan& loan, Allocation& allocation);

    // The last leader may have lent what this seat gave back to one that has not spoken since.
    [[nodiscard]] bool may_have_relent(Seat seat) const;
    // If so, call these before the books have its first report, or its end. `fills` are the
    // account's. The result is what was added to the inheritance.
    Money hold_returns(Seat seat, const Usage& usage, std::span<const FillUsage> fills);
    void hold_budgets(Instant now, Seat seat);
    // True once, when it has become safe to free the money that was inherited.
    bool hear_borrowers();
    // The same for what is held by scenario, which the journal has for no single gateway.
    bool hear_heirs();
    [[nodiscard]] bool has_heard_heirs() const { return all_have_spoken_; }
    // Frees the account's part of that, if it is safe.
    void settle_inheritance(AccountId id, const Allocation& allocation);
    // Call it when all that was committed has been appended.
    void on_appended();
    // Fills the till with what has been saved since.
    void on_saved();

private:
    struct Deposit {
        journal::Index index = 0;
        AccountId account{};
        Money amount;
    };
    struct Unsaved {
        Money due;        // To the till.
        Money withdrawn;  // Of the deposits that wait, the oldest first.
    };

    Unsaved& unsaved_of(AccountId id);
    // How many gateways may have loans of an earlier leader that the books lack.
    [[nodiscard]] std::ptrdiff_t unheard_borrowers() const;

    Office& office_;
    Stakes stakes_{office_};
    const Sessions& sessions_;
    Till* till_;
    const bool spins_;
    bool knows_all_loans_ = false;
    bool all_have_spoken_ = false;
    std::deque<Deposit> deposits_;
    std::size_t appended_ = 0;      // So many of them know their index.
    std::vector<Unsaved> unsaved_;  // By place.
};

}  // namespace headroom::ledger
