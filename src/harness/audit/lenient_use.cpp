#include "audit/lenient_use.h"

namespace headroom::audit {
namespace {

// The relays of the releases that didn't scale the threshold kept back smaller moves than this.
constexpr double untold_move = 0.0004;
// So many steps to a scan range miss the peak of an option's fall by very little.
constexpr double option_steps_per_scan = 16;
// The same for the volatility's shock.
constexpr double steps_per_volatility_shock = 8;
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
void each_sample(const Contract& contract, std::pair<Price, Price> range, Price volatility,
                 int steps_min, Visitor&& visit) {
    const auto [low, high] = range;
    const auto sample = [&](Price price) { visit(Values(contract, {price, volatility})); };
    sample(low);
    if (low == high) return;
    sample(high);
    if (low < Price{} && Price{} < high) sample({});
    const double width = to_double(high) - to_double(low);
    int steps = steps_min;
    if (contract.is_option()) {
        const double step = contract.scan_range * contract.strike / option_steps_per_scan;
        steps = std::max(steps, static_cast<int>(std::clamp(std::ceil(width / step), 2.0, 64.0)));
    }
    for (int i = 1; i < steps; ++i) sample(price_near(to_double(low) + width * i / steps));
}

template <class Visitor>
void each_sample(const Contract& contract, const Box& range, int steps_min, Visitor&& visit) {
    const auto [low, high] = range.volatilities;
    each_sample(contract, range.prices, low, steps_min, visit);
    if (low == high) return;
    const double ratio = to_double(high) / to_double(low);
    const double shocks = std::log(ratio) / model::volatility_shock;
    const int steps =
        static_cast<int>(std::clamp(std::ceil(shocks * steps_per_volatility_shock), 1.0, 32.0));
    for (int i = 1; i <= steps; ++i) {
        const Price volatility = price_near(to_double(low) * std::pow(ratio, 1.0 * i / steps));
        each_sample(contract, range.prices, volatility, steps_min, visit);
    }
}

ByCell fill_loss(const Contract& contract, Quantity net, __int128 cost, ByCell shocked) {
    const double paid = static_cast<double>(cost) * 1e-9;
    for (double& each : shocked) {
        each = contract.multiplier * (paid - static_cast<double>(net) * each);
    }
    return shocked;
}

__int128 cost_of(const Lot& fill) { return fill.quantity * billionths_of(fill.price); }

}  // namespace

Extremes::Extremes(const Contract& contract, const Box& range) {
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
    if (!holds_at(time_ns)) {
        line.is_valued = false;
    } else if (!line.is_valued) {
        value(line, time_ns);
    }
    return line;
}

// A stray print excuses only what a node with no fault may do, or one in each 50 ms would excuse
// all.
std::pair<Price, Price> LenientUse::range_of(const Track& track, std::int64_t from_ns,
                                             std::int64_t to_ns, std::size_t& hint) const {
    const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
    auto range =
        track.steady().range_told(from_ns - doubt_ns, to_ns + doubt_ns,
                                  evidence_.setup.scales_threshold ? 0 : untold_move, hint);
    if (&track.steady() != &track) {
        std::size_t near = hint;
        const std::int64_t soon_ns = std::max(from_ns, to_ns - reaction_allowed_ns);
        widen(range, track.range(soon_ns - doubt_ns, to_ns + doubt_ns, near));
    }
    const auto dropped = [&](Price price) {
        return price_near(std::abs(to_double(price)) * evidence_.setup.tick_step).micros;
    };
    const auto [low, high] = range;
    return {{low.micros - dropped(low)}, {high.micros + dropped(high)}};
}

Box LenientUse::range_of(const Line& line, std::int64_t from_ns, std::int64_t to_ns,
                         std::size_t& hint) const {
    const Chart& chart = evidence_.chart_of(line.instrument);
    Box box{range_of(*chart.prices, from_ns, to_ns, hint)};
    if (std::size_t own = 0; chart.volatilities != nullptr) {
        box.volatilities = range_of(*chart.volatilities, from_ns, to_ns, own);
    }
    return box;
}

ByCell LenientUse::loss_of(const Line& line, Order& order) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    ByCell losses = line.lately.open_loss(order.lot, contract);
    const bool bids_for_option = contract.is_option() && order.lot.quantity > 0;
    if (test_ == Test::truly && !bids_for_option) return losses;
    if (!order.at_approval) {
        std::size_t hint = line.hint;
        const auto range =
            range_of(line, order.approved_ns - blind_ns_max, order.approved_ns, hint);
        order.at_approval = std::make_unique<AtApproval>(AtApproval{
            range, range == line.range ? losses
                                       : Extremes(contract, range).open_loss(order.lot, contract)});
    }
    if (bids_for_option)
        keep_least(losses, bid_loss_max(order.lot, contract, line.lately.highest,
                                        order.at_approval->losses));
    if (test_ == Test::truly) return losses;
    const auto [prices, volatilities] = order.at_approval->range;
    const auto is_near = [&](Quote base) {
        return !evidence_.chart_of(line.instrument).is_past(base, line.range);
    };
    if (test_ == Test::unmoved || (is_near({prices.first, volatilities.first}) &&
                                   is_near({prices.second, volatilities.second}))) {
        keep_least(losses, order.at_approval->losses);
    }
    return losses;
}

