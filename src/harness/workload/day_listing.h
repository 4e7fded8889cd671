// A day's instruments, and the temper of each. journal/market-days.md has the fits behind them.
#pragma once

#include "protocol/reference.h"
#include "workload/dice.h"
#include "workload/recipe.h"

namespace headroom::workload {

struct Underlying {
    double usual_move = 0;  // The standard deviation of an ordinary day's.
    double beta = 0;
    double own_move = 0;  // The scale of what it does apart from the market and its sector.
    double tick = 0.01;
    double tick_share = 0;  // Of the feed.
    bool is_stock = true;
};

class Listing {
public:
    static constexpr InstrumentId index_future{0};
    static constexpr std::uint32_t options_each = 10;  // Calls and puts in turn, in one run of ids.

    // Adds the instruments to `reference`, which must be empty. The underlyings come first, the
    // busiest at the front.
    Listing(const Recipe& recipe, Reference& reference);

    [[nodiscard]] const std::vector<Underlying>& underlyings() const { return underlyings_; }

    // Each by its share of trading.
    InstrumentId draw_stock(Dice& dice) const { return InstrumentId{dice.pick(stocks_)}; }
    InstrumentId draw_future(Dice& dice) const { return InstrumentId{dice.pick(futures_)}; }
    InstrumentId draw_option(Dice& dice) const;
    // So many of the first underlyings have options.
    [[nodiscard]] std::uint32_t optioned_count() const { return underlyings_.size() / 10; }
    [[nodiscard]] InstrumentId first_option_on(InstrumentId underlying) const;

private:
    std::vector<Underlying> underlyings_;
    Weights stocks_;
    Weights futures_;
    Weights optioned_;
};

}  // namespace headroom::workload
