// Moves an account's budget between the ledger's pool and the gateways, toward the split policy's
// targets. Budget always goes through the pool: the giver has returned it before the taker gets it.
#pragma once

#include "ledger/account_state.h"
#include "ledger/agenda.h"
#include "ledger/sessions.h"

namespace headroom::ledger {

class Leveller {
public:
    Leveller(Office& office, Sessions& sessions, const Policies& policies)
        : office_(office), sessions_(sessions), policies_(policies) {}

    // Notes which seats can take part. Call it before each batch of level().
    void begin_round(Instant now);
    void on_usage(Instant now, Seat seat, const Usage& usage, AccountState& state);
    void on_closing_usage(Seat seat, const ClosingUsage& usage, const AccountState& state);
    // A new session starts from what the gateway has reported, with no recall under way.
    void on_session(Seat seat, AccountId id, AccountState& state);
    void level(Instant now, AccountId id, AccountState& state, Money ceiling);
    // The next account that must be levelled although nobody has reported on it.
    std::optional<AccountId> take_due(Instant now);

    [[nodiscard]] Budget take_budget(Seat seat, AccountId id, AccountState& state) const;

private:
    struct Gap {  // Between a share and its target.
        int urgency = 0;
        double amount = 0;
        std::size_t place = 0;

        friend auto operator<=>(const Gap&, const Gap&) = default;
    };

    void learn_flow(Instant now, const AccountBook& book, AccountState& state);
    [[nodiscard]] bool split_stands(Instant now, const AccountBook& book, const AccountState& state,
                                    Money pool) const;
    double fill_shares(const AccountState& state);
    void recall(AccountId id, AccountState& state, double amount, bool overdrawn);
    Money grant(AccountId id, AccountState& state, Money pool, double reserve);
    static float plain_room(Money limit);
    void advise_of_room(Instant now, AccountId id, AccountState& state);
    void set_watches(AccountId id, AccountState& state);
    void level_again(Instant at, AccountId id);
    void mark_changed(Seat seat, AccountId id, SeatState& state);

    Office& office_;
    Sessions& sessions_;
    const Policies& policies_;
    std::vector<Seat> seats_;     // The responsive ones.
    std::size_t expected_ = 0;    // Gateways that have no seat yet, for which room is kept.
    std::uint64_t roster_ = 0;    // It grows when those two change.
    std::vector<double> visits_;  // By seat: how often an account has turned up there afresh.
    std::vector<Share> blank_shares_;
    std::vector<Share> shares_;  // As seats_, and then the expected.
    std::vector<Gap> gaps_;
    Agenda alarms_;
};

}  // namespace headroom::ledger
