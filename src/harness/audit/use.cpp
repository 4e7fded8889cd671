#include "audit/use.h"

namespace headroom::audit {
namespace {

// A longer span takes fewer surveys, but has more drift.
constexpr std::int64_t survey_span_ns = 200'000'000;

double distance(Price from, std::pair<Price, Price> range) {
    return std::max(to_double(range.second) - to_double(from),
                    to_double(from) - to_double(range.first));
}

}  // namespace

double Use::Line::drift_of(Quantity quantity, const Box& box, double error) const {
    const auto reach = [&](Price from, std::pair<Price, Price> within) {
        const double moved = distance(from, within);
        return moved + error * (moved + std::abs(to_double(from)));
    };
    double unit = steepness(contract) * reach(mark.price, box.prices);
    if (chart->volatilities != nullptr) {
        unit += volatility_steepness(contract) * reach(mark.volatility, box.volatilities);
    }
    return static_cast<double>(quantity) * contract.multiplier * unit;
}

double Use::Line::fills_loss(double shocked) const {
    return contract.multiplier *
           (static_cast<double>(cost) * 1e-9 - static_cast<double>(net) * shocked);
}

ByCell Use::Line::losses_with(const Values& at) const {
    const double paid = fills_loss(0);
    const double units = static_cast<double>(net) * contract.multiplier;
    ByCell of_fills;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        of_fills[cell] = paid - units * at.shocked[cell];
    }
    OpenLosses sum(contract, at, of_fills);
    for (const auto& [key, quantity] : orders) sum.add({instrument, quantity, {key.first}});
    return sum.total();
}

Use::Line& Use::line_of(std::int64_t time_ns, InstrumentId instrument) {
    survey(time_ns);
    const auto [entry, is_new] = by_instrument_.try_emplace(raw(instrument));
    if (is_new) {
        const Contract& contract = evidence_->reference.contract(instrument);
        entry->second =
            &lines_.emplace_back(Line{contract, &evidence_->chart_of(instrument), instrument});
    }
    Line& line = *entry->second;
    if (line.is_active) return line;
    line.is_active = true;
    active_.push_back(&line);
    const Quote quote = line.chart->at(time_ns, line.hint);
    line.range = line.chart->range(time_ns, surveyed_until_ns_, line.hint);
    if (is_new || quote != line.mark) line.values = Values(line.contract, quote);
    line.mark = quote;
    return line;
}

void Use::hold(Line& line, const Lot& order, Quantity times) {
    if (order.quantity == 0) return;
    for (const Lot& part : order.parts()) {
        if (part.quantity == 0) continue;
        const auto entry = line.orders.try_emplace({part.price.micros, part.quantity < 0}).first;
        entry->second += times * part.quantity;
        if (entry->second == 0) line.orders.erase(entry);
    }
    line.open += times * std::abs(order.quantity);
    add_open_loss(line.losses, order, static_cast<double>(times), line.contract, line.values);
}

void Use::swap(std::int64_t time_ns, const Swap& swap) {
    if (swap.before == swap.after) return;
    if (swap.is_of_spread()) return swap_spread(time_ns, swap);
    Line& line = line_of(time_ns, swap.after.instrument);
    if (swap.after.quantity != 0) line.added_ns = time_ns;
    hold(line, swap.before, -1);
    hold(line, swap.after, 1);
    if (line.open == 0) return value(line);  // Leaves no rounding behind.
    note_change(line);
}

void Use::add_fill(std::int64_t time_ns, const Lot& fill) {
    if (fill.spread == nullptr) return add_own_fill(time_ns, fill);
    for (const Lot& leg : legs_of(fill)) add_own_fill(time_ns, leg);
}

void Use::add_own_fill(std::int64_t time_ns, const Lot& fill) {
    Line& line = line_of(time_ns, fill.instrument);
    if (line.net == 0) line.base = line.chart->at(time_ns, line.hint);
    line.added_ns = time_ns;
    line.net += fill.quantity;
    line.cost += fill.quantity * billionths_of(fill.price);
    if (line.open == 0) return value(line);
    const double units = static_cast<double>(fill.quantity) * line.contract.multiplier;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        line.losses[cell] += units * (to_double(fill.price) - line.values.shocked[cell]);
    }
    note_change(line);
}

