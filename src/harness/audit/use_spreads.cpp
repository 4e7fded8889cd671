// Open spreads in a Use. Their legs have lines, which keep the marks and bound the drift.
#include "audit/use.h"

namespace headroom::audit {

ByScenario Use::spread_loss(const Lot& last, std::optional<std::int64_t> time_ns) const {
    SpreadLoss sum;
    for (const Lot& leg : legs_of(last)) {
        const Line& line = *by_instrument_.at(raw(leg.instrument));
        const Quote quote = time_ns ? quote_at(line, *time_ns) : line.mark;
        sum.add(leg, line.contract, quote == line.mark ? line.values : Values(line.contract, quote),
                evidence_->cells_of(leg.instrument));
    }
    return sum.total();
}

void Use::value(OpenSpread& spread) {
    add_to(losses_, spread.losses, -1);
    spread.losses = spread_loss(spread.last, {});
    add_to(losses_, spread.losses);
    const double worst = largest(spread.losses);
    worst_sum_ += worst - std::exchange(spread.worst, worst);
}

void Use::swap_spread(std::int64_t time_ns, const Swap& swap) {
    const Spread* spread = swap.after.spread != nullptr ? swap.after.spread : swap.before.spread;
    const Lot before{swap.before.instrument, swap.before.quantity, {}, 0, {}, spread};
    const Lot after{swap.after.instrument, swap.after.quantity, {}, 0, {}, spread};
    const std::vector<Lot> ended = legs_of(before);
    const std::vector<Lot> begun = legs_of(after);
    for (std::size_t leg = 0; leg < begun.size(); ++leg) {
        Line& line = line_of(time_ns, begun[leg].instrument);
        line.open += std::abs(begun[leg].quantity) - std::abs(ended[leg].quantity);
        note_drift(line);
    }
    auto open = std::ranges::find(spreads_, spread,
                                  [](const OpenSpread& each) { return each.last.spread; });
    if (open == spreads_.end()) open = spreads_.insert(open, {.added_ns = time_ns});
    open->last = after;
    value(*open);
    if (after.quantity != 0) return;
    *open = spreads_.back();
    spreads_.pop_back();
}

Use::Trial Use::try_spread(std::int64_t time_ns, const Swap& swap) {
    Trial trial{.netted = std::make_shared<ByScenario>()};
    for (const auto& [last, times] : {std::pair(swap.before, -1), std::pair(swap.after, 1)}) {
        if (last.spread == nullptr) continue;
        for (const Lot& leg : legs_of(last)) {
            const Line& line = line_of(time_ns, leg.instrument);
            trial.drift += line.drift_of(std::abs(leg.quantity), line.range);
        }
        add_to(*trial.netted, spread_loss(last, {}), times);
    }
    trial.worst = largest(*trial.netted);
    return trial;
}

}  // namespace headroom::audit
