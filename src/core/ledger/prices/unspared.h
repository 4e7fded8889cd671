// What open orders would overpay at a doubted jump, where no holding spares them that any more.
//
// A gateway spares a closing order what the jump has cost the account's room, while the order holds
// the right to close. So the room must bear it once fills or other closes have taken the position
// from under the order. An adopted one has no right, and makes way for those that have.
#pragma once

#include "ledger/prices/marks.h"

namespace headroom::ledger {

// The lots of the right to close that gateways hold beyond the positions.
Quantity surplus_rights(const AccountBook& book);
double overpaid_by_surplus(const Basis& basis, const Marks& marks);
// Those of its lots that the position doesn't cover, beside the rights that gateways hold.
Quantity lots_beyond_position(const AccountBook& book, const Lot& adopted);

}  // namespace headroom::ledger
