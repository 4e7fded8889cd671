// Whether a trade is in the books' own units. A price in dollars for a contract in cents, or a
// quantity of another contract's size, would be booked as a gain or a position that nobody has.
#pragma once

#include "broker/tickets.h"
#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

// For a fine price in a contract that has none. A trade keeps its own digits as its `cause`.
adapter::Event with_rounded_price(adapter::Event event);
bool is_rounded(const adapter::Event& event);

// Fails if the report states a size or a month that the contract doesn't have, or a price that is
// too fine for the books.
Result<> check_stated_contract(const Reference& reference, InstrumentId id,
                               const adapter::Event& trade);

// Few reports state their unit. So this fails if the price is out of scale with all that is known
// of the contract, or the quantity with its order's. `order` is null for an outside trade.
Result<> check_scale(const Reference& reference, InstrumentId id, const adapter::Event& trade,
                     const Ticket* order);

}  // namespace headroom::broker
