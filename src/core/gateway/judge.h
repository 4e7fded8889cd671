// Decides one order: the rules, the charge, the debit and the guards.
#pragma once

#include "base/date.h"
#include "gateway/borrower.h"
#include "gateway/credit/check.h"
#include "gateway/debit.h"
#include "gateway/jump_charge.h"
#include "gateway/rates.h"
#include "gateway/scenario_check.h"
#include "gateway/spread_desk.h"
#include "headroom/gateway.h"
#include "protocol/blocker.h"

namespace headroom::gateway {

constexpr bool may_pass_soon(Reason reason) {
    return reason == Reason::budget_elsewhere || reason == Reason::recalled ||
           reason == Reason::price_move;
}

// It rests on the ledger's word about a position, which may have changed since.
constexpr bool is_by_position(Reason reason) {
    return reason == Reason::would_open || reason == Reason::position_limit ||
           reason == Reason::close_only || reason == Reason::long_only ||
           reason == Reason::buying_power || reason == Reason::not_long ||
           reason == Reason::no_locate;
}

class Judge {
public:
    Judge(Board& board, const Settings& settings, const Clock& clock, Borrower& borrower)
        : board_(board),
          clock_(clock),
          borrower_(borrower),
          market_collar_(settings.market_collar),
          price_threshold_(settings.price_threshold),
          by_scenario_(board),
          rates_(board.accounts.size() + board.instruments.size() + 1, settings.ring_records) {}

    // Applies the rules that don't depend on budget, and sets the answer's charges and price.
    // The order has its account's place, which that `generation` must still hold.
    [[nodiscard]] Reason price(const Order& order, const Standing& replaced,
                               std::uint8_t generation, Answer& answer);
    // Of the next orders, until it is called again.
    void set_trader(TraderKey trader) { trader_ = trader; }
    // Until it is called with null, the order is this spread's last leg, and stands for them all.
    void set_spread(PendingSpread* spread) { spread_ = spread; }
    [[nodiscard]] PendingSpread* spread() const { return spread_; }
    // The order itself, or the leg that was last found to lack a right.
    [[nodiscard]] const Order& short_of_right(const Order& order) const {
        return spread_ != nullptr ? spread_->legs[short_leg_].order : order;
    }
    // Before an approved leg is recorded.
    void begin_record_of(std::size_t leg) {
        if (takes_credit_) credit_.set_leg(leg_needs_[leg]);
    }
    [[nodiscard]] Quantity traded_by(std::size_t leg) const { return legs_[leg].traded; }
    // The control that gave the order that was priced last this reason, if it was one.
    [[nodiscard]] const Blocker* blocker_for(Reason reason) const {
        return reason != Reason::none && reason == blocked_for_ ? &blocker_ : nullptr;
    }
    // The order that was priced last is approved. Only those count as duplicates, or for a rate.
    void count_approval(const Order& order) {
        if (counting_) [[unlikely]]
            count_order(order);
        if (spread_ != nullptr) [[unlikely]]
            count_earlier_legs();
    }
    void set_business_date(Date date) { publish(business_date_, date); }
    // Of the order that was priced last.
    [[nodiscard]] std::uint8_t generation() const { return generation_; }
    // It is an amend that adds nothing, and so is neither charged nor given a dearer token.
    [[nodiscard]] bool keeps_charge() const { return keeps_charge_; }
    // Under its terms, an order can seldom be answered without the ledger.
    [[nodiscard]] bool needs_round_trip() const { return needs_round_trip_ || has_arrays_; }

    // Takes the charge of the order that was priced last, unless a guard says no, and sets the
    // answer's time.
    [[nodiscard]] Reason spend(const Order& order, Answer& answer);
    // The order that was spent last is refused with `price_move`.
    void count_price_move();
    [[nodiscard]] CreditCheck& credit() { return credit_; }
    // Asks the lender for what spend() has just found the order to lack.
    Borrower::Outlook borrow(const Order& order, const Answer& answer);
    // The order's loan by scenario. One that waits keeps it, and gives it back after each price().
    [[nodiscard]] ScenarioLoans::Ticket loan() const { return loan_; }
    void set_loan(ScenarioLoans::Ticket loan) { loan_ = loan; }
    // Call it once the order has its answer, and before that is recorded.
    void end_loan(const Order& order, bool is_approved) {
        if (loan_ != 0) [[unlikely]]
            settle_loan(order, is_approved);
    }

