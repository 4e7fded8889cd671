// What a shard's lender can lend, shared between its thread and the leader's.
//
// The leader puts in only what the journal already counts as gone, so a loan needs no sync. Either
// side may take money out at any time, and whoever takes it owns it.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <mutex>
#include <vector>

#include "ledger/lending/cards.h"
#include "model/losses.h"
#include "protocol/loan.h"
#include "protocol/placement.h"

namespace headroom::ledger {

struct Loan {
    Incarnation incarnation{};
    AccountId account{};
    Money amount;
};

struct ScenarioLoan {
    Incarnation incarnation{};
    std::uint64_t number = 0;  // Of its ask.
    AccountId account{};
    ByScenario amounts;
};

// What can be lent of one account by scenario.
struct Drawer {
    std::mutex mutex;  // Nobody holds it for more than a pass or two over the scenarios.
    std::uint64_t loans = 0;
    std::uint64_t loans_booked = 0;  // The leader's own.
    float slope = 0;
    model::RoughLosses spare{};

    template <class Amount>
    void fill(Amount amount, float slope_spare) {
        slope = std::max(slope_spare, 0.0F);
        model::for_scenarios(
            [this, amount](std::size_t s) { spare[s] = std::max(amount(s), 0.0F); });
    }
    template <class Amount>
    void keep_within(Amount most, float slope_max = HUGE_VALF) {
        fill([this, most](std::size_t s) { return std::min(spare[s], most(s)); },
             std::min(slope, slope_max));
    }
};

class Till {
public:
    Till(ShardPlaces places, std::size_t accounts_max);

    // For the leader. The till is empty at the start and the end of a term.
    void set_places(ShardPlaces places);  // While it is closed.
    void open(std::uint64_t epoch);
    void close() { open(0); }
    void put(AccountId account, Money amount);
    [[nodiscard]] Money take(AccountId account, Money most);
    // What the lender would give that gateway if it asked for `want`. The caller books it.
    [[nodiscard]] Money take_for(Incarnation gateway, AccountId account, Money want);
    // A series of calls ends with the loans that were there at its first, however fast others come.
    [[nodiscard]] bool next_loan(Loan& loan) {
        if (calls_left_ == 0) calls_left_ = loans_.read_available() + 1;
        return --calls_left_ != 0 && loans_.pop(loan);
    }
    // It is made when it is first needed.
    Drawer& drawer_of(AccountId account);
    template <class Visit>
    void take_scenario_loans(Visit visit) {
        scenario_loans_.consume_all(visit);
    }

    // For a term in which some gateways are no holders.
    Cards& add_cards(std::size_t instruments);
    [[nodiscard]] Cards* cards() const { return cards_.get(); }
    // Each loan is either ready to be booked after this, or goes by all that was done before it.
    void fence();
    // It is a fence too. From then on these, and no others, are lent nothing.
    void bar(std::vector<Incarnation> gateways);

    // For the lender. Empty if the ask is for another term, or is not its gateway's latest.
    [[nodiscard]] std::optional<LoanReply> lend(const LoanAsk& ask,
                                                const ByScenario* lack = nullptr);
    [[nodiscard]] bool is_open() const { return epoch_.load(std::memory_order_relaxed) != 0; }

private:
    struct Asker {
        Incarnation incarnation{};
        std::uint64_t number = 0;
    };

    std::atomic<std::int64_t>& cash_of(AccountId account) {
        return cash_[places_.place_of(account)];
    }

    Money lend_money(const LoanAsk& ask);
    void lend_by_scenario(const LoanAsk& ask, const ByScenario& lack, Drawer& drawer,
                          LoanReply& reply);

    ShardPlaces places_;
    const std::size_t accounts_max_;
    std::mutex term_mutex_;  // The lender has it for each loan, and the leader only in passing.
    std::atomic<std::uint64_t> epoch_{0};
    std::vector<std::atomic<std::int64_t>> cash_;
    boost::lockfree::spsc_queue<Loan> loans_;
    std::deque<Drawer> drawers_;
    std::vector<std::atomic<Drawer*>> drawer_places_;
    boost::lockfree::spsc_queue<ScenarioLoan> scenario_loans_;
    std::unique_ptr<Cards> cards_;
    std::vector<Asker> askers_;  // By gateway.
    std::vector<Incarnation> barred_;
    alignas(64) std::size_t calls_left_ = 0;
};

}  // namespace headroom::ledger
