// How much less, or more, room an account has if its wide spans and jumps are anywhere else.
//
// Each name may be wrong by itself, and so may each volatility. A price is right or wrong for all
// that is held on its underlying, so a hedge nets there. This rests on all that the account has,
// not on what has changed since its run, since a run may itself have been at the print.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/prices/marks.h"
#include "model/run.h"
#include "protocol/threshold.h"

namespace headroom::ledger {

// An instrument's two figures.
struct Quote {
    Contract contract;
    Price price;  // Its underlying's.

    // `ticks` are by index.
    [[nodiscard]] static Quote of(InstrumentId id, const Contract& listed,
                                  std::span<const Price> ticks) {
        return {model::at_tick(listed, ticks[index_of(id)]), ticks[index_of(listed.underlying)]};
    }
    // As a move of a usual stock. See threshold_for().
    [[nodiscard]] double move_to(const Quote& other) const {
        return model::move_between(price, other.price) / threshold_for(1, contract.scan_range) +
               model::move_by_volatility(contract.volatility, other.contract.volatility);
    }
    [[nodiscard]] double lot_value() const {
        return contract.multiplier *
               (contract.is_option() ? model::value_of(contract, price) : to_double(price));
    }
};

// The doubts of both.
struct QuoteDoubt {
    Doubt price;
    Doubt volatility;

    // One below the `least` grade is taken to be where it is.
    [[nodiscard]] static QuoteDoubt of(InstrumentId id, const Quote& now, const Doubts& doubts,
                                       Grade least);
    [[nodiscard]] Grade grade() const { return std::max(price.grade, volatility.grade); }
};

// The most that these lots gain or lose by it in any cell, with no need to price them.
double steepest_swing(double lots, const Contract& contract, const QuoteDoubt& doubt);

// The higher grade of an instrument's two figures.
Grade grade_of(InstrumentId id, const Reference& reference, const Marks& marks);

// Calls visit(quote) at each end of both doubts.
void for_each_corner(Quote quote, const QuoteDoubt& doubt, auto visit) {
    for (const float price : {doubt.price.span.low, doubt.price.span.high}) {
        for (const float volatility : {doubt.volatility.span.low, doubt.volatility.span.high}) {
            if (doubt.price.grade != Grade::none) quote.price = price_near(price);
            if (doubt.volatility.grade != Grade::none) quote.contract.volatility = volatility;
            visit(quote);
        }
    }
}

struct DoubtedLots {
    Marks::Slot slot = 0;
    InstrumentId id{};
    Quote now;
    QuoteDoubt doubt;
    double lots = 0;
};

// How much more, and less, some lots lose in each scenario if their figures are anywhere else.
struct MarginSwing {
    model::Losses more{};
    model::Losses less{};

    // It sorts them.
    [[nodiscard]] static MarginSwing of(std::span<DoubtedLots> parts, const Marks& marks);
};

// How much more the holdings may lose in each scenario than in the `other`, by their wide spans and
// jumps. Both scenarios take the same figures.
model::Losses fear_beyond(std::size_t other, const Basis& basis, const Marks& marks);

class DoubtedRoom {
public:
    // Both are at least zero in every scenario. Only a jump gives hope, as a lesser loss is
    // believed.
    struct Bounds {
        model::Losses fear{};
        model::Losses hope{};
        model::Losses fear_without_jumps{};
    };

    void add_holdings(const Basis& basis, const Marks& marks, std::span<const Price> ticks,
                      Grade least = Grade::wide);
    // `losses_at` sets what some open orders lose at a quote.
    using OrderLosses = std::function<void(const Quote&, model::CellLosses&)>;
    void add_orders(InstrumentId id, const Quote& now, const Marks& marks,
                    const OrderLosses& losses_at);

    // The highest of all that were added.
    [[nodiscard]] Grade grade() const { return grade_; }
    // `over_cap` is the equity less the cap, and `gain_on_fills` what those since the run have
    // made.
    [[nodiscard]] Bounds of_holdings(double over_cap, double gain_on_fills) const;
    [[nodiscard]] const Bounds& of_orders() const;
    // Of the lots that the run did not see, by themselves. The run's room has only those at present
    // prices, so no hedge of theirs nets there.
    [[nodiscard]] const model::Losses& hope_on_fills() const;

private:
    // In these two, `fear` is only what it has beyond `fear_without_jumps`.
    std::optional<Bounds> values_;   // Of the holdings,
    std::optional<Bounds> margins_;  // and without their equity, as it counts above a cap.
    std::optional<Bounds> orders_;
    std::optional<Bounds> fills_;
    double fear_on_fills_ = 0;  // In equity.
    Grade grade_ = Grade::none;
};

}  // namespace headroom::ledger
