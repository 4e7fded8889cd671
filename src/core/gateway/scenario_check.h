// The check's second try, for an order whose whole charge is not free: what it loses in each
// scenario, against the gaps that the account has there.
#pragma once

#include "gateway/netting.h"

namespace headroom::gateway {

// What an order's quote has worked out by cell. Only an option has `values`.
struct Priced {
    std::optional<model::OptionValues> values;
    model::RiskArray risks;
    bool is_ready =
        false;  // A spread has set `values` for the next quote, if that is at their mark.
};

class ScenarioCheck {
public:
    explicit ScenarioCheck(const Board& board) : board_(board) {}

    // The other calls are about this order. An amend has `replaced` for each of its old lots.
    void begin(const Order& order, Quantity filled, Money unit_charge, Money replaced,
               const Priced& priced);
    // Or about this spread, which must stay as it is meanwhile.
    void begin(AccountId account, const Netted& spread);

    // The free budget that it needs, with the gaps as they are now. It may be negative, as a debt
    // is in every gap. Empty if it loses where it may not, or if there are no gaps.
    [[nodiscard]] std::optional<double> cost(bool only_where_stocked);
    // The gaps are as cost() saw them, and so was whatever has been read of the free budget since.
    [[nodiscard]] bool gaps_stand() const { return line_ == nullptr || line_->is_still(version_); }

    // What an order may use of the gateway's own: the gaps, and so much money beside each.
    struct Own {
        double money = 0;
        bool only_where_stocked = false;
    };
    // What it must borrow, with a little for rounding.
    [[nodiscard]] ByScenario lack(Own own);
    struct WithLoan {
        double spare = 0;   // The least that stays free where it loses. Negative if it doesn't fit.
        double of_own = 0;  // The most that it needs beside the loan.
    };
    // The lender still had `lender_spare` wherever it lent.
    [[nodiscard]] WithLoan with_loan(Own own, const ByScenario& loan, float lender_spare);

    // These two are proofs for a block, so they leave out what may only be the quote's rounding.
    [[nodiscard]] bool loses_in(std::size_t scenario) const { return proved_in(scenario) > 0; }
    // The ledger has said that the whole account has less room than this order needs.
    [[nodiscard]] bool is_beyond_advice() const;

private:
    void read_gaps();
    [[nodiscard]] model::RoughLosses by_scenario() const;
    [[nodiscard]] double proved_in(std::size_t scenario) const {
        const double loss =
            spread_ != nullptr ? spread_->losses[scenario] : losses_[(*cells_)[scenario]];
        return loss > rounding_ ? loss : 0;
    }

    const Board& board_;
    AccountId account_{};
    const model::CellMap* cells_ = nullptr;
    const Netted* spread_ = nullptr;
    const GapLine* line_ = nullptr;
    std::uint64_t version_ = 0;
    double rounding_ = 0;
    model::ByWay<double> slope_{};
    model::RoughCells losses_{};
    Gaps gaps_;
};

}  // namespace headroom::gateway
