// Trades cover against budget. A wide cover lets a gateway trade through a shock with no word from
// the ledger, but less may be leased under it, and small budgets refuse orders every day.
#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

// A wide cover is worth it if every gateway can still hold so many of the account's largest orders.
constexpr double comfortable_orders = 6;
// While prices run, this much of the spare is leased. The next step then rarely stops the account.
constexpr double storm_part = 0.6;

Money aim_of(const Situation& situation, Money most) {
    const double spare = to_double(most - situation.exposure);
    const double comfortable = comfortable_orders * situation.flow.large * situation.gateways;
    if (comfortable > 0 && spare > comfortable) {
        const Money wide = situation.bounds.capacity(0);
        if (to_double(wide - situation.exposure) > std::max(comfortable, spare / 5)) return wide;
    }
    if (!situation.storm || spare <= 0) return most;
    return std::max(situation.bounds.capacity(1),
                    situation.exposure + money_below(storm_part * spare));
}

}  // namespace

CoverChoice cover_from_bounds(const Situation& situation) {
    Bounds& bounds = situation.bounds;
    constexpr std::size_t narrowest = rungs.size() - 1;
    CoverChoice choice{.cover = std::max(bounds.calm_cover(), rungs[narrowest].cover)};
    choice.capacity =
        choice.cover == bounds.calm_cover() ? bounds.calm_capacity() : bounds.capacity(narrowest);
    choice.most = choice.capacity;
    choice.aim = std::min(aim_of(situation, choice.capacity), choice.capacity);

    const Money needed = std::max(choice.aim, situation.held);
    if (needed >= choice.capacity) return choice;
    for (std::size_t rung = 0; rungs[rung].cover > choice.cover; ++rung) {
        const Money capacity = bounds.capacity(rung);
        if (capacity >= needed)
            return {rungs[rung].cover, capacity, choice.aim, choice.most, bounds.good_for(rung)};
    }
    return choice;
}

}  // namespace headroom::ledger
