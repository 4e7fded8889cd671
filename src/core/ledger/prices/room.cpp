#include "ledger/prices/room.h"

#include "ledger/prices/sudden_gains.h"
#include "model/lot.h"
#include "protocol/threshold.h"

namespace headroom::ledger {
namespace {

using Part = model::GroupSums::Part;

constexpr model::Cell still = model::cell_of({});
constexpr std::ptrdiff_t holdings_ahead = 6;
// Spans are floats, and options at present prices are valued a little low.
constexpr double span_rounding = 1e-3;

// About how much the value changes when the underlying moves by all of its price.
double at_risk_of(const model::CellLosses& values, const Contract& contract) {
    constexpr model::Cell down = model::cell_of({-1, 0});
    constexpr model::Cell up = model::cell_of({1, 0});
    return std::abs(values[up] - values[down]) * model::price_level_max / (2 * contract.scan_range);
}

// Exactly. A cap turns a lower bound on equity into too much room.
double worth_of(const Contract& contract, double lots, const Marks& marks) {
    const Price price = marks.price(marks.underlyings().slot_of(contract.underlying));
    return lots * Quote{contract, price}.lot_value();
}

double worst_loss_of(const Contract& contract, double lots, const Marks& marks) {
    const Price price = marks.price(marks.underlyings().slot_of(contract.underlying));
    model::CellLosses values{};
    model::value_by_cell(contract, price, lots, values);
    const auto [least, most] = std::ranges::minmax(std::span(values).first(model::cell_count));
    return std::max(values[still] - least, most - values[still]);
}

// Lots that have closed some of the run's holding lose by a move that the holding gains by. The
// loss counts at once and the gain only with a run, though the account has neither.
double rebound_of(const Basis& basis, const Holding& holding, const Contract& contract,
                  const Marks& marks) {
    const Quantity seen = basis.lots_of(holding);
    const auto closed =
        static_cast<double>(seen - std::clamp(holding.quantity, std::min<Quantity>(seen, 0),
                                              std::max<Quantity>(seen, 0)));
    if (closed == 0) return 0;
    const Contract& listed = basis.reference.contract(holding.instrument);
    const Quote then{basis.as_run(holding, listed), basis.price_of(holding, listed)};
    const double gain = worth_of(contract, closed, marks) - closed * then.lot_value();
    return std::max(gain, 0.0) * (1 + contract.scan_range);
}

// The most that a unit's value changes in any cell, for each unit of volatility. By Black's formula
// that is the strike times the root of the years left, times a normal density.
double vega_of(const Contract& option) {
    constexpr double density_max = 0.4;
    return density_max * (1 + model::volatility_shock) * option.strike *
           std::sqrt(model::days_left(option) / 365);
}

Slopes::Drift drift_by_volatilities(const Slopes* options, const Marks& marks,
                                    const float* volatilities) {
    if (marks.volatility_changes() == 0 || options == nullptr) return {};
    return Slopes::drift_of(options->blocks(), volatilities);
}

// As a move of a usual stock.
double move_of(const Contract& then, Price price_then, const Contract& now, Price price_now) {
    const double move =
        model::move_between(price_then, price_now) / threshold_for(1, now.scan_range);
    if (then.volatility == now.volatility) return move;
    const double change = model::volatility_change(then.volatility, now.volatility);
    return move + threshold_scan_range * model::volatility_stretch(change);
}

// Likewise, the largest from the prices that these were added at.
double move_since(const Slopes& slopes, const model::Underlyings& underlyings) {
    const double usual = model::staleness(threshold_scan_range);
    double largest = 0;
    for (std::size_t each = 0; each < slopes.size(); ++each) {
        const Slopes::Block& block = slopes.blocks()[each / Slopes::width];
        const Marks::Slot slot = block.slots[each % Slopes::width];
        const double then = block.prices[each % Slopes::width];
        const double move = std::abs(underlyings.snapshot()[slot] - then);
        if (move == 0) continue;
        const double size = std::min(std::abs(then), usual * underlyings.stride(slot));
        largest = std::max(largest, move / size);
    }
    return largest;
}

}  // namespace

// A stock or a future is linear at every price. An option never moves faster than its units do.
inline void Room::watch(Slopes& slopes, InstrumentId id, const Contract& contract, double lots,
                        bool margin_counts, const Marks& marks) {
    const model::Underlyings& underlyings = marks.underlyings();
    const Marks::Slot slot = underlyings.slot_of(contract.underlying);
    const double units = std::abs(lots) * contract.multiplier;
    const float against = steepest(contract, lots);
    double with = contract.is_option() ? 0 : units * (contract.scan_range - 1);
    if (margin_counts) with = contract.is_option() ? against : units * contract.scan_range;
    const bool gains_on_rise = (lots > 0) != (contract.kind == InstrumentKind::put);
    slopes.add(slot, underlyings.snapshot()[slot], gains_on_rise ? against : float_above(with),
               gains_on_rise ? float_above(with) : against);
    gross_ += against * underlyings.stride(slot);
    if (!contract.is_option()) return;
    const float volatility = marks.volatilities()[index_of(id)];
    const float vega = float_above(units * vega_of(contract));
    options_.add(index_of(id), volatility, lots > 0 || margin_counts ? vega : 0,
                 lots < 0 || margin_counts ? vega : 0);
    vega_ += vega * volatility * model::volatility_shock;
}

void Room::add_lots(InstrumentId id, const Contract& contract, double lots, Marks& marks,
                    model::Losses& use) {
    const Marks::Slot slot = marks.underlyings().slot_of(id);
    model::CellLosses losses;
    if (contract.is_option()) {
        marks.values.at_least(id, contract, marks.price(slot), lots, losses);
        for (int cell = 0; cell < model::cell_count; ++cell) losses[cell] = -losses[cell];
        losses.set_worst();
    } else {
        model::Line::of(contract, marks.price(slot), -lots).spread(losses);
    }
    at_risk_ += at_risk_of(losses, contract);
    size_ += std::abs(losses[still]);
    model::add(use, losses, marks.underlyings().cells(slot));
    groups_.add(Part::fills, id, contract, losses);
    watch(rest_, id, contract, lots, is_capped_, marks);
}

// Only the lots' prices in all are kept, with the least and the most eager. An order's loss is
// convex in its price, so the worst is that they are all at those two, and the best that they are
// all at their mean. Gives the most that those differ by.
static double value_adopted(const Lot& lot, const Contract& contract, Price price,
                            model::CellLosses& losses) {
    model::CellLosses values{};
    model::value_by_cell(contract, price, sign_of(lot.side), values);
    const auto lots = static_cast<double>(lot.quantity);
    // Stops trade only once the market is there, as in gateway::is_protective().
    if (lot.is_protective != 0) {
        const double slip = lot.bids * contract.multiplier;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            losses[cell] = lots * std::max(0.0, values[still] + slip - values[cell]);
        }
        losses.set_worst();
        return lots * slip;
    }
    const double span = lot.bid_max - lot.bid_min;
    const double eager =
        span > 0 ? std::clamp((lot.bids / lots - lot.bid_min) / span, 0.0, 1.0) : 1;
    const double eager_cost = std::max(values[still], lot.bid_max * contract.multiplier);
    const double passive_cost = std::max(values[still], lot.bid_min * contract.multiplier);
    const double mean_bid = lot.bid_min + eager * span;
    const double mean_cost = std::max(values[still], mean_bid * contract.multiplier);
    double overstated = 0;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        losses[cell] = lots * (eager * std::max(0.0, eager_cost - values[cell]) +
                               (1 - eager) * std::max(0.0, passive_cost - values[cell]));
        const double least = lots * std::max(0.0, mean_cost - values[cell]);
        overstated = std::max(overstated, losses[cell] - least);
    }
    losses.set_worst();
    return overstated;
}

