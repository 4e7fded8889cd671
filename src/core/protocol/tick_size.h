// The grid of a contract's prices, in one byte.
#pragma once

#include "base/units.h"

namespace headroom {

// It is stored. The high half is a power of ten, and the low half says which multiple of that.
enum class TickSize : std::uint8_t { none };

// Zero for none.
std::int64_t billionths_in(TickSize tick);
// Empty unless it is 1, 2, 3, 4 or a half to a 256th of a power of ten up to a million, and prices
// can hold its multiples.
std::optional<TickSize> tick_size_of(double size);
// Whether its contract has fine prices.
bool has_fine_prices(TickSize tick);
Price one_tick(TickSize tick);

// With no tick, any price is that is not fine.
bool is_on_grid(TickSize tick, Price price);
// The last price on the grid that costs this side no more than `limit`.
Price last_on_grid(TickSize tick, Side side, double limit);

// The limit of a market order that may trade `collar` through `value`. A coarse grid takes it
// further, as it must reach the market. It is never zero, which a venue may take for no limit.
Price market_limit(TickSize tick, Side side, double value, double collar);

}  // namespace headroom
