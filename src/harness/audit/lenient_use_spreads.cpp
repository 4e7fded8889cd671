// Open spreads in a LenientUse. Each leg takes its own most favourable price.
#include "audit/lenient_use.h"

namespace headroom::audit {
namespace {

void add_leg(SpreadLoss& sum, const Evidence& evidence, const Lot& leg, const Extremes& extremes,
             bool is_favoured) {
    const bool takes_highest = (leg.quantity > 0) == is_favoured;
    sum.add(leg, evidence.reference.contract(leg.instrument),
            takes_highest ? extremes.highest : extremes.lowest,
            takes_highest ? extremes.least_fall : extremes.most_fall,
            evidence.cells_of(leg.instrument));
}

}  // namespace

void LenientUse::hold_spread(std::int64_t time_ns, std::uint32_t order, const Lot& last) {
    OpenSpread& spread =
        spreads_.try_emplace(order, OpenSpread{.approved_ns = time_ns}).first->second;
    add_to(losses_, spread.least, -1);
    spread = {.last = last, .approved_ns = spread.approved_ns};
    if (last.quantity == 0) spreads_.erase(order);
    are_spreads_stale_ = true;
}

void LenientUse::value_spreads() {
    are_spreads_stale_ = false;
    for (auto& [order, spread] : spreads_) {
        if (!std::exchange(spread.is_valued, true)) value(spread);
    }
}

// As an order does, it may keep the prices of its approval until a leg is past the threshold.
void LenientUse::value(OpenSpread& spread) {
    const std::vector<Lot> legs = legs_of(spread.last);
    const bool is_new = spread.approved_in.empty();
    SpreadLoss least;
    SpreadLoss most;
    SpreadLoss at_approval;
    bool is_near = true;
    for (std::size_t index = 0; index < legs.size(); ++index) {
        const Lot& leg = legs[index];
        const Line& line = line_of(valued_ns_, leg.instrument);
        add_leg(least, evidence_, leg, line.lately, true);
        add_leg(most, evidence_, leg, line.lately, false);
        if (test_ == Test::truly) continue;
        if (std::size_t hint = line.hint; is_new) {
            const Box& then = spread.approved_in.emplace_back(
                range_of(line, spread.approved_ns - blind_ns_max, spread.approved_ns, hint));
            add_leg(at_approval, evidence_, leg,
                    Extremes(evidence_.reference.contract(leg.instrument), then), true);
        }
        const auto& [prices, volatilities] = spread.approved_in[index];
        const Chart& chart = evidence_.chart_of(leg.instrument);
        is_near = is_near && !chart.is_past({prices.first, volatilities.first}, line.range) &&
                  !chart.is_past({prices.second, volatilities.second}, line.range);
    }
    if (is_new) spread.at_approval = at_approval.total();
    add_to(losses_, spread.least, -1);
    spread.least = least.total();
    spread.most = most.total();
    if (test_ == Test::unmoved || (test_ == Test::run && is_near))
        std::ranges::transform(spread.least, spread.at_approval, spread.least.begin(),
                               std::ranges::min);
    add_to(losses_, spread.least);
}

}  // namespace headroom::audit
