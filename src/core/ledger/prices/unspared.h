// What open orders would overpay at a doubted jump, where no holding spares them that any more.
//
// A gateway spares a closing order what the jump has cost the account's room, while the order holds
// the right to close. So the room must bear it once the order has lost that right with its gateway,
// or other fills have taken the position from under it.
#pragma once

#include "ledger/prices/marks.h"

namespace headroom::ledger {

// The lots of the right to close that gateways hold beyond the positions.
Quantity surplus_rights(const AccountBook& book);
double overpaid_by_surplus(const Basis& basis, const Marks& marks);
// Some of them are not reduce-only.
bool lacks_right(const AccountBook& book, const Lot& adopted);

}  // namespace headroom::ledger
