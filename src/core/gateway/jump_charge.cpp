#include "gateway/jump_charge.h"

namespace headroom::gateway {

// A value only rises or only falls with each figure, so the corners are the worst. A thin book may
// fill an order at its own price, however far that is from the true one.
float loss_within(const model::Specification& specification, model::Mark mark, MarkSpan span,
                  const Order& order) {
    model::RiskArray risks;
    const model::LotQuote marked = model::quote_of(specification, mark, order.side, risks);
    const double sign = sign_of(order.side);
    const double price = order.price == market_price ? marked.value : to_double(order.price);
    const double paid = std::min(sign * price, sign * marked.value);
    double loss = marked.loss;
    for (const float underlying : {span.low.underlying, span.high.underlying}) {
        for (const float volatility : {span.low.volatility, span.high.volatility}) {
            const model::LotQuote truth =
                model::quote_of(specification, {underlying, volatility}, order.side, risks);
            // A bid high enough to trade there is already charged for all that it is above the
            // mark.
            if (order.side == Side::buy && truth.value >= marked.value) continue;
            loss = std::max(loss, truth.loss + std::max(paid - sign * truth.value, 0.0));
        }
    }
    return loss > marked.loss ? float_above(loss) : 0;
}

}  // namespace headroom::gateway
