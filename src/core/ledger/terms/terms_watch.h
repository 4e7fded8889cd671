// What a leader does about client terms unasked: it ends those whose time is up, and makes accounts
// close-only once they have lost their day's limit.
#pragma once

#include "ledger/budgets.h"
#include "ledger/terms/daily_loss.h"

namespace headroom::ledger {

class TermsWatch {
public:
    TermsWatch(Office& office, const Sessions& sessions, Budgets& budgets);

    void on_tick(Instant now);
    // Call it at once after anything that may have changed the terms.
    void on_changed(Instant now);
    void on_booked(std::span<const DropEvent> events);
    // Call it before the books have an exercise.
    void on_outcome(const Revision& revision);
    // Every gateway goes by the present terms, of all accounts or of this one.
    [[nodiscard]] bool are_in_force(std::optional<AccountId> id) const;
    // An AccountTermsView, or nothing if no terms bind it.
    [[nodiscard]] Buffer view_of(AccountId id) const;
    [[nodiscard]] TermsView view_of(const TermsQuery& query) const;

private:
    void watch_prices(Instant now);
    void lift_unlimited();
    void watch_losses(Instant now);
    // Gives how many holdings it has priced.
    std::size_t watch_loss(AccountId id, records::DaysStarted& starts,
                           records::LossesReached& reached);
    void judge_loss(AccountId id, DailyLoss loss, Money limit, records::LossesReached& reached);
    [[nodiscard]] HeldThrough held_by(AccountId id, const records::StartingEquity& start) const;

    Office& office_;
    const Sessions& sessions_;
    Budgets& budgets_;
    std::uint64_t version_;
    std::uint32_t day_;
    std::uint64_t in_force_ = 0;
    std::uint64_t lifted_at_ = 0;
    std::vector<AccountId> unvalued_;        // Their caps or their backing have changed.
    std::map<AccountId, HeldThrough> held_;  // At the last look.
    std::size_t next_place_ = 0;
    Instant pass_due_;
};

}  // namespace headroom::ledger
