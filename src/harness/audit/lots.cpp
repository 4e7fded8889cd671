#include "audit/lots.h"

namespace headroom::audit {

Values::Values(const Contract& contract, Quote quote) {
    for (int cell = 0; cell < model::cell_count; ++cell) {
        const bool repeats = cell >= model::price_levels && !contract.is_option();
        shocked[cell] = repeats ? shocked[cell - model::price_levels]
                                : value_at(contract, quote, model::shock_of(cell));
    }
    now = shocked[model::cell_of({})];
}

void add_open_loss(ByCell& losses, const Lot& order, double times, const Contract& contract,
                   const Values& values) {
    for (const Lot& part : order.parts()) {
        if (part.quantity == 0) continue;
        const double units = times * units_of(part, contract);
        const double sign = sign_of(part);
        const double price = to_double(part.price);
        const Values copy = values;  // It can't overlap `losses`, so the loop takes vector steps.
        for (int cell = 0; cell < model::cell_count; ++cell) {
            losses[cell] += units * open_loss(sign, price, copy.now, copy.shocked[cell]);
        }
    }
}

ByCell OpenLosses::total() const {
    ByCell losses = losses_;
    for (const Lot& side : passive_) add_open_loss(losses, side, 1, contract_, values_);
    return losses;
}

std::vector<Lot> legs_of(const Lot& last) {
    std::vector<Lot> legs = last.spread->legs;
    const Quantity whole = legs.back().quantity;
    for (Lot& leg : legs) leg.quantity = leg.quantity * last.quantity / whole;
    return legs;
}

void SpreadLoss::add(const Lot& leg, const Contract& contract, const ByCell& shocked,
                     const ByCell& fall, const model::Cells& cells) {
    const double units = static_cast<double>(leg.quantity) * contract.multiplier;
    for (std::size_t scenario = 0; scenario < at_market_.size(); ++scenario) {
        at_own_price_[scenario] += units * (to_double(leg.price) - shocked[cells[scenario]]);
        at_market_[scenario] += units * fall[cells[scenario]];
    }
}

void SpreadLoss::add(const Lot& leg, const Contract& contract, const Values& values,
                     const model::Cells& cells) {
    ByCell fall;
    for (int cell = 0; cell < model::cell_count; ++cell)
        fall[cell] = values.now - values.shocked[cell];
    add(leg, contract, values.shocked, fall, cells);
}

ByScenario SpreadLoss::total() const {
    ByScenario losses;
    for (std::size_t scenario = 0; scenario < losses.size(); ++scenario)
        losses[scenario] = std::max({at_own_price_[scenario], at_market_[scenario], 0.0});
    return losses;
}

void add_to(ByScenario& totals, const ByScenario& losses, double times) {
    for (std::size_t scenario = 0; scenario < totals.size(); ++scenario)
        totals[scenario] += times * losses[scenario];
}

ByCell bid_loss_max(const Lot& bid, const Contract& contract, const ByCell& shocked,
                    ByCell at_approval) {
    for (int cell = 0; cell < model::cell_count; ++cell) {
        double at_own_price = 0;
        for (const Lot& part : bid.parts()) {
            at_own_price +=
                units_of(part, contract) * std::max(0.0, to_double(part.price) - shocked[cell]);
        }
        at_approval[cell] = std::max(at_approval[cell], at_own_price);
    }
    return at_approval;
}

double open_loss_in(model::Cell cell, const Lot& order, const Contract& contract, Quote quote) {
    if (order.quantity == 0) return 0;
    const double now = value_at(contract, quote);
    const double shocked = value_at(contract, quote, model::shock_of(cell));
    double loss = 0;
    for (const Lot& part : order.parts()) {
        loss += units_of(part, contract) *
                open_loss(sign_of(part), to_double(part.price), now, shocked);
    }
    return loss;
}

// A value is monotonic in each level of the shock, so the worst cell is a corner.
double worst_loss(const Lot& order, const Contract& contract, Quote quote) {
    const int dearer = order.quantity < 0 ? 1 : -1;
    const int level = contract.kind == InstrumentKind::put ? -dearer : dearer;
    return open_loss_in(model::cell_of({level * model::price_level_max, dearer}), order, contract,
                        quote);
}

std::vector<model::Cells> cells_by_instrument(const Reference& reference) {
    static const model::Scenarios scenarios(model::tabulated_series);
    std::vector<model::Cells> cells;
    cells.reserve(reference.instruments().size());
    for (const Instrument& each : reference.instruments()) {
        cells.push_back(scenarios.cells_of(each.contract.underlying, each.contract.sector));
    }
    return cells;
}

void spread(ByScenario& totals, const ByCell& losses, const model::Cells& cells) {
    for (std::size_t scenario = 0; scenario < totals.size(); ++scenario) {
        totals[scenario] += losses[cells[scenario]];
    }
}

}  // namespace headroom::audit
