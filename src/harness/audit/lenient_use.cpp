#include "audit/lenient_use.h"

namespace headroom::audit {
namespace {

// How long changes are valued as they come. After that they only leave their instrument unvalued.
constexpr std::int64_t watch_ns = 50'000'000;

void keep_least(ByCell& losses, const ByCell& others) {
    for (int cell = 0; cell < model::cell_count; ++cell) {
        losses[cell] = std::min(losses[cell], others[cell]);
    }
}

}  // namespace

// A value is monotonic in the price. Its fall need not be: an option's peaks near the strike, and a
// future's is least at a price of zero.
Extremes::Extremes(const Contract& contract, std::pair<Price, Price> range) {
    const auto [low, high] = range;
    bool is_first = true;
    const auto include = [&](Price price) {
        const Values values(contract, price);
        for (int cell = 0; cell < model::cell_count; ++cell) {
            const double shocked = values.shocked[cell];
            const double fall = values.now - shocked;
            lowest[cell] = is_first ? shocked : std::min(lowest[cell], shocked);
            highest[cell] = is_first ? shocked : std::max(highest[cell], shocked);
            least_fall[cell] = is_first ? fall : std::min(least_fall[cell], fall);
            most_fall[cell] = is_first ? fall : std::max(most_fall[cell], fall);
        }
        is_first = false;
    };
    include(low);
    if (low == high) return;
    include(high);
    if (low < Price{} && Price{} < high) include({});
    if (!contract.is_option()) return;
    // Steps of a sixteenth of the scan range miss a peak by less than a thousandth of the fall.
    const double width = to_double(high) - to_double(low);
    const double step = contract.scan_range * contract.strike / 16;
    const int steps = static_cast<int>(std::clamp(std::ceil(width / step), 2.0, 64.0));
    for (int i = 1; i < steps; ++i) include(price_near(to_double(low) + width * i / steps));
}

ByCell Extremes::open_loss(const Lot& order, const Contract& contract) const {
    const double units = units_of(order, contract);
    const double price = to_double(order.price);
    ByCell losses;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        const double loss = order.quantity < 0 ? std::max(lowest[cell] - price, -most_fall[cell])
                                               : std::max(price - highest[cell], least_fall[cell]);
        losses[cell] = units * std::max(0.0, loss);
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
    const double multiplier = evidence_.reference.contract(line.instrument).multiplier;
    const auto within = [&](const Extremes& extremes) {
        ByCell losses = net < 0 ? extremes.lowest : extremes.highest;
        const double paid = static_cast<double>(cost) * 1e-6;
        for (double& each : losses) each = multiplier * (paid - static_cast<double>(net) * each);
        return losses;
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
    line.cost += static_cast<__int128>(fill.quantity) * fill.price.micros;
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
    ByCell by_cell = loss_of(line_of(valued_ns_, fill.instrument), fill.quantity,
                             static_cast<__int128>(fill.quantity) * fill.price.micros);
    if (!binding) keep_least(by_cell, {});
    spread(losses, by_cell, evidence_.cells[raw(fill.instrument)]);
}

bool LenientUse::has_stayed_past_threshold() const {
    const auto stayed_past = [&](const Line& line, Price base) {
        return has_moved(base, std::clamp(base, line.range.first, line.range.second),
                         evidence_.settings.price_threshold);
    };
    return std::ranges::any_of(lines_, [&](const auto& entry) {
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
}

}  // namespace headroom::audit
