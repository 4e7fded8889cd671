// Closes that came by a sudden step which is no jump, and which have yet to last.
//
// Most feeds stop at the close, so nothing may ever show whether such a step was a bad print. It
// holds up no night by itself. The books keep the price that it left, and a plan is refused only if
// the two prices would give it different books. See journal/bugs/wide-print-at-the-close.md.
#pragma once

#include "ledger/office.h"
#include "ledger/prices/doubts.h"

namespace headroom::ledger {

// A step that most of a sector has made is no stray print.
bool is_lone_step_to(InstrumentId id, Price price, const Books& books, const Doubts& doubts);

// Call it once the closes are noted.
void note_close_steps(Office& office, const Doubts& doubts);

// Forgets those that are proved: a price has lasted that is nearer to the close than to what that
// left. Call it only while the prices are fresh.
void settle_close_steps(Office& office, const Doubts& doubts);

// An operator says that the close of this underlying is real, or those of all.
void confirm_close_steps(Office& office, std::optional<InstrumentId> id);

// See ShardView::before_closes.
std::vector<UnderlyingPrice> unproved_closes(const Books& books);

}  // namespace headroom::ledger