void Room::add_adopted(const Basis& basis, const Lot& lot, Marks& marks, model::Losses& use,
                       DoubtedRoom& doubted) {
    const Contract& listed = basis.reference.contract(lot.instrument);
    const Contract contract = marks.live(lot.instrument, listed);
    const Marks::Slot slot = marks.underlyings().slot_of(lot.instrument);
    model::CellLosses losses{};
    overstated_ += value_adopted(lot, contract, marks.price(slot), losses);
    model::add(use, losses, marks.underlyings().cells(slot));
    groups_.add(Part::open_orders, lot.instrument, contract, losses);
    const double lots = sign_of(lot.side) * static_cast<double>(lot.quantity);
    watch(rest_, lot.instrument, contract, lots, true, marks);
    doubted.add_orders(lot.instrument, {contract, marks.price(slot)}, marks,
                       [&](const Quote& quote, model::CellLosses& there) {
                           value_adopted(lot, quote.contract, quote.price, there);
                       });
}

// Cover counts like adopted orders, which are all at its worst price. False if there is none.
bool Room::add_covered(const Basis& basis, Marks& marks, model::Losses& use, DoubtedRoom& doubted) {
    if (!model::has_groups(marks.model.source)) return false;
    bool has_any = false;
    for (const ClosingStake& stake : basis.book.closings) {
        const ClosingKey& key = stake.key;
        if (key.right != Right::cover || stake.held() <= 0) continue;
        const Contract contract =
            marks.live(key.instrument, basis.reference.contract(key.instrument));
        const Bid bid = basis.book.bid_of(key, stake.incarnation);
        const double market = worth_of(contract, sign_of(key.side), marks) / contract.multiplier;
        const double worst =
            std::max(to_double(Price{bid.price}), market + to_double(Price{bid.slip}));
        const Lot lot{.instrument = key.instrument,
                      .side = key.side,
                      .quantity = stake.held(),
                      .bid_min = worst,
                      .bid_max = worst};
        add_adopted(basis, lot, marks, use, doubted);
        has_any = true;
    }
    return has_any;
}

