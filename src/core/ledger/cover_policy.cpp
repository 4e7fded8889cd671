// Trades cover against budget. A wide cover lets a gateway trade through a shock with no word from
// the ledger, but less may be leased under it, and small budgets refuse orders every day.
#include <numeric>

#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

// Budget is ample if every gateway can hold so many of the account's largest orders. Even then this
// part of the spare is leased, since the flow may change.
constexpr double ample_orders = 2;
constexpr double ample_part_min = 0.1;
// Past the threshold, the narrowest cover is used up by any step. A wider one is worth this much.
constexpr double shocked_part = 0.85;
// While prices run, one deep recall costs less than one at every step.
constexpr double storm_part = 0.6;
constexpr double storm_part_max = 0.85;
// While the reference prices are held, a cover that outlasts the fall matters more than budget.
struct HeldTry {
    double part;  // Of the spare.
    double lead;  // On the spread.
};
constexpr std::array<HeldTry, 3> held_tries{{{0.1, 0.03}, {0.02, 0.02}, {0.02, 0.004}}};
// Past the threshold the capacity wavers, and an account stops whenever it holds more.
constexpr double wavering_part = 0.01;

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

// The widest footing past `reach_min` that can hold `amount`. Each rung tried may cost a bound, so
// it bisects. Capacity falls with reach only roughly, but whatever it finds has been tried.
std::optional<Footing> widest_holding(Bounds& bounds, Money amount, double reach_min) {
    std::size_t low = std::ranges::upper_bound(rungs, reach_min) - rungs.begin();
    std::size_t high = rungs.size();
    std::optional<Footing> found;
    for (std::size_t rung = high - 1; low < high; rung = std::midpoint(low, high)) {
        const Footing footing = bounds.at_rung(rung);
        if (footing.capacity < amount) {
            high = rung;
            continue;
        }
        low = rung + 1;
        if (footing.reach > reach_min) found = footing;
    }
    return found;
}

// The widest footing that leaves `enough` sets the aim. Until a recall has brought what is held
// under it, the account rests on the widest that it fits.
std::optional<CoverChoice> widen(const Situation& situation, CoverChoice choice, double enough,
                                 double reach_min) {
    const Money wanted = situation.exposure + money_below(enough);
    auto footing = widest_holding(situation.bounds, wanted, std::max(reach_min, choice.reach));
    if (!footing) return std::nullopt;
    choice.aim = std::min(footing->capacity, choice.most);
    if (footing->capacity < situation.held) {
        footing = widest_holding(situation.bounds, situation.held, choice.reach);
    }
    if (!footing) return choice;
    return CoverChoice{footing->reach, footing->capacity, choice.aim, choice.most};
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
    if (!calm && choice.most < bounds.limit()) {
        choice.aim -= money_above(wavering_part * std::abs(to_double(choice.most)));
    }
    const double spare = to_double(choice.aim - situation.exposure);
    if (spare <= 0) return choice;

    if (situation.spread > 0) {
        for (const auto [part, lead] : held_tries) {
            const auto wide = widen(situation, choice, part * spare, situation.spread + lead);
            if (wide) return *wide;
        }
        // Its gateways stop it by themselves, so there is nothing to gain by a recall.
        return choice;
    }
    const double enough = enough_of(situation, spare, calm);
    if (enough >= spare) return choice;
    if (situation.pace == Pace::storm) choice.aim = situation.exposure + money_below(enough);
    return widen(situation, choice, enough, 0).value_or(choice);
}

}  // namespace headroom::ledger
