#include "audit/lenient_use.h"

namespace headroom::audit {
namespace {

// How long changes are valued as they come. After that they only leave their instrument unvalued.
constexpr std::int64_t watch_ns = 50'000'000;
// So many steps to a scan range miss the peak of an option's fall by very little.
constexpr double option_steps_per_scan = 16;
// A sum of orders has a corner at each one's price.
constexpr int order_steps = 16;

void keep_least(ByCell& losses, const ByCell& others) {
    for (int cell = 0; cell < model::cell_count; ++cell) {
        losses[cell] = std::min(losses[cell], others[cell]);
    }
}

// A value is monotonic in the price. Its fall need not be: an option's peaks near the strike, and a
// future's is least at a price of zero.
template <class Visitor>
void each_sample(const Contract& contract, std::pair<Price, Price> range, int steps_min,
                 Visitor&& visit) {
    const auto [low, high] = range;
    visit(Values(contract, low));
    if (low == high) return;
    visit(Values(contract, high));
    if (low < Price{} && Price{} < high) visit(Values(contract, {}));
    const double width = to_double(high) - to_double(low);
    int steps = steps_min;
    if (contract.is_option()) {
        const double step = contract.scan_range * contract.strike / option_steps_per_scan;
        steps = std::max(steps, static_cast<int>(std::clamp(std::ceil(width / step), 2.0, 64.0)));
    }
    for (int i = 1; i < steps; ++i) {
        visit(Values(contract, price_near(to_double(low) + width * i / steps)));
    }
}

ByCell fill_loss(const Contract& contract, Quantity net, __int128 cost, ByCell shocked) {
    const double paid = static_cast<double>(cost) * 1e-6;
    for (double& each : shocked) {
        each = contract.multiplier * (paid - static_cast<double>(net) * each);
    }
    return shocked;
}

__int128 cost_of(const Lot& fill) {
    return static_cast<__int128>(fill.quantity) * fill.price.micros;
}

}  // namespace

Extremes::Extremes(const Contract& contract, std::pair<Price, Price> range) {
    lowest.fill(INFINITY);
    least_fall.fill(INFINITY);
    highest.fill(-INFINITY);
    most_fall.fill(-INFINITY);
    each_sample(contract, range, 1, [&](const Values& values) {
        for (int cell = 0; cell < model::cell_count; ++cell) {
            const double shocked = values.shocked[cell];
            lowest[cell] = std::min(lowest[cell], shocked);
            highest[cell] = std::max(highest[cell], shocked);
            least_fall[cell] = std::min(least_fall[cell], values.now - shocked);
            most_fall[cell] = std::max(most_fall[cell], values.now - shocked);
        }
    });
}

ByCell Extremes::open_loss(const Lot& order, const Contract& contract) const {
    ByCell losses{};
    for (const Lot& part : order.parts()) {
        if (part.quantity == 0) continue;
        const double units = units_of(part, contract);
        const double price = to_double(part.price);
        for (int cell = 0; cell < model::cell_count; ++cell) {
            const double loss = part.quantity < 0
                                    ? std::max(lowest[cell] - price, -most_fall[cell])
                                    : std::max(price - highest[cell], least_fall[cell]);
            losses[cell] += units * std::max(0.0, loss);
        }
    }
    return losses;
}

LenientUse::Line& LenientUse::line_of(std::int64_t time_ns, InstrumentId instrument) {
    Line& line = lines_[instrument];
    line.instrument = instrument;
    if (time_ns - valued_ns_ > watch_ns) {
        line.is_valued = false;
    } else if (!line.is_valued) {
        value(line, time_ns);
    }
    return line;
}

std::pair<Price, Price> LenientUse::range_before(std::int64_t time_ns, const Line& line,
                                                 std::size_t& hint) const {
    const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
    const InstrumentId underlying = evidence_.reference.contract(line.instrument).underlying;
    const auto [low, high] = evidence_.tape[raw(underlying)].range(
        time_ns - evidence_.settings.lease_term.count() - doubt_ns, time_ns + doubt_ns, hint);
    const auto dropped = [&](Price price) {
        return price_near(std::abs(to_double(price)) * evidence_.setup.tick_step).micros;
    };
    return {{low.micros - dropped(low)}, {high.micros + dropped(high)}};
}

// A run has prices only for what it holds.
Price LenientUse::run_price(const Contract& contract) const {
    const auto found = run_prices_.find(raw(contract.underlying));
    if (found != run_prices_.end()) return found->second;
    std::size_t hint = 0;
    return evidence_.tape[raw(contract.underlying)].at(run_ != nullptr ? run_->started_ns : -never,
                                                       hint);
}

ByCell LenientUse::loss_of(const Line& line, Order& order) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    ByCell losses = line.lately.open_loss(order.lot, contract);
    if (test_ == Test::truly) return losses;
    if (!order.at_approval) {
        std::size_t hint = line.hint;
        const auto range = range_before(order.approved_ns, line, hint);
        order.at_approval = std::make_unique<ByCell>(
            range == line.range ? losses
                                : Extremes(contract, range).open_loss(order.lot, contract));
    }
    keep_least(losses, *order.at_approval);
    keep_least(losses, line.at_run.open_loss(order.lot, contract));
    return losses;
}

