// Prices in 256ths as text. See price_of_256ths() in headroom/types.h.
#pragma once

#include "headroom/types.h"

namespace headroom::csv {

// The price that stands for a plain number of more than six decimals, if that is a 256th.
std::optional<Price> price_in_256ths(std::string_view plain);

// As append_micros, but a price that stands for a 256th is written as that.
void append_price(std::string& text, Price price);

}  // namespace headroom::csv
