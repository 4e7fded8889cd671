#include "rivals.h"

namespace headroom::storms {

ledger::CoverChoice revoke_all(const ledger::Situation& situation) {
    const double reach = situation.bounds.calm_reach();
    const Money capacity = reach == 0 ? Money{} - money_max : situation.bounds.calm_capacity();
    return {.reach = reach, .capacity = capacity, .aim = capacity, .most = capacity};
}

double first_come(const ledger::RunCandidate& candidate) { return candidate.age_s; }

}  // namespace headroom::storms
