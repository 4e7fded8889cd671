// Prices in 256ths, and fine ones, as text. See headroom/types.h.
#pragma once

#include "headroom/types.h"

namespace headroom::csv {

// The price that stands for a plain number of more than six decimals, if that is a 256th.
std::optional<Price> price_in_256ths(std::string_view plain);

// The same, if it is below 1 and has seven to nine decimals.
std::optional<Price> fine_price_in(std::string_view plain);

// As append_micros, but those two kinds are written exactly.
void append_price(std::string& text, Price price);

}  // namespace headroom::csv