    // How much of the right to trade the order took that was approved last. It tells only once.
    // Below zero, it has taken so much of its account's cash instead.
    [[nodiscard]] Quantity take_traded() { return traded_ == 0 ? 0 : std::exchange(traded_, 0); }

private:
    struct Counting {
        Instant now;
        std::uint64_t fingerprint = 0;
        std::uint32_t repeats = 0;
        Rates::Both rates;

        [[nodiscard]] bool has_rate() const {
            return rates[0].per_s_max != 0 || rates[1].per_s_max != 0;
        }
    };

    // What an order's quote was made from.
    struct Basis {
        model::Mark mark;
        float guess = 0;
        std::uint32_t contracts_version = 0;
        std::uint32_t spans_version = 0;

        friend bool operator==(const Basis&, const Basis&) = default;
    };

    struct Quote {
        model::LotQuote lot;
        bool is_sure = true;  // It rests on no guess, and no jump has made it dearer.
        bool has_jumped = false;
    };

    // What price() has left of a leg.
    struct PricedLeg {
        Basis basis;
        std::optional<model::OptionValues>
            values;  // They are most of its cost, so it has them once.
        CreditCheck::Pricing pricing;
        Blocker position_limit;
        Rates::Rate symbol_rate;
        Quantity traded = 0;
        bool needs_right = false;
        bool counts_cost = false;
    };

    // The cover that an order or a leg needs under a model's arrays.
    struct Covered {
        ClosingKey right;
        Quantity lots = 0;
        Bid bid;
        Answer* answer = nullptr;
        bool needs_right = false;

        [[nodiscard]] ClosingKey key() const { return right.with(Right::cover); }
    };

    // These are in judge_arrays.cpp.
    Reason reserve_by_arrays(const Order& order, Answer& answer, Debit& held);
    [[nodiscard]] Covered cover_for(const Order& order, Answer& answer, bool is_leg) const;
    Reason take_covers(std::span<const Covered> covers, Incarnation incarnation, Reason guard);
    void drop_covers(std::span<const Covered> covers, Incarnation incarnation);

    // These are in judge_spreads.cpp.
    Reason price_spread(std::uint8_t generation, Answer& whole);
    Reason share_out_price();
    Reason price_leg(std::size_t index, std::uint8_t generation);
    [[nodiscard]] Order leg_alone(std::size_t index) const;
    Reason take_credit_for_legs();
    Reason begin_spread();
    [[nodiscard]] bool legs_stand() const;
    Reason spend_right_of(std::size_t leg, Reason reason);
    Reason spend_rights_of_legs(Reason reason);
    void count_earlier_legs();

