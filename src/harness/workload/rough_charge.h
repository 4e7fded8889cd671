// The charges by which generated accounts are funded: a little above the check's (model/lot.h).
//
// Every generated equity depends on them. They stay as they are when the check's change, so that a
// seed gives the same workload in every release.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/reference.h"

namespace headroom::workload {

// What one side of an instrument risks, for one unit.
struct RoughSide {
    float mark = 0;  // The instrument's value: in the band, the least to buy and the most to sell.
    float loss = 0;  // The worst loss of trading it at `mark`. Always above zero.
};

// Covers a narrow band around the price of the underlying that it was made for.
struct RoughQuote {
    RoughSide buy;
    RoughSide sell;

    [[nodiscard]] RoughSide of(Side side) const { return std::array{buy, sell}[raw(side) & 1]; }
};

RoughQuote rough_quote(const Contract& contract, Price underlying_price);

// Always above zero. It saturates at money_max.
inline Money rough_charge(RoughSide quote, double multiplier, Side side, Price price) {
    const double over_mark = to_double(price) - quote.mark;
    const double through = over_mark * sign_of(side);
    const double locked_loss = (through + std::abs(through)) / 2;  // Or zero, with no branch.
    return std::max(Money{2}, money_above((quote.loss + locked_loss) * multiplier));
}

}  // namespace headroom::workload
