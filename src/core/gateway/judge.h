// Decides one order: the rules, the charge, the debit and the guards.
#pragma once

#include "gateway/borrower.h"
#include "gateway/scenario_check.h"

namespace headroom::gateway {

constexpr bool may_pass_soon(Reason reason) {
    return reason == Reason::budget_elsewhere || reason == Reason::recalled ||
           reason == Reason::price_move;
}

// It rests on the ledger's word about a position, which may have changed since.
constexpr bool is_by_position(Reason reason) {
    return reason == Reason::would_open || reason == Reason::position_limit;
}

class Judge {
public:
    Judge(Board& board, const Settings& settings, const Clock& clock, Borrower& borrower)
        : board_(board),
          clock_(clock),
          borrower_(borrower),
          market_collar_(settings.market_collar),
          by_scenario_(board) {}

    // Applies the rules that don't depend on budget, and sets the answer's charges and price.
    // Only the first look at an order `counts` for the duplicate and rate rules.
    // The order has its account's place, which that `generation` must still hold.
    [[nodiscard]] Reason price(const Order& order, std::uint8_t generation, Answer& answer,
                               bool counts);
    // Of the order that was priced last.
    [[nodiscard]] std::uint8_t generation() const { return generation_; }

    // Takes the charge of the order that was priced last, unless a guard says no, and sets the
    // answer's time.
    [[nodiscard]] Reason spend(const Order& order, Answer& answer);
    // If spend() gave budget_elsewhere or price_move: the loan that would have let the order pass,
    // or zero.
    [[nodiscard]] Money lacking() const { return lacking_; }

    // How much of the right to trade the order took that was approved last. It tells only once.
    [[nodiscard]] Quantity take_traded() { return traded_ == 0 ? 0 : std::exchange(traded_, 0); }

private:
    struct Rate {
        Instant& paid_until;
        std::uint32_t per_s_max = 0;
    };

    // What an order's quote was made from.
    struct Basis {
        model::Mark mark;
        float guess = 0;
        std::uint32_t contracts_version = 0;

        friend bool operator==(const Basis&, const Basis&) = default;
    };

    [[nodiscard]] Basis basis_of(const Order& order) const;
    [[nodiscard]] model::LotQuote quote_of(const Order& order, const Basis& basis,
                                           model::RiskArray& option_risks) const;
    [[nodiscard]] double market_value(const Order& order) const;
    [[nodiscard]] bool is_beyond_collar(const Order& order, double collar) const;
    Reason apply_rules(AccountLine& line, const Order& order, Price worst_price, bool counts);
    [[nodiscard]] Reason apply_controls(const ControlLine& controls, const Order& order,
                                        double lot_value) const;
    Reason apply_more_rules(AccountLine& line, const Order& order, double lot_value, bool counts);
    Reason count_order(AccountLine& line, const Order& order, std::uint32_t duplicates_max,
                       const std::array<Rate, 2>& rates);
    Reason spend_right(AccountLine& line, const Order& order, const Answer& answer, Reason reason);
    Reason spend_cover(AccountLine& line, const Order& order, Answer& answer, Reason reason);
    Reason spend_money(AccountLine& line, const Order& order, Answer& answer);
    Reason spend_by_scenario(AccountLine& line, const Order& order, Answer& answer, Terms terms);
    [[nodiscard]] Reason denial(Terms terms) const;
    Reason check_guards(const AccountLine& line, const Order& order, Answer& answer);
    [[nodiscard]] bool stands(const Order& order, const Answer& answer, Terms terms, double spare);
    [[nodiscard]] bool is_undercharged(const Order& order, const Answer& answer);

    Board& board_;
    const Clock& clock_;
    Borrower& borrower_;
    Money lacking_;
    Quantity traded_ = 0;
    std::uint8_t generation_ = 0;
    double market_collar_;
    Basis basis_;
    model::LotQuote priced_by_;
    Price charged_at_;
    model::RiskArray risks_;
    ScenarioCheck by_scenario_;
    std::array<Instant, own_controls_max + 1> instruments_paid_until_{};  // By ControlsPlace.
};

}  // namespace headroom::gateway
