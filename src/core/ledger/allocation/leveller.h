// Keeps an account's budget between the ledger's pool and the gateways' stocks. Budget always goes
// through the pool: the giver has returned it before the taker gets it.
#pragma once

#include "ledger/account_state.h"
#include "ledger/allocation/agenda.h"
#include "ledger/allocation/stocker.h"
#include "ledger/leases/sessions.h"
#include "ledger/lending/allotments.h"
#include "ledger/policies.h"

namespace headroom::ledger {

class Leveller {
public:
    Leveller(Office& office, Sessions& sessions, Allotments& allotments, Escrow& escrow,
             const Policies& policies, const model::Model& model)
        : office_(office),
          stakes_(office),
          sessions_(sessions),
          allotments_(allotments),
          escrow_(escrow),
          policies_(policies),
          model_(model) {}

    // Notes which seats can take part. Call it before each batch of level().
    void begin_round(Instant now);

    [[nodiscard]] bool are_loans_quick() const { return everyone_.loans == Loans::quick; }

    // A new session starts from what the gateway has reported, with no recall under way.
    void on_session(Seat seat, AccountId id, Allocation& allocation);
    // Call these before on_usage() for the same report, and the first before the escrow has it.
    void on_scenario_usage(Instant now, Seat seat, const ScenarioUsage& usage,
                           Allocation& allocation);
    void on_fills(Seat seat, const FillUsage& fills, Allocation& allocation);
    void on_usage(Instant now, Seat seat, const Usage& usage, bool is_first, AccountState& state);
    // Only the books' part of those two. They give what has newly filled, and gone back.
    Money book_fills(Seat seat, const FillUsage& fills);
    Money book_usage(Seat seat, const Usage& usage);
    void on_shortage(Instant now, Seat seat, const Shortage& shortage, const model::CellMap& cells,
                     std::span<const ByScenario> spreads, AccountState& state);
    // True if the lender has just run low.
    bool on_loan(const Loan& loan, Allocation& allocation);
    // True if the account need not be levelled at once. Then take_due() will name it.
    bool puts_off(Instant now, AccountId id, const AccountState& state);
    // The free budget of dead gateways that wait for an exchange. Call it before a review.
    void write_off_stranded(Allocation& allocation) const;
    static void on_reclaimed(Seat seat, Allocation& allocation);

    // Call each straight after a review of the account. The first is true if it needs another.
    bool level_stocks(Instant now, AccountId id, AccountState& state);
    void level(Instant now, AccountId id, Safety& safety, Allocation& allocation);
    // After any other review. It only fills a busy account's till, if that lacks half.
    void refill(AccountId id, const Fit& fit, Allocation& allocation);
    void level_again(Instant at, AccountId id);
    void leave_no_stock(Seat seat, AccountId id, Allocation& allocation);
    void make_casual(AccountId id, Allocation& allocation);
    // The next account that must be levelled although nobody has reported on it.
    std::optional<AccountId> take_due(Instant now);

    // Adds the account's budget to the update, and any new stock.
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

    void let_keep(SeatState& seated, Money loan, const Allocation& allocation) const;
    void learn_flow(Instant now, Allocation& allocation);
    static void note_probes(Seat seat, const Usage& usage, Allocation& allocation);
    void cover_debts(AccountId id, const Fit& fit, Allocation& allocation);
    // The gateway holds some of it that no open order does.
    [[nodiscard]] bool has_right(AccountId id, Seat seat, Right right) const;
    void take_roster(const Allocation& allocation);
    void mark_changed(Seat seat, AccountId id, Allocation& allocation);

    // In leveller_moves.cpp.
    [[nodiscard]] static double pool_of(const Fit& fit, const Allocation& allocation);
    [[nodiscard]] bool split_stands(Instant now, const Allocation& allocation, double pool) const;
    double fill_shares(AccountId id, const Allocation& allocation);
    double set_pads(AccountId id, const Allocation& allocation, double spare);
    Needs set_marks(Allocation& allocation, double spare) const;
    void split(Instant now, AccountId id, const Fit& fit, Allocation& allocation, double pool);
    void recall(AccountId id, Allocation& allocation, const Needs& needs, double least,
                double pool);
    Money grant(AccountId id, const Fit& fit, Allocation& allocation, Money pool, Money unclaimed,
                Money kept);
    void tell_gaps(AccountId id, Allocation& allocation);
    [[nodiscard]] static double claims_max(const Fit& fit);
    void relend(AccountId id, const Fit& fit, Allocation& allocation, Money spared);
    void top_up(Seat seat, const Usage& usage, const Fit& fit, Allocation& allocation);
    void restock(AccountId id, const Fit& fit, Allocation& allocation, double claimed);

    // In leveller_advice.cpp.
    void advise_plainly(AccountId id, const Safety& safety, Allocation& allocation);
    void advise_sharply(Instant now, AccountId id, const Safety& safety, Allocation& allocation,
                        double spare);
    void advise_beyond_probes(Instant now, AccountId id, const Safety& safety,
                              Allocation& allocation);
    void tell_spare(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                    double spare);
    void set_watches(AccountId id, Allocation& allocation);

    const Office& office_;
    Stakes stakes_;
    Sessions& sessions_;
    Allotments& allotments_;
    Escrow& escrow_;
    const Policies& policies_;
    const model::Model& model_;
    std::vector<Seat> stranded_;
    Roster roster_;  // Of the account in hand.
    Roster everyone_;
    std::uint64_t rosters_ = 0;  // It grows when that changes.
    Stocker stocker_{office_, sessions_, escrow_, roster_, model_};
    std::vector<Share> shares_;  // As its seats, and then the expected.
    std::vector<Gap> gaps_;
    Agenda alarms_;
    Instant told_until_;  // What tell_spare() has sent is paid for by then.
};

}  // namespace headroom::ledger
