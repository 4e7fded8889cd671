// Decides which accounts are looked at when, and turns what changed into updates for gateways.
//
// However many accounts are short, a gateway gets one message a tick.
#pragma once

#include "ledger/agenda.h"
#include "ledger/leveller.h"
#include "ledger/repricer.h"
#include "prices/client.h"

namespace headroom::ledger {

class Budgets {
public:
    Budgets(Office& office, Sessions& sessions, const Policies& policies, prices::Client& market,
            Instant now);

    void on_report(Instant now, Seat seat, const BudgetReport& report);
    void on_prices(std::span<const InstrumentId> changed) {
        prices_.notice(market_.prices(), changed);
    }
    void on_run(Instant now, records::RunCompleted run);
    // Has the account levelled soon, as when the ledger has charged it itself.
    void touch(Instant now, AccountId id);
    // An operator has changed this account and no other.
    void on_account_changed(Instant now, AccountId id);
    // An operator has changed the rules or the reference data, or halted many accounts.
    void on_standing_changed(Instant now);
    void on_reclaimed(Seat seat);

    // Reviews and levels what is due. True if there is more than fits in one call.
    bool work(Instant now);
    // Call it when all that was committed has been appended.
    void send_updates(Instant now);

    [[nodiscard]] const AccountState& state(AccountId id) const {
        return states_[office_.books.place_of(id)];
    }
    [[nodiscard]] AccountState& state(AccountId id) { return states_[office_.books.place_of(id)]; }
    [[nodiscard]] const ReferencePrices& prices() const { return prices_; }

private:
    void review(Instant now, AccountId id);
    void level(Instant now, AccountId id);
    bool review_in_turn(Instant now);
    void follow_prices(Instant now);
    Rules take_rules(Session& session) const;
    void fill_first_update(Seat seat, BudgetUpdate& update);

    Office& office_;
    Sessions& sessions_;
    prices::Client& market_;
    ReferencePrices prices_;
    OrderMarks marks_;
    Limits limits_;
    Leveller leveller_;
    std::vector<AccountState> states_;
    Repricer repricer_;
    // When a shock makes all accounts wait to be levelled, those whose next order is due soonest go
    // first, and none waits for ever.
    Agenda agenda_;
    std::vector<AccountId> waiting_;  // These wait for a confirmation or a recall.
    std::uint64_t reviews_ = 0;       // Every account also has its turn.
    std::uint64_t hurry_until_review_ = 0;
    Instant turn_due_;
    bool rules_changed_ = false;
    std::vector<ReferencePrice> moved_prices_;
    BudgetUpdate update_;
};

}  // namespace headroom::ledger