ByCell LenientUse::loss_of(const Line& line, Quantity net, __int128 cost) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    return fill_loss(contract, net, cost, net < 0 ? line.lately.lowest : line.lately.highest);
}

// Whoever has not heard of the fill holds its order, at older prices that can give it no gain.
ByCell LenientUse::worth_of(const Line& line, const Trade& trade, std::int64_t time_ns) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    std::size_t hint = line.hint;
    const auto range = range_of(line, std::max(trade.time_ns, time_ns - span_ns_),
                                std::max(trade.time_ns, time_ns), hint);
    const Extremes since = range == line.range ? line.lately : Extremes(contract, range);
    const double sign = sign_of(trade.lot);
    ByCell worth = line.lately.open_loss(trade.lot, contract);
    for (int cell = 0; cell < model::cell_count; ++cell) {
        const double as_order =
            to_double(trade.lot.price) - sign * worth[cell] / units_of(trade.lot, contract);
        worth[cell] = sign < 0 ? std::min(as_order, since.lowest[cell])
                               : std::max(as_order, since.highest[cell]);
    }
    return worth;
}

// Of the net position, each new fill answers for the lots that have been held only since it traded.
LenientUse::Fills LenientUse::fills_of(const Line& line) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    ByCell losses = loss_of(line, line.net, line.cost);
    const Quantity sign = line.net < 0 ? -1 : 1;
    const ByCell& best = line.net < 0 ? line.lately.lowest : line.lately.highest;
    Quantity older = sign * line.net;
    Quantity held = older;
    for (auto trade = line.trades.rbegin(); trade != line.trades.rend() && older > 0; ++trade) {
        held -= sign * trade->lot.quantity;
        const Quantity own = older - std::clamp<Quantity>(held, 0, older);
        older -= own;
        const double units = static_cast<double>(sign * own) * contract.multiplier;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            losses[cell] += units * (best[cell] - trade->worth[cell]);
        }
    }
    if (line.when_traded) {
        keep_least(losses, fill_loss(contract, line.net, line.cost, line.when_traded->shocked));
    }
    return {losses, sign * older};
}

void LenientUse::count(Line& line, Order& order, double times) const {
    const ByCell losses = loss_of(line, order);
    for (int cell = 0; cell < model::cell_count; ++cell) {
        line.order_losses[cell] += times * losses[cell];
    }
}

void LenientUse::publish(Line& line) {
    if (line.orders.empty()) line.order_losses = {};
    auto [change, older] = fills_of(line);
    if (test_ == Test::truly) hedges_.set(line.instrument, older, line.range);
    for (int cell = 0; cell < model::cell_count; ++cell) {
        const double loss = change[cell] + line.order_losses[cell];
        change[cell] = loss - std::exchange(line.spread[cell], loss);
    }
    spread(losses_, change, evidence_.cells_of(line.instrument));
}

