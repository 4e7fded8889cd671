// What a leader knows of an account beyond the books. None of it is saved: a new leader works it
// out again from the books, the prices and the gateways' first reports.
#pragma once

#include "ledger/allocation/allocation.h"
#include "ledger/limits/safety.h"

namespace headroom::ledger {

struct AccountState {
    Safety safety;          // Only Limits writes it. The promises rest on it.
    Allocation allocation;  // Only the Leveller writes it. A mistake here costs orders.
};

}  // namespace headroom::ledger
