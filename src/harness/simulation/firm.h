// A small seeded firm: few enough accounts that they are fought over, and some of them tight.
#pragma once

#include "protocol/reference.h"
#include "world/random.h"

namespace headroom::sim {

// Stocks and a future in two sectors, and options on the first stock.
Reference make_instruments();

// Adds an account whose opening limit is `limit`.
AccountId add_account(Reference& firm, double limit, std::vector<Position> positions = {},
                      bool cancel_on_deficit = true);

// The first `roomy` accounts hold nothing and never run out. The others are drawn at random.
Reference make_firm(Random& random, std::uint32_t roomy);

}  // namespace headroom::sim