ByCell LenientUse::loss_of(const Line& line, Quantity net, __int128 cost) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    const auto within = [&](const Extremes& extremes) {
        return fill_loss(contract, net, cost, net < 0 ? extremes.lowest : extremes.highest);
    };
    ByCell losses = within(line.lately);
    if (test_ == Test::run) keep_least(losses, within(line.at_run));
    return losses;
}

void LenientUse::count(Line& line, Order& order, double times) const {
    const ByCell losses = loss_of(line, order);
    for (int cell = 0; cell < model::cell_count; ++cell) {
        line.order_losses[cell] += times * losses[cell];
    }
}

void LenientUse::publish(Line& line) {
    if (line.orders.empty()) line.order_losses = {};
    ByCell change = loss_of(line, line.net, line.cost);
    for (int cell = 0; cell < model::cell_count; ++cell) {
        const double loss = change[cell] + line.order_losses[cell];
        change[cell] = loss - std::exchange(line.spread[cell], loss);
    }
    spread(losses_, change, evidence_.cells[raw(line.instrument)]);
}

void LenientUse::value(Line& line, std::int64_t time_ns) {
    const auto range = range_before(time_ns, line, line.hint);
    if (line.is_valued && range == line.range) return;
    const Contract& contract = evidence_.reference.contract(line.instrument);
    if (!line.is_valued && test_ == Test::run) {
        const Price price = run_price(contract);
        line.at_run = Extremes(contract, {price, price});
    }
    line.is_valued = true;
    line.range = range;
    line.lately = Extremes(contract, range);
    line.order_losses = {};
    for (auto& [name, order] : line.orders) count(line, order, 1);
    publish(line);
}

void LenientUse::hold(std::int64_t time_ns, std::uint32_t order, const Lot& lot, bool is_approval) {
    Line& line = line_of(time_ns, lot.instrument);
    const auto [entry, is_new] = line.orders.try_emplace(order);
    Order& held = entry->second;
    if (!is_new && line.is_valued) count(line, held, -1);
    held = {lot, is_new || is_approval ? time_ns : held.approved_ns};
    if (lot.quantity == 0) {
        line.orders.erase(entry);
    } else if (line.is_valued) {
        count(line, held, 1);
    }
    if (line.is_valued) publish(line);
}

void LenientUse::add_fill(std::int64_t time_ns, const Lot& fill) {
    if (fill.quantity == 0) return;
    Line& line = line_of(time_ns, fill.instrument);
    if (line.net == 0) line.filled_ns = time_ns;
    line.net += fill.quantity;
    line.cost += cost_of(fill);
    if (line.is_valued) publish(line);
}

void LenientUse::set_run(const Run& run) {
    run_ = &run;
    run_prices_.clear();
    for (const model::Holding& holding : run.holdings) {
        run_prices_[raw(holding.contract.underlying)] = holding.underlying_price;
    }
    for (auto& [instrument, line] : lines_) line.is_valued = false;
    valued_ns_ = -never;
}

