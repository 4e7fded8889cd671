// Keeps an account's budget between the ledger's pool and the gateways' stocks. Budget always goes
// through the pool: the giver has returned it before the taker gets it.
// So does the weight that says how much of the account's slack a gateway may use.
#pragma once

#include "ledger/account_state.h"
#include "ledger/allocation/agenda.h"
#include "ledger/leases/sessions.h"
#include "ledger/lending/allotments.h"
#include "ledger/policies.h"

namespace headroom::ledger {

class Leveller {
public:
    Leveller(Office& office, Sessions& sessions, Allotments& allotments, const Policies& policies,
             const model::Model& model)
        : office_(office),
          sessions_(sessions),
          allotments_(allotments),
          policies_(policies),
          model_(model) {}

    // Notes which seats can take part. Call it before each batch of level().
    void begin_round(Instant now);

    // A new session starts from what the gateway has reported, with no recall under way.
    void on_session(Seat seat, AccountId id, Allocation& allocation);
    // Call it before on_usage() for the same report.
    void on_fills(Seat seat, const FillUsage& fills, Allocation& allocation);
    // True if the account should be levelled at once. Otherwise take_due() will name it.
    bool on_usage(Instant now, Seat seat, const Usage& usage, bool is_first,
                  Allocation& allocation);
    void on_shortage(Instant now, Seat seat, const Shortage& shortage, AccountState& state);
    void on_loan(const Loan& loan, Allocation& allocation);
    void on_new_slack(AccountId id, Allocation& allocation);
    // Call it just after on_usage(). It gives how much more slope the books have for that.
    double note_slope(Seat seat, const Usage& usage, Allocation& allocation);
    // Call it once all terms that a gateway may have allow for the slopes in the books.
    void answer_notes(AccountId id, Allocation& allocation);
    // The free budget of dead gateways that wait for an exchange. Call it before a review.
    void write_off_stranded(Allocation& allocation) const;
    static void on_reclaimed(Seat seat, Allocation& allocation);

    // Call it straight after the account's review.
    void level(Instant now, AccountId id, Safety& safety, Allocation& allocation);
    // The next account that must be levelled although nobody has reported on it.
    std::optional<AccountId> take_due(Instant now);

    // Adds the account's budget to the update, and its slack if the gateway lacks that.
    void add_budget(Seat seat, AccountId id, AccountState& state, BudgetUpdate& update) const;

private:
    // A message to each of so many costs little.
    static constexpr std::size_t few_gateways = 8;

    struct Gap {  // Between a share and its target.
        int urgency = 0;
        double amount = 0;
        std::size_t place = 0;

        friend auto operator<=>(const Gap&, const Gap&) = default;
    };

    struct Needs {
        double urgent = 0;   // Worth a recall.
        double all = 0;      // To bring the low shares to their targets.
        double reserve = 0;  // What the split leaves in the pool.
    };

    void learn_flow(Instant now, Allocation& allocation);
    void cover_debts(AccountId id, Allocation& allocation);
    // The gateway holds some of it that no open order does.
    [[nodiscard]] bool has_right(AccountId id, Seat seat, Right right) const;
    void level_again(Instant at, AccountId id);
    void mark_changed(Seat seat, AccountId id, Allocation& allocation);

    // In leveller_moves.cpp.
    [[nodiscard]] static double pool_of(const Fit& fit, const Allocation& allocation);
    [[nodiscard]] bool split_stands(Instant now, const Allocation& allocation, double pool) const;
    double fill_shares(AccountId id, const Allocation& allocation);
    Needs set_marks(Allocation& allocation, double spare) const;
    void split(Instant now, AccountId id, const Fit& fit, Allocation& allocation, double pool);
    void recall(AccountId id, Allocation& allocation, const Needs& needs, double least,
                double pool);
    Money grant(AccountId id, Allocation& allocation, Money pool, Money unclaimed, Money kept);
    void restock(AccountId id, const Fit& fit, Allocation& allocation, double claimed);

    // In leveller_weights.cpp.
    ScenarioSeat& scenario_seat(Seat seat, Allocation& allocation) const;
    void note_scenario_use(Seat seat, const Usage& usage, bool is_first, Allocation& allocation);
    [[nodiscard]] double earmark_in(AccountId id, Seat seat, std::size_t probe) const;
    void weigh_want(AccountId id, Want& want, const Safety& safety, Allocation& allocation) const;
    [[nodiscard]] int spare_weight(const Allocation& allocation) const;
    void aim_weights(const Allocation& allocation, double lent);
    [[nodiscard]] double weight_owed(AccountId id, Seat seat, const Safety& safety,
                                     const Allocation& allocation) const;
    void serve_wants(AccountId id, const Safety& safety, const Allocation& allocation);
    [[nodiscard]] bool needs_earmarks(Instant now, const Want& want, const Safety& safety,
                                      const Allocation& allocation) const;
    bool ask_for_earmarks(AccountId id, Allocation& allocation);
    void level_weights(Instant now, AccountId id, const Safety& safety, Allocation& allocation);

    // In leveller_advice.cpp.
    void advise_plainly(AccountId id, const Safety& safety, Allocation& allocation);
    void advise_sharply(Instant now, AccountId id, const Safety& safety, Allocation& allocation,
                        double spare);
    void tell_spare(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                    double spare);
    void set_watches(AccountId id, Allocation& allocation);

    Office& office_;
    Sessions& sessions_;
    Allotments& allotments_;
    const Policies& policies_;
    const model::Model& model_;
    std::vector<Seat> stranded_;
    std::vector<Seat> seats_;   // The responsive ones.
    std::size_t expected_ = 0;  // Gateways that have no seat yet, for which room is kept.
    Loans loans_ = Loans::far;
    std::uint64_t roster_ = 0;   // It grows when those three change.
    std::vector<Share> shares_;  // As seats_, and then the expected.
    std::vector<double> aims_;   // As seats_: parts of the whole weight.
    std::vector<Gap> gaps_;
    Agenda alarms_;
    Instant told_until_;  // What tell_spare() has sent is paid for by then.
};

}  // namespace headroom::ledger
