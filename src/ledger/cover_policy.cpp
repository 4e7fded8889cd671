// Trades cover against budget. A wide cover lets a gateway trade through a shock with no word from
// the ledger, but less may be leased under it, and small budgets refuse orders every day.
#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

// Budget is ample if every gateway can hold so many of the account's largest orders. Even then this
// part of the spare is leased, since the flow may change.
constexpr double ample_orders = 6;
constexpr double ample_part_min = 0.2;
// Past the threshold, the narrowest cover is used up by any step. A wider one is worth this much.
constexpr double shocked_part = 0.85;
// While prices run, one deep recall costs less than one at every step.
constexpr double storm_part = 0.6;
constexpr double storm_part_max = 0.85;

// The least that leaves time for the next step of the reference prices to reach the gateways.
std::size_t narrowest_rung(Pace pace) { return pace == Pace::quiet ? 0 : 1; }

// The free budget that the account should have, if a cover wider than the narrowest allows it.
double enough_of(const Situation& situation, double spare, bool calm) {
    double part = calm ? 1 : shocked_part;
    if (situation.pace == Pace::storm) {
        const double leased_part = to_double(situation.held - situation.exposure) / spare;
        part = leased_part > storm_part_max ? storm_part : std::max(leased_part, storm_part);
    }
    const double ample = ample_orders * situation.flow.large * situation.gateways;
    return ample > 0 ? std::clamp(ample, ample_part_min * spare, part * spare) : part * spare;
}

}  // namespace

CoverChoice cover_from_bounds(const Situation& situation) {
    Bounds& bounds = situation.bounds;
    const std::size_t narrowest = narrowest_rung(situation.pace);
    const double calm_reach = bounds.calm_reach();
    const bool calm = calm_reach >= rungs[narrowest];
    const Footing tightest =
        calm ? Footing{bounds.calm_capacity(), calm_reach} : bounds.at_rung(narrowest);
    CoverChoice choice{tightest.reach, tightest.capacity, tightest.capacity, tightest.capacity};
    const double spare = to_double(choice.most - situation.exposure);
    if (spare <= 0) return choice;

    const double enough = enough_of(situation, spare, calm);
    if (enough >= spare) return choice;
    const Money wanted = situation.exposure + money_below(enough);
    if (situation.pace == Pace::storm) choice.aim = wanted;
    bool aimed = false;
    // The widest rung that leaves enough sets the aim. Until a recall has brought what is held
    // under it, the account rests on the widest that it fits.
    for (std::size_t rung = rungs.size(); rung-- > narrowest && rungs[rung] > tightest.reach;) {
        const Footing footing = bounds.at_rung(rung);
        if (footing.capacity < wanted) continue;
        if (!std::exchange(aimed, true)) choice.aim = std::min(footing.capacity, choice.most);
        if (footing.capacity >= situation.held && footing.reach > tightest.reach)
            return {footing.reach, footing.capacity, choice.aim, choice.most};
    }
    return choice;
}

}  // namespace headroom::ledger
