// How much new contracts can add to orders that were charged by the old ones.
#pragma once

#include "protocol/reference.h"

namespace headroom::ledger {

// As a part of their charges. It is infinite if there is no bound. On a closed day, whoever changes
// what a lot is has first seen its orders end at every exchange.
double order_growth(const Contract& before, const Contract& after, bool needs_closed_day);

}  // namespace headroom::ledger