void Use::rebase(std::int64_t time_ns) {
    for (Line* line : active_) {
        std::size_t hint = line->hint;
        if (line->net != 0) line->base = line->chart->at(time_ns, hint);
    }
    marked_ns_ = -never;
}

void Use::rebase(const model::Holding& holding) {
    const auto found = by_instrument_.find(raw(holding.instrument));
    if (found == by_instrument_.end()) return;
    found->second->base = found->second->chart->quote_of(holding);
    found->second->added_ns = -never;
}

void Use::value(Line& line) {
    line.losses = line.losses_with(line.values);
    note_change(line);
}

void Use::note_change(Line& line) {
    const double worst = largest(line.losses);
    worst_sum_ += worst - std::exchange(line.worst, worst);
    note_drift(line);
    if (!std::exchange(line.is_dirty, true)) dirty_.push_back(&line);
}

void Use::note_drift(Line& line) {
    const double drift = line.drift_of(line.open + std::abs(line.net), line.range);
    drift_ += drift - std::exchange(line.drift, drift);
}

void Use::retire_empty_lines() {
    std::erase_if(active_, [](Line* line) {
        line->is_active = !line->is_empty();
        return !line->is_active;
    });
}

void Use::survey(std::int64_t time_ns) {
    if (time_ns <= surveyed_until_ns_) return;
    surveyed_until_ns_ = time_ns + survey_span_ns;
    retire_empty_lines();
    worst_sum_ = drift_ = 0;
    for (Line* line : active_) {
        line->range = line->chart->range(time_ns, surveyed_until_ns_, line->hint);
        line->drift = 0;
        note_drift(*line);
        worst_sum_ += line->worst;
    }
    for (const OpenSpread& spread : spreads_) worst_sum_ += spread.worst;
}

void Use::mark(std::int64_t time_ns, std::int64_t age_ns) {
    survey(time_ns);
    if (time_ns - marked_ns_ < age_ns) return;
    marked_ns_ = time_ns;
    retire_empty_lines();
    was_past_ = false;
    for (Line* line : active_) {
        const Quote quote = line->chart->at(time_ns, line->hint);
        was_past_ = was_past_ || line->is_past(quote);
        if (quote == line->mark) continue;
        line->mark = quote;
        line->values = Values(line->contract, quote);
        value(*line);
    }
    for (OpenSpread& spread : spreads_) value(spread);
}

Use::Trial Use::try_swap(std::int64_t time_ns, const Swap& swap) {
    if (swap.is_of_spread()) return try_spread(time_ns, swap);
    const Line& line = line_of(time_ns, swap.after.instrument);
    Trial trial{.cells = &evidence_->cells_of(line.instrument)};
    add_open_loss(trial.losses, swap.before, -1, line.contract, line.values);
    add_open_loss(trial.losses, swap.after, 1, line.contract, line.values);
    trial.worst = largest(trial.losses);
    trial.drift = line.drift_of(std::abs(swap.after.quantity), line.range);
    return trial;
}

const ByScenario& Use::losses() {
    for (Line* line : dirty_) {
        ByCell change;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            change[cell] = line->losses[cell] - line->spread[cell];
        }
        spread(losses_, change, evidence_->cells_of(line->instrument));
        line->spread = line->losses;
        line->is_dirty = false;
    }
    dirty_.clear();
    return losses_;
}

double Use::drift_over(std::int64_t from_ns, std::int64_t to_ns, double error) const {
    double drift = 0;
    for (const Line* line : active_) {
        std::size_t hint = line->hint;
        drift += line->drift_of(line->open + std::abs(line->net),
                                line->chart->range(from_ns, to_ns, hint), error);
    }
    return drift;
}

