// Ranks accounts for the next free core.
#include "ledger/policies.h"

namespace headroom::ledger {

double orders_unblocked_per_cpu_second(const RunCandidate& candidate) {
    // The more of its room is locked up, the more of an account's orders a run would let through.
    const double spare = std::max(candidate.spare, 0.0);
    const double locked = std::max(candidate.locked, 0.0);
    const double pressure = locked > 0 ? locked / (locked + spare) : 0;
    const double unblocked = (candidate.flow.orders_per_s + 1) * pressure * pressure;
    // With nothing to unblock, accounts past the threshold go first, and then the oldest.
    const double upkeep = candidate.age_s * (candidate.shocked || candidate.stopped ? 1e-2 : 1e-5);
    return unblocked / candidate.cost_s + upkeep;
}

}  // namespace headroom::ledger
