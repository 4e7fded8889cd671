#include "gateway/jump_charge.h"

namespace headroom::gateway {

// A value only rises or only falls with each figure, so the corners are the worst. A thin book may
// fill an order at its own price, however far that is from the true one.
float loss_within(const model::Specification& specification, model::Mark mark, MarkSpan span,
                  Side side, Price limit) {
    model::RiskArray risks;
    model::RiskArray marked_risks;
    const model::LotQuote marked = model::quote_of(specification, mark, side, marked_risks);
    const double sign = sign_of(side);
    const double price = limit == market_price ? marked.value : to_double(limit);
    const double paid = std::min(sign * price, sign * marked.value);
    const double through = sign * price - paid;
    double loss = marked.loss;
    for (const float underlying : {span.low.underlying, span.high.underlying}) {
        for (const float volatility : {span.low.volatility, span.high.volatility}) {
            const model::LotQuote truth =
                model::quote_of(specification, {underlying, volatility}, side, risks);
            // A bid high enough to trade there is already charged for all that it is above the
            // mark.
            if (side == Side::buy && truth.value >= marked.value) continue;
            // A passive order counts as if at the market, so its price is no gain.
            const double charged = truth.loss + std::max(paid - sign * truth.value, 0.0);
            loss = std::max(loss, charged);
            // An open order counts in each cell as its charge less the risks at the mark. Those may
            // be further apart than the true ones, and must leave what it would truly lose.
            for (int cell = 0; cell < model::cell_count; ++cell) {
                const double there = charged - risks[cell];
                if (there + through > 0) loss = std::max(loss, there + marked_risks[cell]);
            }
        }
    }
    return loss > marked.loss ? float_above(loss) : 0;
}

model::LotQuote with_guess(model::LotQuote quote, const model::Specification& specification,
                           model::Mark mark, float guess, Side side) {
    model::RiskArray unused;
    mark.underlying += guess * std::abs(mark.underlying);
    const model::LotQuote guessed = specification.is_option()
                                        ? model::quote_of(specification, mark, side, unused)
                                        : model::linear_quote(specification, mark.underlying, side);
    const auto [least, most] = std::minmax(quote.value, guessed.value);
    return {side == Side::buy ? least : most, std::max(quote.loss, guessed.loss)};
}

// Somewhere in the span the order may be at the market, so its price proves no loss.
float unproved_within(const InstrumentLine& line, Side side, const model::RoughCells& losses,
                      MarkSpan span) {
    float most = 0;
    model::RiskArray risks;
    for (const float underlying : {span.low.underlying, span.high.underlying}) {
        for (const float volatility : {span.low.volatility, span.high.volatility}) {
            const model::LotQuote truth =
                model::quote_of(line.specification(), {underlying, volatility}, side, risks);
            const model::RoughCells least = model::losses_of(
                risks, line.multiplier(), money_above(truth.loss * line.multiplier()), 1);
            for (std::size_t cell = 0; cell < model::cells_max; ++cell)
                most = std::max(most, losses[cell] - least[cell]);
        }
    }
    return most;
}

}  // namespace headroom::gateway