void Room::spare(Part part, model::Losses& use) const {
    const double spared = groups_.spared(part);
    if (spared != 0) model::for_scenarios([&](std::size_t scenario) { use[scenario] -= spared; });
}

// Each holding reads seven cache lines from four tables, and few of them are in the cache.
static void prefetch_after(const Holding& holding, const Basis& basis, const Marks& marks) {
    const Holding* end = basis.book.holdings.data() + basis.book.holdings.size();
    const model::Underlyings& underlyings = marks.underlyings();
    const bool is_first = &holding == basis.book.holdings.data();
    for (std::ptrdiff_t ahead = is_first ? 0 : holdings_ahead; ahead <= holdings_ahead; ++ahead) {
        if (ahead >= end - &holding) return;
        const InstrumentId id = (&holding)[ahead].instrument;
        const Contract& contract = basis.reference.contract(id);
        prefetch_to_read(&contract);
        prefetch_to_read(&contract.volatility);
        underlyings.prefetch_cells(underlyings.slot_of(id));
        if (!underlyings.is_underlying(id)) marks.values.prefetch(id);
        marks.doubts.prefetch(id);
    }
}

void Room::add_move(InstrumentId id, const Contract& contract, const model::CellLosses& losses,
                    const Marks& marks, Moved& moved) {
    model::add(moved.losses, losses, marks.underlyings().cells(marks.underlyings().slot_of(id)));
    groups_.add(Part::moves, id, contract, losses);
}

// It is the run's option of that `number`.
void Room::move_option(const Basis& basis, const Holding& holding, std::size_t number, Marks& marks,
                       Moved& moved) {
    const auto lots = static_cast<double>(basis.lots_of(holding));
    const Contract& listed = basis.reference.contract(holding.instrument);
    const Contract as_run = basis.as_run(holding, listed);
    const Contract contract = marks.live(holding.instrument, listed);
    const Price then = basis.price_of(holding, listed);
    const Price now = marks.price(marks.underlyings().slot_of(holding.instrument));
    watch(held_, holding.instrument, contract, lots, is_capped_, marks);
    if (number == run_options_.size())
        model::value_by_cell(as_run, then, lots, run_options_.emplace_back());
    if (then == now && as_run.volatility == contract.volatility) return;
    largest_move_ = std::max(largest_move_, move_of(as_run, then, contract, now));
    model::CellLosses losses = run_options_[number];
    model::CellLosses values{};
    marks.values.at_least(holding.instrument, contract, now, lots, values);
    at_risk_ += at_risk_of(values, contract);
    size_ += std::abs(values[still]) + std::abs(losses[still]);
    if (is_capped_) moved.equity += losses[still] - worth_of(contract, lots, marks);
    for (int cell = 0; cell < model::cell_count; ++cell) losses[cell] -= values[cell];
    losses.set_worst();
    add_move(holding.instrument, contract, losses, marks, moved);
}

