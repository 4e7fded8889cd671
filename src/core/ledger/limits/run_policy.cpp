// Ranks accounts for the next free core.
#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

// With no orders to unblock, the oldest goes first, and its age counts for more past the threshold.
// A deficit that is known already may last for days, so it comes after accounts that have traded.
constexpr double calm_age_weight = 1e-5;
constexpr double stopped_age_weight = 1e-4;
constexpr double changed_age_weight = 1e-3;
constexpr double shocked_age_weight = 1e-2;
constexpr double idle_orders_per_s = 0.01;
constexpr double rounding_max = 0.01;

// The run is likely to find a deficit, which alerts and cancels orders. An account with orders is
// first, even if its deficit is known: its close may need the slack that only a run gives.
double urgency_of(const RunCandidate& candidate) {
    if (!candidate.shocked || candidate.spare + candidate.withheld >= 0) return 0;
    if (candidate.open > 0 || candidate.flow.orders_per_s > idle_orders_per_s)
        return 2 + candidate.age_s;
    return candidate.in_deficit ? 0 : 1;
}

double age_weight_of(const RunCandidate& candidate) {
    // Long runs go early, so that a round does not end with one.
    if (candidate.far_moved) return shocked_age_weight * (1 + 10 * candidate.cost_s);
    if (candidate.shocked) return shocked_age_weight;
    const bool has_traded = candidate.changed || candidate.unabsorbed > rounding_max;
    if (candidate.spare >= 0) return has_traded ? changed_age_weight : calm_age_weight;
    return candidate.changed ? shocked_age_weight : stopped_age_weight;
}

// The part of its orders that the account will lose for want of room by the time a run could help.
double scarcity_of(const RunCandidate& candidate) {
    const double filled_per_s = candidate.unabsorbed / std::max(candidate.age_s, candidate.cost_s);
    const double spare = std::max(0.0, candidate.spare - 2 * candidate.cost_s * filled_per_s);
    // Open orders swing with the flow, and budget that is spread thin refuses large orders.
    const double cushion = candidate.open / 2 + 8 * candidate.flow.large;
    const double part = cushion > 0 ? cushion / (cushion + spare) : 0;
    return part * part * part;
}

// The part of its room for open orders, after a run, that the run would have freed.
double relief_of(const RunCandidate& candidate) {
    const double room = std::max(0.0, candidate.open + candidate.spare);
    const double room_after =
        candidate.open + candidate.spare + candidate.unabsorbed + candidate.withheld;
    return room_after > room ? 1 - room / room_after : 0;
}

}  // namespace

double orders_unblocked_per_cpu_second(const RunCandidate& candidate) {
    const double unblocked =
        candidate.flow.orders_per_s * scarcity_of(candidate) * relief_of(candidate);
    // No age puts a sound account ahead of an overdrawn one.
    const double aged = age_weight_of(candidate) * candidate.age_s;
    return unblocked / candidate.cost_s + urgency_of(candidate) + aged / (1 + aged);
}

}  // namespace headroom::ledger
