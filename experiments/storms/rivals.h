// The answers to a shock, and the orders of runs, that lost.
#pragma once

#include "ledger/policies.h"

namespace headroom::storms {

// Past the threshold, nothing until a new run.
ledger::CoverChoice revoke_all(const ledger::Situation& situation);
// Past the threshold, this part of the run's limit, whatever the account holds. It is not sound.
template <int percent>
ledger::CoverChoice keep_flat_part(const ledger::Situation& situation) {
    ledger::CoverChoice choice = revoke_all(situation);
    if (choice.reach >= situation.spread + ledger::rungs[1]) return choice;
    const Money kept = money_below(to_double(situation.bounds.calm_capacity()) * percent / 100);
    return {.reach = model::grid_reach, .capacity = kept, .aim = kept, .most = kept};
}

// The account that has waited longest since its last run.
double first_come(const ledger::RunCandidate& candidate);

}  // namespace headroom::storms