void LenientUse::value(Line& line, std::int64_t time_ns) {
    const auto range = range_of(line, time_ns - span_ns_, time_ns, line.hint);
    const Contract& contract = evidence_.reference.contract(line.instrument);
    if (evidence_.chart_of(line.instrument)
            .has_stray(time_ns - reaction_allowed_ns, time_ns, line.hint)) {
        holds_until_ns_ = std::min(holds_until_ns_, time_ns + price_resolution_ns);
    }
    const bool is_same = line.is_valued && range == line.range;
    if (is_same && line.trades.empty()) return;
    if (!is_same) {
        line.is_valued = true;
        line.range = range;
        line.lately = Extremes(contract, range);
        line.order_losses = {};
        for (auto& [name, order] : line.orders) count(line, order, 1);
    }
    std::erase_if(line.trades,
                  [&](const Trade& trade) { return trade.time_ns <= time_ns - blind_ns_max; });
    for (Trade& trade : line.trades) trade.worth = worth_of(line, trade, time_ns);
    publish(line);
}

void LenientUse::hold(std::int64_t time_ns, std::uint32_t order, const Lot& lot, bool is_approval) {
    if (lot.spread != nullptr) return hold_spread(time_ns, order, lot);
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

void LenientUse::add_trade(std::int64_t time_ns, const Lot& fill) {
    if (fill.quantity == 0) return;
    Line& line = line_of(time_ns, fill.instrument);
    Trade& trade = line.trades.emplace_back(Trade{time_ns, fill});
    if (line.is_valued) trade.worth = worth_of(line, trade, time_ns);
    if (test_ == Test::unmoved) {
        const Contract& contract = evidence_.reference.contract(fill.instrument);
        std::size_t hint = line.hint;
        line.when_traded.emplace(contract, evidence_.chart_of(fill.instrument).at(time_ns, hint));
    }
    add_fill(time_ns, fill);
}

void LenientUse::set_run(const Run& run) {
    run_ = &run;
    valued_ns_ = holds_until_ns_ = -never;
    run_prices_.clear();
    run_volatilities_.clear();
    for (auto& [instrument, line] : lines_) line.is_held = false;
    for (const model::Holding& holding : run.holdings) {
        const auto [price, volatility] = evidence_.chart_of(holding.instrument).quote_of(holding);
        run_prices_[raw(holding.contract.underlying)] = price;
        if (volatility != Price{}) run_volatilities_[holding.instrument] = volatility;
        if (test_ == Test::truly) line_of(never, holding.instrument).is_held = true;
    }
}

void LenientUse::value_all(std::int64_t time_ns, std::int64_t span_ns) {
    valued_ns_ = time_ns;
    holds_until_ns_ = time_ns + std::max(blind_ns_max - span_ns, price_resolution_ns);
    span_ns_ = span_ns;
    stayed_past_.reset();
    for (auto& [order, spread] : spreads_) spread.is_valued = false;
    are_spreads_stale_ = true;
    for (auto entry = lines_.begin(); entry != lines_.end();) {
        Line& line = entry->second;
        if (line.orders.empty() && line.net == 0 && line.cost == 0 && !line.is_held) {
            publish(line);
            entry = lines_.erase(entry);
        } else {
            value(line, time_ns);
            ++entry;
        }
    }
}

void LenientUse::add_order_to(ByScenario& losses, std::uint32_t order, InstrumentId instrument,
                              double times) {
    if (const auto spread = spreads_.find(order); spread != spreads_.end())
        return add_to(losses, spread->second.least, times);
    Line& line = line_of(valued_ns_, instrument);
    const auto found = line.orders.find(order);
    if (found == line.orders.end()) return;
    ByCell by_cell = loss_of(line, found->second);
    for (double& each : by_cell) each *= times;
    spread(losses, by_cell, evidence_.cells_of(instrument));
}

void LenientUse::add_fill_to(ByScenario& losses, const Lot& fill, bool binding) {
    if (fill.quantity == 0) return;
    ByCell by_cell = loss_of(line_of(valued_ns_, fill.instrument), fill.quantity, cost_of(fill));
    if (!binding) keep_least(by_cell, {});
    spread(losses, by_cell, evidence_.cells_of(fill.instrument));
}

void LenientUse::add_gains_to(ByScenario& losses, std::int64_t traded_ns, const Lot& fill) {
    const ByCell worth =
        worth_of(line_of(valued_ns_, fill.instrument), {traded_ns, fill}, valued_ns_);
    ByCell by_cell = fill_loss(evidence_.reference.contract(fill.instrument), fill.quantity,
                               cost_of(fill), worth);
    keep_least(by_cell, {});
    spread(losses, by_cell, evidence_.cells_of(fill.instrument));
}

std::vector<Values> LenientUse::samples_of(const Line& line) const {
    const Contract& contract = evidence_.reference.contract(line.instrument);
    std::vector<Values> samples;
    each_sample(contract, line.range, line.orders.empty() ? 1 : order_steps,
                [&](const Values& values) { samples.push_back(values); });
    return samples;
}

// A gateway values the orders and the ledger the fills, so each takes a price of its own.
ByScenario LenientUse::most_beyond(std::size_t other, std::span<const Lot> unsure) {
    ByScenario gaps{};
    const auto add_widest = [&](const Line& line, double least, auto&& loss_at) {
        const model::Cells& cells = evidence_.cells_of(line.instrument);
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
    for (const auto& [order, open] : spreads_) {
        for (std::size_t scenario = 0; scenario < gaps.size(); ++scenario)
            gaps[scenario] += scenario == other ? 0 : open.most[scenario] - open.least[other];
    }
    return gaps;
}

// A run has prices only for what it holds.
bool LenientUse::is_past(const Line& line, const Box& range) const {
    if (line.net == 0 && !line.is_held) return false;
    const Chart& chart = evidence_.chart_of(line.instrument);
    std::size_t hint = line.hint;
    Quote base = chart.at(std::max(line.filled_ns, run_->started_ns), hint);
    const auto price =
        run_prices_.find(raw(evidence_.reference.contract(line.instrument).underlying));
    if (price != run_prices_.end()) base.price = price->second;
    const auto volatility = run_volatilities_.find(line.instrument);
    if (volatility != run_volatilities_.end()) base.volatility = volatility->second;
    return chart.is_past(base, range);
}

bool LenientUse::is_past_threshold_at(std::int64_t time_ns) const {
    return std::ranges::any_of(lines_, [&](const auto& entry) {
        std::size_t hint = entry.second.hint;
        return is_past(entry.second, range_of(entry.second, time_ns, time_ns, hint));
    });
}

double LenientUse::within_threshold(const Run& run) const {
    const auto cost = [&](InstrumentId instrument, Quantity quantity, Quote quote) {
        const Contract& contract = evidence_.reference.contract(instrument);
        const Chart& chart = evidence_.chart_of(instrument);
        const double by_price =
            steepness(contract) * std::abs(to_double(quote.price)) * chart.price_threshold;
        const double by_volatility = volatility_steepness(contract) * to_double(quote.volatility) *
                                     chart.volatility_threshold;
        return static_cast<double>(std::abs(quantity)) * contract.multiplier *
               (by_price + by_volatility);
    };
    double most = 0;
    for (const model::Holding& holding : run.holdings) {
        most += cost(holding.instrument, holding.quantity,
                     evidence_.chart_of(holding.instrument).quote_of(holding));
    }
    for (const auto& [instrument, line] : lines_) {
        const Quote highest{line.range.prices.second, line.range.volatilities.second};
        for (const auto& [name, order] : line.orders)
            most += cost(instrument, order.lot.quantity, highest);
    }
    for (const auto& [order, open] : spreads_) {
        for (const Lot& leg : legs_of(open.last)) {
            std::size_t hint = 0;
            most += cost(leg.instrument, leg.quantity,
                         evidence_.chart_of(leg.instrument).at(valued_ns_, hint));
        }
    }
    return most;
}

bool LenientUse::has_stayed_past_threshold() {
    if (stayed_past_) return *stayed_past_;
    stayed_past_ = std::ranges::any_of(
        lines_, [&](const auto& entry) { return is_past(entry.second, entry.second.range); });
    return *stayed_past_;
}

}  // namespace headroom::audit