bool Use::may_pass_threshold(std::int64_t from_ns, std::int64_t to_ns, double error) const {
    return std::ranges::any_of(active_, [&](const Line* line) {
        std::size_t hint = line->hint;
        const Chart& chart = *line->chart;
        const Box box = chart.range(from_ns, to_ns, hint);
        const auto may_pass = [&](Price base, std::pair<Price, Price> range, double threshold) {
            return distance(base, range) > (threshold - error) * std::abs(to_double(base));
        };
        return line->net != 0 &&
               (may_pass(line->base.price, box.prices, chart.price_threshold) ||
                may_pass(line->base.volatility, box.volatilities, chart.volatility_threshold));
    });
}

Quote Use::quote_at(const Line& line, std::int64_t time_ns) const {
    std::size_t hint = line.hint;
    const bool is_lately = marked_ns_ - time_ns <= reaction_allowed_ns;
    return (is_lately ? *line.chart : line.chart->steady()).at(time_ns, hint);
}

double Use::Line::loss_in(model::Cell cell, Quote quote) const {
    if (quote == mark) return losses[cell];
    const double now = value_at(contract, quote);
    const double shocked = value_at(contract, quote, model::shock_of(cell));
    double loss = fills_loss(shocked);
    for (const auto& [key, quantity] : orders) {
        const Lot order{instrument, quantity, {key.first}};
        loss += units_of(order, contract) *
                open_loss(sign_of(order), to_double(order.price), now, shocked);
    }
    return loss;
}

// What was sold after a fall would seem to lock in a loss at any price from before it.
double Use::loss_at(std::int64_t time_ns, std::size_t scenario) const {
    double loss = 0;
    for (const Line* line : active_) {
        const model::Cell cell = evidence_->cells_of(line->instrument)[scenario];
        const double then = line->loss_in(cell, quote_at(*line, time_ns));
        loss += line->added_ns > time_ns ? std::min(then, line->losses[cell]) : then;
    }
    for (const OpenSpread& spread : spreads_) {
        const double then = spread_loss(spread.last, time_ns)[scenario];
        loss += spread.added_ns > time_ns ? std::min(then, spread.losses[scenario]) : then;
    }
    return loss;
}

ByScenario Use::losses_at(std::int64_t time_ns) const {
    ByScenario losses{};
    for (const Line* line : active_) {
        const Quote quote = quote_at(*line, time_ns);
        spread(losses,
               quote == line->mark ? line->losses : line->losses_with({line->contract, quote}),
               evidence_->cells_of(line->instrument));
    }
    for (const OpenSpread& each : spreads_) add_to(losses, spread_loss(each.last, time_ns));
    return losses;
}

void Use::undo_at(std::int64_t time_ns, const Swap& swap, const Lot& fill,
                  ByScenario& losses) const {
    const InstrumentId instrument = fill.quantity != 0 ? fill.instrument : swap.after.instrument;
    const Line& line = *by_instrument_.at(raw(instrument));
    const Values values(line.contract, quote_at(line, time_ns));
    const double units = static_cast<double>(fill.quantity) * line.contract.multiplier;
    ByCell by_cell;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        by_cell[cell] = units * (values.shocked[cell] - to_double(fill.price));
    }
    for (const auto& [order, times] : {std::pair(swap.before, 1), std::pair(swap.after, -1)}) {
        if (order.spread != nullptr) {
            add_to(losses, spread_loss(order, time_ns), times);
        } else {
            add_open_loss(by_cell, order, times, line.contract, values);
        }
    }
    spread(losses, by_cell, evidence_->cells_of(instrument));
}

bool Use::is_past_threshold_at(std::int64_t time_ns) const {
    return std::ranges::any_of(active_, [&](const Line* line) {
        return line->net != 0 && line->is_past(quote_at(*line, time_ns));
    });
}

std::int64_t Use::next_tick_ns(std::int64_t after_ns) const {
    std::int64_t tick_ns = never;
    for (const Line* line : active_) {
        tick_ns = std::min(tick_ns, line->chart->next_tick_ns(after_ns, line->hint));
    }
    return tick_ns;
}

}  // namespace headroom::audit
