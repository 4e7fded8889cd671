// The volatility that an option's price implies.
#pragma once

#include "protocol/reference.h"

namespace headroom::model {

// To four decimals. None if the price is no more than the intrinsic value, or beyond any.
std::optional<double> implied_volatility(Contract option, Price underlying_price, Price price);

}  // namespace headroom::model
