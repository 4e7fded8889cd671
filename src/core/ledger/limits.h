// Keeps each account's limit and terms in step with its runs, the operators and prices.
//
// A lower limit takes two steps. If what is held doesn't fit, granting stops and free budget is
// recalled. If that isn't enough, the account is frozen on every gateway, and the limit takes
// effect once all have confirmed or outlived their lease.
#pragma once

#include "ledger/account_state.h"
#include "ledger/sessions.h"

namespace headroom::ledger {

class Limits {
public:
    Limits(Office& office, const Sessions& sessions, const ReferencePrices& prices,
           const OrderMarks& marks, const Policies& policies)
        : office_(office),
          sessions_(sessions),
          prices_(prices),
          marks_(marks),
          policies_(policies) {}

    void review(Instant now, AccountId id, AccountState& state);
    // In place of a review after a step: cuts the cover to what is left of the reach.
    void narrow_cover(AccountId id, AccountState& state);
    // The most that the account's gateways should hold now.
    [[nodiscard]] static Money ceiling(const AccountState& state);
    // Whether the account needs another review even if nothing is reported.
    [[nodiscard]] static bool is_waiting(const AccountState& state) {
        return state.pending_ceiling ||
               (state.awaited_version != 0 && state.choice.capacity > state.capacity_in_force);
    }

    // Both lists grow until the caller clears them.
    std::vector<AccountTerms> changed_terms;
    std::vector<AccountCancel> cancels;

private:
    void settle_limit(Instant now, AccountId id, AccountState& state);
    void choose_terms(Instant now, AccountId id, AccountState& state);
    void set_terms(AccountId id, AccountState& state, Terms terms);
    void raise_capacity(AccountState& state);
    Reason stop_of(AccountId id, const AccountState& state) const;
    void watch_deficit(Instant now, AccountId id, AccountState& state);

    Office& office_;
    const Sessions& sessions_;
    const ReferencePrices& prices_;
    const OrderMarks& marks_;
    const Policies& policies_;
};

std::uint64_t price_groups_of(const model::Outcome& outcome);

}  // namespace headroom::ledger
