#include "rivals.h"

namespace headroom::storms {

ledger::CoverChoice revoke_all(const ledger::Situation& situation) {
    const std::uint32_t cover = situation.bounds.calm_cover();
    const Money capacity = cover == 0 ? Money{} - money_max : situation.bounds.calm_capacity();
    return {.cover = cover, .capacity = capacity, .aim = capacity, .most = capacity};
}

double first_come(const ledger::RunCandidate& candidate) { return candidate.age_s; }

}  // namespace headroom::storms
