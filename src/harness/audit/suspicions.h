// Decides which approvals that seemed to be over their room broke a promise.
//
// The account's steps are played again, with every doubt in the system's favour: prices as in
// LenientUse, surprises that are not yet binding, and any order of events that the clocks allow. A
// check debits at some instant between its call and its clock reading. Other approvals are no
// excuse, since whichever came last saw them all.
#pragma once

#include "audit/orders.h"

namespace headroom::audit {

struct Suspicion {
    std::size_t step = 0;
    bool by_run = false;  // It may be an overspend.
    bool truly = false;   // It may be stale.
    bool holds_any_free = false;
};

// Finds overspend, and stale_approval by the true test. Steps ascend.
void judge_suspicions(const Evidence& evidence, AccountId account, const Story& story,
                      const Orders& orders, std::span<const Suspicion> suspicions,
                      Findings& findings);

}  // namespace headroom::audit
