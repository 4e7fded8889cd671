// One incarnation's budgets: for each account, what it was granted and what its open orders use.
//
// The spendable part of a budget sits on the Board, where the check takes an order's whole charge
// from it. These books follow a moment behind, from the ring, and give back what it doesn't need.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/prefetch.h"
#include "gateway/purse.h"
#include "gateway/ring.h"

namespace headroom::gateway {

class Purses {
public:
    explicit Purses(Board& board);
    // Takes all of this incarnation's money and gaps off the Board.
    ~Purses();
    Purses(const Purses&) = delete;
    Purses& operator=(const Purses&) = delete;

    // For a change that the next settling must look at.
    Purse& touch(AccountId account) {
        Purse& purse = purses_[raw(account)];
        if (!std::exchange(purse.touched, true)) touched_.push_back(account);
        return purse;
    }

    [[nodiscard]] std::span<const AccountId> touched() const { return touched_; }
    [[nodiscard]] std::size_t size() const { return purses_.size(); }
    // The uplift must cover what prices have added to open orders, and a reserve for further moves.
    void set_uplift(AccountId account, double risen, double reserve);

    // An answer or a wish for a known account. An approval's charge is already off the Board.
    void on_order(const RingRecord& record);
    // An order was refused for want of budget. Only if that is news for the ledger is it worth
    // working out its losses, for on_shortage().
    [[nodiscard]] bool on_refusal(AccountId account, Money charge, bool waiting);
    void on_shortage(AccountId account, InstrumentId instrument, const Prospect& order,
                     bool waiting);
    // `instrument` is any leg's.
    void on_shortage(AccountId account, InstrumentId instrument, const Netted& spread,
                     bool waiting);
    // The ledger nets the fill, so its charge leaves the budget. `held` includes any rise since.
    void on_fill(AccountId account, InstrumentId instrument, VenueId venue, Money charge,
                 Money held);

    // Call it before on_budget() for the same update.
    void on_repayment(const Repayment& repayment);
    void on_budget(const Budget& budget);
    void on_stock(AccountId account, const ByScenario& stock) {
        tally_of(account).set_stock(stock);
    }
    void on_stop(AccountId account);
    // The gateway is no holder now, so no advice is kept up. `is_saved` goes for all that it
    // reported.
    void on_dismissal(AccountId account, bool is_saved);

    // Accounts whose tallies are blank, and must be given their open orders. Call it before
    // settle().
    void take_pressed(std::vector<AccountId>& pressed);
    // Brings the Board up to date, meets recalls, and decides what the ledger must hear about.
    void settle();

    void make_due(AccountId account);
    // Has every account reported at least once a second, however little has changed.
    void refresh_in_turn(Instant now);
    [[nodiscard]] bool holds_any(AccountId account) const {
        const Purse& purse = purses_[raw(account)];
        return purse.granted != purse.returned || purse.charges != 0;
    }
    // These two are for a new session. A brief report has only what is due or owed, and what no
    // journal has.
    void report(AccountId account);
    // From a brief report until this, small news waits, so that a successor has less to read.
    void on_update(std::uint32_t shard) { hushed_[shard] = false; }
    void report_all(std::uint32_t shard, bool is_brief = false);
    // Some accounts have other shards now.
    void on_moves();
    [[nodiscard]] Total filled(AccountId account, std::uint32_t exchange) {
        return fills_of(account, exchange).filled;
    }
    // Call it just after settle().
    void take_usage(std::uint32_t shard, BudgetReport& report);

    [[nodiscard]] const Purse& operator[](AccountId account) const { return purses_[raw(account)]; }
    [[nodiscard]] Book& book(AccountId account) { return purses_[raw(account)].book; }
    void prefetch(AccountId account) const { purses_[raw(account)].prefetch(); }
    // It needs what that has fetched, and the account's ScenarioLine.
    void prefetch_tally(AccountId account) const;
    // The lists that every turn begins again.
    void prefetch() const {
        prefetch_to_read(touched_.data());
        prefetch_start(due_);
    }
    void prefetch_fills(AccountId account) const {
        prefetch_to_read(&purses_[raw(account)].borrowed);
        prefetch_to_read(&fills_[raw(account)]);
    }

private:
    // As in a FillUsage.
    struct Fills {
        Total filled;
        Total risen;
    };

    [[nodiscard]] bool is_stopped(AccountId account) const;
    // Null if the order would fit now, or a dearer one is noted.
    Shortage* note_shortage(AccountId account, double cost, double whole, bool waiting);
    Tally& tally_of(AccountId account);
    void set_counting(AccountId account, bool counting);
    void prefetch_to_settle(std::span<const AccountId> accounts) const;
    void settle(AccountId account, Purse& purse);
    void take_loan(const RingRecord& approval, Purse& purse);
    void publish_gaps(AccountId account, Purse& purse);
    [[nodiscard]] Money advance_of(AccountId account, Purse& purse);
    void give_back(AccountId account, Purse& purse);
    void relax(AccountId account, Purse& purse);
    bool take_turn(AccountId account);
    void post(AccountId account, Purse& purse);
    void hide_beside(AccountId account);
    void show_beside(AccountId account, const Purse& purse);
    [[nodiscard]] static bool is_worth_working_out(const Purse& purse);
    [[nodiscard]] static bool has_news(const Purse& purse);
    Money take_from_board(AccountId account, Money keep);
    Fills& fills_of(AccountId account, std::uint32_t exchange) {
        return fills_.all_of(raw(account))[exchange];
    }
    Usage usage_of(AccountId account, Purse& purse);

    Board& board_;
    Arena tallies_;
    ByAccount<Purse> purses_;
    ByAccount<Fills> fills_;  // By account, and then by exchange.
    std::vector<AccountId> touched_;
    std::vector<std::vector<AccountId>> due_;  // By shard.
    boost::unordered_flat_map<AccountId, Shortage> shortages_;
    boost::unordered_flat_map<AccountId, ByScenario> short_spreads_;  // Of some of those.
    Tally::Trim trim_;
    std::vector<std::vector<AccountId>> batches_;  // Of those that have turns.
    std::uint32_t batch_ = 0;
    Instant batch_due_;
    std::array<bool, shards_max> hushed_{};
};

}  // namespace headroom::gateway
