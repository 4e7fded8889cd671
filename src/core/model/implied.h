// The volatility that an option's price implies.
#pragma once

#include "protocol/reference.h"

namespace headroom::model {

// To four decimals. None if the price is no more than the intrinsic value, or beyond any.
std::optional<double> implied_volatility(Contract option, Price underlying_price, Price price);

// For a clearer's mark, which is binding. One with no time value lowers the option's own volatility
// until under half a cent of that is left, and one beyond any gives the highest.
double volatility_at_mark(Contract option, Price underlying_price, Price mark);

}  // namespace headroom::model
