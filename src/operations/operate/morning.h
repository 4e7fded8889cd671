// Options and futures that end at the prices of the morning after their last day.
//
// That price is fixed by an exchange, and no feed's tick is it. So the positions stay, and their
// holders wait, until an operator gives it or a statement has the outcome.
#pragma once

#include "operate/plan.h"

namespace headroom::operate {

// Pays out the positions that wait in this instrument, or in options on it.
Result<> plan_settlement(Plan& plan, const Firm& firm, InstrumentId id, Price price);

// It has just expired and pays cash, and no file has said when it settles.
bool may_settle_at_open(const Reference& reference, InstrumentId id);

// Objects where the plan settles such options at a close that the market has since left far behind.
void check_settlement_times(Plan& plan, const Firm& firm, const Reference& after);

}  // namespace headroom::operate