Room::Moved Room::value_moves(const Basis& basis, Marks& marks) {
    const AccountBook& book = basis.book;
    const std::uint64_t run = basis.pending ? basis.pending->run : book.run_completed;
    if (std::exchange(run_options_of_, run) != run) run_options_.clear();
    prefetch_start(run_options_);
    Moved moved;
    std::size_t options = 0;
    for (const Holding& holding : book.holdings) {
        prefetch_after(holding, basis, marks);
        const auto lots = static_cast<double>(basis.lots_of(holding));
        if (lots == 0) continue;
        const Contract& contract = basis.reference.contract(holding.instrument);
        if (contract.is_option()) {
            move_option(basis, holding, options++, marks, moved);
            continue;
        }
        const Price then = basis.price_of(holding, contract);
        const Price now = marks.price(marks.underlyings().slot_of(holding.instrument));
        watch(held_, holding.instrument, contract, lots, is_capped_, marks);
        if (then == now) continue;
        const auto before = model::Line::of(contract, then, lots);
        const auto after = model::Line::of(contract, now, lots);
        largest_move_ = std::max(largest_move_, move_of(contract, then, contract, now));
        at_risk_ += std::abs(after.range) / contract.scan_range;
        size_ += std::abs(before.still) + std::abs(after.still);
        if (is_capped_) moved.equity += before.still - after.still;
        model::CellLosses losses;
        (before - after).spread(losses);
        add_move(holding.instrument, contract, losses, marks, moved);
    }
    return moved;
}

Room::Filled Room::value_fills(const Basis& basis, Marks& marks, bool needs_gain,
                               model::Losses& use) {
    Filled filled{.gain = basis.proceeds()};
    for (const Holding& holding : basis.book.holdings) {
        const Quantity seen = basis.lots_of(holding);
        if (holding.quantity == seen) continue;
        const Contract contract =
            marks.live(holding.instrument, basis.reference.contract(holding.instrument));
        const auto lots = static_cast<double>(holding.quantity - seen);
        add_lots(holding.instrument, contract, lots, marks, use);
        if (is_capped_ || needs_gain) filled.gain += worth_of(contract, lots, marks);
        filled.scan_range_max = std::max(filled.scan_range_max, contract.scan_range);
        rebound_ += rebound_of(basis, holding, contract, marks);
        // A model that gives only a limit counts a trade that closes as more risk.
        if (marks.model.source == model::Source::limit && (lots > 0) != (seen > 0) && seen != 0) {
            overstated_ += 2 * worst_loss_of(contract, lots, marks);
        }
    }
    return filled;
}

// There are two rooms, the run's and the one at present prices, and an order must fit both. Where
// one is in deficit it may use what can't deepen that deficit, but not what only the other's
// allows.
void Room::take_costs(const model::Losses& costs, const model::Losses& adopted, double unsure) {
    const double run_deficit = std::max(0.0, -by_run_.least_without_adopted);
    const double deficit_now = std::max(0.0, unsure + model::most_of([&](std::size_t s) {
                                                 return costs[s] - room_[s] - adopted[s];
                                             }));
    const double deficit = depth_max_ = std::max(run_deficit, deficit_now);
    is_cut_ = deficit > 0;
    model::for_scenarios([&](std::size_t scenario) {
        const double by_run = room_[scenario] + run_deficit;
        const double now = room_[scenario] - costs[scenario] - unsure + deficit_now;
        room_[scenario] = (by_run < now ? by_run : now) - deficit;
    });
}

// A gain that is in doubt is no room, but the want of it proves no deficit either.
void Room::withhold_gains(const Basis& basis, const Marks& marks, double run_over_cap,
                          double unearned) {
    const Doubts& doubts = marks.doubts;
    double gain = 0;
    if (doubts.has_any(Grade::sudden)) {
        // Equity above a cap is no room anyway.
        gain = sudden_gain_in_run(basis, doubts, marks.ticks());
        gain -= std::clamp(run_over_cap, 0.0, std::max(gain, 0.0));
        if (valued_ > 0) gain += sudden_gain_on_fills(basis, doubts, marks.ticks());
    }
    if (gain > 0) gain += std::min(sudden_gain_on_run(basis, doubts, marks.ticks()), 0.0);
    gain = std::max(gain, 0.0) + marks.discounts.beyond_run(basis) - unearned;
    if (gain <= 0) return;
    unseen_ += gain;
    model::for_scenarios([&](std::size_t scenario) { room_[scenario] -= gain; });
}

