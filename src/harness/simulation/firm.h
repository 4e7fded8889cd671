// A small seeded firm: few enough accounts that they are fought over, and some of them tight.
#pragma once

#include "protocol/reference.h"
#include "world/random.h"

namespace headroom::sim {

// Stocks and a future in two sectors, and options on the first stock.
Reference make_instruments(bool has_carry = false);

// Adds an account whose opening limit is `limit`.
AccountId add_account(Reference& firm, double limit, std::vector<Position> positions = {},
                      bool cancel_on_deficit = true);

// The same, and a future with a tiny scan range and a stock with a huge one, each in its own
// sector.
Reference draw_varied_instruments(Random& random);
// Two have fine prices, one trades in 128ths, and one is worth about its tick.
void add_instruments_with_ticks(Reference& firm);

// Adds accounts to the instruments. The first `roomy` hold nothing and never run out. The others
// are drawn at random.
Reference make_firm(Random& random, Reference firm, std::uint32_t roomy);

}  // namespace headroom::sim