    [[nodiscard]] CreditCheck::Pricing credit_pricing(const Order& order, Price worst_price) const;
    // It is inlined, as a copy of its result would wait for the stores that made it.
    [[nodiscard, gnu::always_inline]] Basis basis_of(const InstrumentLine& instrument) const {
        const std::uint32_t contracts = board_.contracts_version.load(std::memory_order_acquire);
        const std::uint32_t spans = board_.spans.version();
        const std::uint32_t slot = instrument.slot.load(std::memory_order_relaxed);
        const float guess = read_shared(board_.moves.guesses[slot]);
        return {board_.mark_of(instrument), guess, contracts, spans};
    }
    [[nodiscard]] Quote quote_of(const Order& order, Basis basis, Priced& of_option) const;
    [[nodiscard]] std::optional<Money> price_amend(const Order& order, Answer& answer);
    [[nodiscard]] double market_value(const Order& order) const;
    [[nodiscard]] bool is_beyond_collar(const Order& order, double collar) const;
    [[nodiscard]] Reason if_leased(Reason unknown_name) const;
    Reason apply_rules(const AccountLine& line, const Order& order, Price worst_price);
    // Zero is no bound.
    [[nodiscard]] Control control_broken(const Order& order, Price worst_price, double collar,
                                         Quantity quantity_max, double value_max) const;
    Reason apply_firms_controls(const ControlLine& controls, const Order& order, Price worst_price);
    Reason apply_client_terms(const ClientTerms& terms, const Order& order, Price worst_price);
    [[nodiscard]] Need need_of(const Order& order, Price worst_price) const;
    Reason apply_more_rules(const AccountLine& line, const Order& order, Price worst_price);
    Reason apply_counts(const AccountLine& line, const Order& order, std::uint32_t duplicates_max,
                        const Rates::Both& rates);
    void count_order(const Order& order);
    Reason spend_own(const Order& order, Answer& answer);
    // Each of these that lets the order pass leaves its charge in `held`.
    Reason reserve(const Order& order, Answer& answer, Debit& held);
    Reason spend_with_credit(const Order& order, Answer& answer);
    [[gnu::noinline]] void allow_for(MarkSpan span, const Order& order, Price worst_price,
                                     CreditCheck::Pricing& pricing) const;
    [[nodiscard]] Reason check_chase(const Order& amend, Price worst_price) const;
    Reason spend_right(const Order& order, const Answer& answer, Reason reason);
    Reason spend_cash(const Order& order, Quantity lots, Bid bid);
    Reason spend_cover(const Order& order, Answer& answer, Reason reason, Debit& held);
    [[nodiscard]] bool still_hold(CoverGrounds grounds, const ClosingKey& key) const;
    Reason spend_whole(const Order& order, Answer& answer, Debit& held);
    Reason spend_money(const Order& order, Answer& answer, Debit& held);
    Reason begin_by_scenario(const Order& order, const Answer& answer);
    Reason spend_by_scenario(const Order& order, Answer& answer, Debit& held);
    Reason spend_loan(const Order& order, Answer& answer, Reason reason, Debit& held);
    [[nodiscard]] bool may_borrow_by_scenario(const Order& order, const Answer& answer);
    void settle_loan(const Order& order, bool is_approved);
    [[nodiscard]] bool sells_off_worthless(const Order& order, const Answer& answer) const;
    [[nodiscard]] Reason denial(Terms terms) const;
    Reason blocked(Reason reason, const Blocker& blocker) {
        blocker_ = blocker;
        return blocked_for_ = reason;
    }
    [[gnu::noinline]] Reason check_trader(std::uint32_t shard, Instant now);
    Reason check_guards(const AccountLine& line, const Order& order, Answer& answer);
    [[nodiscard]] bool stands(const Order& order, const Answer& answer, Terms terms, double spare);
    [[nodiscard, gnu::noinline]] bool is_undercharged(const Order& order, const Answer& answer);

    Board& board_;
    const Clock& clock_;
    Borrower& borrower_;
    // How far spend() got with the order's losses by scenario.
    enum class Losses : std::uint8_t { unknown, known, barred };
    Losses losses_ = Losses::unknown;
    Terms terms_;
    PriceCause price_cause_ = PriceCause::other;  // If the gateway's own guard refused it.
    double credit_max_ = 0;
    Money lacking_;  // The money that would have let the order pass, or zero.
    ScenarioLoans::Ticket loan_ = 0;
    std::optional<Money> unpaid_;  // If it has passed on that loan.
    Quantity traded_ = 0;
    PendingSpread* spread_ = nullptr;
    std::uint64_t terms_version_ = 0;
    bool counts_lots_ = false;  // See ClientTerms for these two.
    bool counts_cost_ = false;
    bool takes_cash_ = false;  // Only with that.
    bool needs_round_trip_ = false;
    bool keeps_charge_ = false;
    const bool has_arrays_ = board_.model.source == model::Source::arrays;
    Blocker position_limit_;
    std::uint8_t generation_ = 0;
    Reason blocked_for_ = Reason::none;
    TraderKey trader_{};
    double market_collar_;
    double price_threshold_;
    Standing replaced_;
    Money credited_;  // To an amend, for each lot of its order.
    Basis basis_;
    model::LotQuote priced_by_;
    bool is_sure_ = true;
    bool proves_ = true;  // The order needs no less wherever its figures may truly be.
    Price charged_at_;
    Priced priced_;
    CreditCheck credit_{board_.credit};
    ScenarioCheck by_scenario_;
    Rates rates_;  // Its counters are by account, a spare one, and then by instrument.
    std::optional<Counting> counting_;
    Blocker blocker_;
    // These are of the spread that was priced last.
    double net_through_ = 0;  // How far it is through the market, as a part of its size.
    std::size_t spread_print_ = 0;
    std::size_t short_leg_ = 0;
    bool takes_credit_ = false;
    std::array<PricedLeg, legs_max> legs_;
    std::array<CreditCheck::Need, legs_max> leg_needs_;
    Netted netted_;
    alignas(64) std::atomic<Date> business_date_{Date::unknown};  // The agent writes it.
};

}  // namespace headroom::gateway