// What quiet holdings would lose by following their markets, and the margin that a rise would add.
void Room::take_guesses(const Basis& basis, const Marks& marks) {
    guesses_ = marks.guesses.version();
    has_guessed_ = false;
    if (!marks.guesses.has_any()) return;
    double loss = 0;
    for (const Holding& holding : basis.book.holdings) {
        const Marks::Slot slot = marks.underlyings().slot_of(holding.instrument);
        const double move = marks.guesses.move_of(slot);
        if (move == 0) continue;
        has_guessed_ = true;
        const Contract contract =
            marks.live(holding.instrument, basis.reference.contract(holding.instrument));
        const double last = to_double(marks.price(slot));
        const double units = static_cast<double>(holding.quantity) * contract.multiplier;
        const double change = model::value_of(contract, price_near(last + move * std::abs(last))) -
                              model::value_of(contract, marks.price(slot));
        loss -= units * change * (move > 0 ? 1 + contract.scan_range : 1);
    }
    if (!(loss > 0)) return;
    overstated_ += loss;
    model::for_scenarios([&](std::size_t scenario) { room_[scenario] -= loss; });
}

// `present` is the positions' room at present prices, with all gains. Orders may use what can't
// deepen a deficit, but only as much of one as is left if every jump is false.
void Room::fit_doubts(const DoubtedRoom& doubted, const DoubtedRoom::Bounds& held,
                      const model::Losses& present, const model::Losses& adopted) {
    const DoubtedRoom::Bounds& orders = doubted.of_orders();
    const auto short_at_best = [&](std::size_t s) { return -present[s] - held.hope[s]; };
    const double depth = std::max(0.0, model::most_of([&](std::size_t s) {
                                      return short_at_best(s) + held.fear_without_jumps[s];
                                  }));
    hope_ = model::most_of([&](std::size_t s) { return held.hope[s] + orders.hope[s]; });
    if (doubted.grade() == Grade::jump)
        deficit_at_best_ = model::most_of(short_at_best) - span_rounding * hope_;
    is_cut_ = is_cut_ || depth_max_ > 0 || depth > 0;
    // The depth that orders may not use comes off the depth, or the room would lack it twice.
    const double depth_before = depth_max_;
    depth_max_ = std::min(depth_max_, std::max(depth, -by_run_.least_without_adopted));
    model::Losses cuts;
    model::for_scenarios(
        [&, depth, depth_before, given = depth_before - depth_max_](std::size_t s) {
            const double usable = present[s] - held.fear[s] + depth - adopted[s] - orders.fear[s];
            const double beyond = room_[s] + depth_before - usable;
            cuts[s] = beyond < 0 ? 0 : beyond;
            room_[s] += given - cuts[s];
        });
    const double taken = model::most_of([&](std::size_t s) { return cuts[s]; });
    overstated_ += taken + hope_;
}

bool Room::has_new_guesses(const Marks& marks) {
    const auto holds_any = [&](auto is_such) {
        return held_.has_any(is_such) || rest_.has_any(is_such);
    };
    const Doubts& doubts = marks.doubts;
    if (doubts_ && doubts_ != doubts.version()) {
        const std::uint64_t seen = std::exchange(*doubts_, doubts.version());
        if (holds_any([&](Marks::Slot slot) { return doubts.has_price_changed(slot, seen); }) ||
            options_.has_any(
                [&](auto index) { return doubts.has_volatility_changed(index, seen); })) {
            return true;
        }
    }
    if (const auto seen = std::exchange(discounts_, marks.discounts.version());
        seen != discounts_ &&
        options_.has_any([&](auto index) { return marks.discounts.has_grown(index, seen); })) {
        return true;
    }
    if (std::exchange(guesses_, marks.guesses.version()) == marks.guesses.version()) return false;
    return has_guessed_ ||
           holds_any([&](Marks::Slot slot) { return marks.guesses.move_of(slot) != 0; });
}

void Room::clear(const Marks& marks) {
    move_of_fills_ = std::max(move_of_fills_, move_since(rest_, marks.underlyings()));
    held_.clear();
    rest_.clear();
    options_.clear();
    doubts_.reset();
    discounts_ = marks.discounts.version();
    deficit_at_best_ = HUGE_VAL;
    hope_ = rebound_ = 0;
    is_cut_ = false;
    overstated_ = 0;
    drift_ = doubt_ = unseen_ = gross_ = vega_ = vega_risen_ = at_risk_ = largest_move_ = 0;
}

