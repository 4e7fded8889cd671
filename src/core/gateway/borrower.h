// The check thread's side of lending: it asks a shard's lender, and remembers what it was lent.
//
// A loan never reaches the Board. It is leave to overdraw the budget there, until the grant that
// repays it comes by the usual way. So the agent's books know only budgets and debts.
// A loan by scenario is such leave too, until the agent has read its order.
#pragma once

#include <functional>

#include "gateway/ask_pace.h"
#include "gateway/promptness.h"
#include "gateway/scenario_loans.h"
#include "protocol/courier.h"

namespace headroom::gateway {

using Clock = std::function<Instant()>;

class Borrower {
public:
    // With no `courier` it never asks.
    Borrower(Board& board, const Settings& settings, const Clock& clock, Courier* courier);

    // How far the account's budget may be overdrawn. Call it after the debit that relies on it.
    [[nodiscard]] Money advance(AccountId account) const;

    enum class Outlook : std::uint8_t { not_asked, asked, worth_waiting };
    struct Request {
        AccountId account{};
        Money lacking;  // Zero if no money can help.
        Money charge;
        const ByScenario* lack = nullptr;
    };
    // One ask for money may serve several orders. A new ask ends the `ticket`, and may give
    // another.
    Outlook ask(Instant now, const Request& request, ScenarioLoans::Ticket& ticket);
    // False if money will do, or if a loan by scenario is unlikely to pass the order in time.
    [[nodiscard]] bool is_worth_asking_by_scenario(Instant now, const Request& request);
    [[nodiscard]] ScenarioLoans& by_scenario() { return by_scenario_; }
    // So much of the order's debit no longer counts against the next.
    void spend(const ScenarioLoans::Loan& loan, const Order& order, Money unpaid);
    // Prices refuse an order in spite of its loan, and would the next ones too.
    void on_vain_loan(AccountId account) { lines_[raw(account)].refusals = 2; }
    // For an order that prices have refused, before it asks and once it has waited.
    [[nodiscard]] bool is_worth_asking_for_prices(Instant now, AccountId account) const;
    void on_wait_for_prices(Instant now, AccountId account, bool has_passed);
    // An order has passed, and left so much. It asks if that is low, or won't last in a burst.
    void ask_ahead(Instant now, AccountId account, Money left, Money charge);

    // Asks the next lender for nothing, unless orders have asked lately. A first ask after a quiet
    // time would otherwise take two or three times as long, on cold caches at both ends.
    void ping();
    // Pings each new lender, so that the way to it is set up before any order needs it.
    void greet();

    // Takes in the replies that have come. True if there were any.
    bool collect() { return unanswered_ != 0 && collect_replies(); }
    // The lender has just refused the account for that.
    [[nodiscard]] bool is_killed(Instant now, AccountId account) const;
    [[nodiscard]] bool awaits(AccountId account) const { return awaited(account) != 0; }
    // The number of the account's latest ask, or zero once that is answered.
    [[nodiscard]] std::uint64_t awaited(AccountId account) const {
        return lines_[raw(account)].awaited;
    }
    // A lender answers in order, so an ask that has been overtaken is over too.
    [[nodiscard]] bool is_over(AccountId account, std::uint64_t ask) const {
        return ask <= links_[board_.accounts[raw(account)].shard].replied;
    }
    [[nodiscard]] std::uint64_t replies() const { return replies_; }

private:
    struct Line {
        Total borrowed;
        std::uint64_t term = 0;        // As the Board had it at the last ask.
        std::uint64_t first_good = 0;  // Replies to earlier asks may have been repaid already.
        Terms terms;                   // As the Board had them at the asks from this one on.
        std::uint64_t terms_from = 0;
        std::uint64_t awaited = 0;
        Instant asked_at;
        Instant answered_at;
        Instant short_at;       // When it last wanted to ask a late lender.
        Money want;             // Of the last ask,
        Money unpromised;       // and how much of that no waiting order counts on.
        Money lender_left;      // As of the last reply.
        ScenarioRoom scarcest;  // What it had where the last order lacked most.
        float usual = 0;        // About the mean charge of the orders that ran low.
        int refusals = 0;       // In a row.
        bool is_killed = false;
        bool has_borne = false;  // A loan let the last order pass that prices had refused.
        bool is_dry = false;     // That had little of what was wanted.
    };
    struct Link {
        std::uint64_t term = 0;
        std::uint64_t replied = 0;
        Promptness promptness;
        bool is_late = false;  // As the Board was last told.
        Instant waited_at;
        AskPace pace;
    };

    [[nodiscard]] Money refill_for(Instant now, AccountId account, Money charge);
    [[nodiscard]] double low_mark_of(AccountId account) const;
    [[nodiscard]] static bool is_hopeless(Instant now, const Line& line, Money need,
                                          const ByScenario* lack);
    bool collect_replies();
    void on_reply(Instant now, const LoanReply& reply);
    [[nodiscard]] bool is_in_pace(Instant now, AccountId account);
    bool send(Instant now, AccountId account, Money need, Money want,
              const ByScenario* lack = nullptr);
    void transmit(Instant now, std::uint64_t term, LoanAsk ask, const ByScenario* lack = nullptr);
    [[nodiscard]] bool is_worth_waiting(Instant now, std::uint32_t shard);

    Board& board_;
    const Clock& clock_;
    Courier* courier_;
    const Duration wait_;
    ScenarioLoans by_scenario_;
    ScenarioLoans::Ticket last_ticket_ = 0;
    ByAccount<Line> lines_;
    std::vector<Link> links_;  // By shard.
    std::uint64_t asks_ = 0;
    std::uint32_t pings_ = 0;
    std::uint64_t replies_ = 0;
    std::uint64_t unanswered_ = 0;
    std::uint64_t given_up_ = 0;  // Asks up to this one are not among those, but may be answered.
    Instant asked_at_;
    Instant paid_until_;
    Instant vain_until_;
};

}  // namespace headroom::gateway
