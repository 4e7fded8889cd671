// Finds which of an account's orders were the legs of one spread, and whether they stayed so.
#pragma once

#include "audit/orders.h"

namespace headroom::audit {

// Sets all that `orders` has about legs. It finds broken_spread: legs that were not all approved,
// did not trade in their ratios, or were not booked in one step.
void join_legs(const Evidence& evidence, const Story& story, Orders& orders, Findings& findings);

}  // namespace headroom::audit