void Room::leave_none() {
    by_run_ = {-to_double(money_max), -to_double(money_max)};
    by_run_.probes.fill(by_run_.least);
    room_.fill(by_run_.least);
    depth_max_ = 0;
}

void Room::set_probes(const AccountBook& book, const model::Model& model, bool has_cover) {
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        by_run_.probes[probe] = room_[model.probes[probe]];
    }
    // Covered lots count twice while their fill is on its way, which proves no account full.
    if (has_cover && (book.in_transit != 0 || book.counted_twice != 0)) {
        unseen_ = by_run_.least_without_adopted - by_run_.least;
        by_run_.probes.fill(by_run_.least = by_run_.least_without_adopted);
    }
}

void Room::value(const Basis& basis, Marks& marks, Unloaded* unloaded) {
    const AccountBook& book = basis.book;
    const model::Outcome& outcome = basis.pending ? basis.pending->outcome : book.outcome;
    const Money transfers =
        basis.pending ? book.transfers_since_snapshot : book.transfers_since_run;
    const double limit = to_double(limit_of(outcome, transfers, book.cap));
    const double proceeds = basis.proceeds();
    prefetch_start(book.holdings);
    clear(marks);
    is_capped_ = book.cap < money_max;
    size_ = std::abs(limit) + std::abs(proceeds);

    groups_ = model::GroupSums(outcome);
    Moved moved = value_moves(basis, marks);
    model::Losses use{};
    const auto [gain, scan_range_max] = value_fills(basis, marks, unloaded != nullptr, use);
    // Under a cap, equity above it takes a loss first, and a gain buys no room.
    const double run_over_cap =
        is_capped_ ? to_double(outcome.equity + transfers - book.cap) : -HUGE_VAL;
    const double over_cap = run_over_cap + std::max(gain, 0.0);
    const double unearned = std::max(over_cap, 0.0) - std::max(run_over_cap, 0.0);
    room_.fill(limit + proceeds - unearned - 4e-15 * size_);
    if (!outcome.slack.empty() && !model::has_groups(outcome.source)) {
        model::for_scenarios([&](std::size_t s) { room_[s] += outcome.slack[s]; });
    }
    spare(Part::fills, use);
    const auto take_use = [&] {
        model::for_scenarios([&](std::size_t scenario) { room_[scenario] -= use[scenario]; });
        return model::least(room_);
    };
    by_run_.least = by_run_.least_without_adopted = take_use();
    depth_max_ = std::max(0.0, -by_run_.least);
    if (unloaded != nullptr) {
        *unloaded = {room_, room_, (1 + scan_range_max) * std::max(-gain, 0.0), groups_};
    }
    use = {};
    DoubtedRoom doubted;
    for (const Lot& lot : book.resting) {
        if (lot.seat == adopted_seat) add_adopted(basis, lot, marks, use, doubted);
    }
    const bool has_cover = add_covered(basis, marks, use, doubted);
    spare(Part::open_orders, use);
    spare(Part::moves, moved.losses);
    groups_ = {};
    if (has_cover || !book.resting.empty()) by_run_.least = take_use();
    valued_ = rest_.size();
    set_probes(basis.book, marks.model, has_cover);
    withhold_gains(basis, marks, run_over_cap, unearned);

    const double spared = std::max(over_cap, 0.0) - std::max(over_cap - moved.equity, 0.0);
    const bool counts = largest_move_ >= basis.threshold || valued_ > 0;
    model::Losses& costs = moved.losses;
    model::for_scenarios([&](std::size_t scenario) { costs[scenario] -= spared; });
    if (unloaded != nullptr) {
        // An order may not count on it before a run, but that equity bears what fills have lost.
        const double borne = std::clamp(over_cap - moved.equity, 0.0, std::max(-gain, 0.0));
        model::for_scenarios([&](std::size_t s) { unloaded->present[s] += borne - costs[s]; });
    }
    prospect_ = -model::most_of([&](std::size_t s) { return costs[s] - room_[s]; });
    let_pass_ = counts ? 0 : std::max(0.0, model::most_of([&](std::size_t s) { return costs[s]; }));
    if (marks.doubts.has_any(Grade::wide)) doubted.add_holdings(basis, marks, marks.ticks());
    model::Losses present;
    if (doubted.grade() != Grade::none)
        model::for_scenarios([&](std::size_t s) { present[s] = room_[s] - costs[s] + use[s]; });
    if (counts && largest_move_ > 0) take_costs(costs, use, at_risk_ * model::price_doubt);
    take_guesses(basis, marks);
    if (doubted.grade() != Grade::none) {
        doubts_ = marks.doubts.version();
        const DoubtedRoom::Bounds held = doubted.of_holdings(over_cap - moved.equity, gain);
        fit_doubts(doubted, held, present, use);
        if (unloaded != nullptr)
            model::for_scenarios([&](std::size_t s) { unloaded->present[s] += held.hope[s]; });
    }
    // Nobody can refuse a fill, so an account may hold more than these sums, or its run, can count.
    if (!(size_ < 8 * to_double(money_max)) || limit <= -to_double(money_max)) leave_none();
}