const ByScenario& LenientUse::losses(std::int64_t time_ns, std::int64_t age_ns) {
    if (time_ns - valued_ns_ <= std::min(age_ns, watch_ns)) return losses_;
    valued_ns_ = time_ns;
    stayed_past_.reset();
    for (auto entry = lines_.begin(); entry != lines_.end();) {
        Line& line = entry->second;
        if (line.orders.empty() && line.net == 0 && line.cost == 0) {
            publish(line);
            entry = lines_.erase(entry);
        } else {
            value(line, time_ns);
            ++entry;
        }
    }
    return losses_;
}

void LenientUse::add_order_to(ByScenario& losses, std::uint32_t order, InstrumentId instrument,
                              double times) {
    Line& line = line_of(valued_ns_, instrument);
    const auto found = line.orders.find(order);
    if (found == line.orders.end()) return;
    ByCell by_cell = loss_of(line, found->second);
    for (double& each : by_cell) each *= times;
    spread(losses, by_cell, evidence_.cells[raw(instrument)]);
}

void LenientUse::add_fill_to(ByScenario& losses, const Lot& fill, bool binding) {
    if (fill.quantity == 0) return;
    ByCell by_cell = loss_of(line_of(valued_ns_, fill.instrument), fill.quantity, cost_of(fill));
    if (!binding) keep_least(by_cell, {});
    spread(losses, by_cell, evidence_.cells[raw(fill.instrument)]);
}

std::vector<Values> LenientUse::samples_of(const Line& line) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    std::vector<Values> samples;
    each_sample(contract, line.range, line.orders.empty() ? 1 : order_steps,
                [&](const Values& values) { samples.push_back(values); });
    if (test_ == Test::run) samples.emplace_back(contract, run_price(contract));
    return samples;
}

// A gateway values the orders and the ledger the fills, so each takes a price of its own.
ByScenario LenientUse::most_beyond(std::size_t other, std::span<const Lot> unsure) {
    ByScenario gaps{};
    const auto add_widest = [&](const Line& line, double least, auto&& loss_at) {
        const model::Cells& cells = evidence_.cells[raw(line.instrument)];
        ByCell widest;
        widest.fill(least);
        for (const Values& values : samples_of(line)) {
            const ByCell losses = loss_at(evidence_.reference.contract(line.instrument), values);
            for (int cell = 0; cell < model::cell_count; ++cell) {
                widest[cell] = std::max(widest[cell], losses[cell] - losses[cells[other]]);
            }
        }
        spread(gaps, widest, cells);
    };
    for (const Lot& fill : unsure) {
        add_widest(line_of(valued_ns_, fill.instrument), 0,
                   [&](const Contract& contract, const Values& values) {
                       return fill_loss(contract, fill.quantity, 0, values.shocked);
                   });
    }
    for (const auto& entry : lines_) {
        const Line& line = entry.second;
        add_widest(line, -INFINITY, [&](const Contract& contract, const Values& values) {
            return fill_loss(contract, line.net, 0, values.shocked);
        });
        add_widest(line, -INFINITY, [&](const Contract& contract, const Values& values) {
            OpenLosses sum(contract, values);
            for (const auto& [name, order] : line.orders) sum.add(order.lot);
            return sum.total();
        });
    }
    return gaps;
}

bool LenientUse::has_stayed_past_threshold() {
    if (stayed_past_) return *stayed_past_;
    const auto stayed_past = [&](const Line& line, Price base) {
        return has_moved(base, std::clamp(base, line.range.first, line.range.second),
                         evidence_.settings.price_threshold);
    };
    stayed_past_ = std::ranges::any_of(lines_, [&](const auto& entry) {
        const Line& line = entry.second;
        if (line.net == 0) return false;
        const Contract& contract = evidence_.reference.contract(line.instrument);
        if (run_prices_.contains(raw(contract.underlying))) {
            return stayed_past(line, run_price(contract));
        }
        std::size_t hint = line.hint;
        const std::int64_t since_ns = std::max(line.filled_ns, run_->started_ns);
        return stayed_past(line, evidence_.tape[raw(contract.underlying)].at(since_ns, hint));
    });
    return *stayed_past_;
}

}  // namespace headroom::audit