void Room::add_fill(const Reference& reference, const DropEvent& fill, Marks& marks) {
    const Contract contract = marks.live(fill.instrument, reference.contract(fill.instrument));
    const auto lots = static_cast<double>(signed_quantity(fill.side, fill.quantity));
    const double cost = lots * contract.multiplier * to_double(fill.price);
    model::Losses use;
    use.fill(cost + 4e-15 * std::abs(cost));
    add_lots(fill.instrument, contract, lots, marks, use);
    // A fill that seems to gain at once may be newer than our prices. A valuation credits that.
    const double unearned = std::max(worth_of(contract, lots, marks) - cost, 0.0);
    unseen_ += unearned;
    model::for_scenarios([&](std::size_t s) { room_[s] -= use[s] += unearned; });
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        by_run_.probes[probe] -= use[marks.model.probes[probe]];
    }
    // With a fill, any move counts. And a model of few scenarios nets only in a valuation.
    if (rest_.size() == valued_ + 1) look(marks);
    if (marks.model.probes.front() == marks.model.probes.back()) unseen_ += 2 * std::abs(use[0]);
}

// A gain on the run's holdings can't lift the room above the run's, and is left to a valuation.
Slopes::Drift Room::Gauge::read_at(const Marks& marks, const float* prices,
                                   const float* volatilities) const {
    const Slopes::Drift of_run = marks.doubts.drift_of(held, prices);
    const Slopes::Drift since = marks.doubts.drift_of(rest, prices);
    const Slopes::Drift by_vega = drift_by_volatilities(options, marks, volatilities);
    const double passed = of_run.doubt + by_vega.doubt > 0 || !rest.empty() ? let_pass : 0;
    return {std::max(0.0, of_run.loss + passed) + since.loss + by_vega.loss,
            of_run.doubt + since.doubt + by_vega.doubt + passed + std::max(0.0, -of_run.loss)};
}

double Room::Gauge::worst(const Marks& marks) const {
    const Bands& prices = marks.price_bands;
    const Slopes::Drift drift = read_at(marks, prices.centres(), marks.volatility_bands.centres());
    double loss = drift.loss + (drift.doubt > 0 ? 0 : let_pass) +
                  Slopes::loss_within(held, prices.reaches()) +
                  Slopes::loss_within(rest, prices.reaches());
    if (marks.volatility_changes() != 0 && options != nullptr)
        loss += Slopes::loss_within(options->blocks(), marks.volatility_bands.reaches());
    return loss;
}

void Room::Gauge::prefetch() const {
    for (const auto blocks : {held, rest}) {
        for (const Slopes::Block& block : blocks.first(std::min<std::size_t>(blocks.size(), 4))) {
            prefetch_to_read(&block.slots);
            prefetch_to_read(&block.falls);
        }
    }
}

void Room::look(const Marks& marks) {
    const Slopes::Drift drift = gauge().read(marks);
    // Only a valuation can tell whether fills have gained by a sudden move.
    drift_ = marks.doubts.has_any(Grade::sudden) ? std::max(drift.loss, 0.0) : drift.loss;
    doubt_ = drift.doubt + drift_ - drift.loss;
    vega_risen_ = model::volatility_shock *
                  drift_by_volatilities(&options_, marks, marks.volatilities().data()).doubt;
}

}  // namespace headroom::ledger
