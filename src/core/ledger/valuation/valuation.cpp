#include "ledger/valuation/valuation.h"

#include "ledger/prices/other_market.h"
#include "model/lot.h"

namespace headroom::ledger {
namespace {

using Part = model::GroupSums::Part;

// Spans are floats, and options at present prices are valued a little low.
constexpr double span_rounding = 1e-3;

double worst_loss_of(const Contract& contract, double lots, const Marks& marks) {
    const Price price = marks.price(marks.underlyings().slot_of(contract.underlying));
    model::CellLosses values{};
    model::value_by_cell(contract, price, lots, values);
    const auto [least, most] = std::ranges::minmax(std::span(values).first(model::cell_count));
    return std::max(values[model::still] - least, most - values[model::still]);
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

// Only the lots' prices in all are kept, with the least and the most eager. An order's loss is
// convex in its price, so the worst is that they are all at those two, and the best that they are
// all at their mean. Gives the most that those differ by.
double value_adopted(const Lot& lot, const Contract& contract, Price price,
                     model::CellLosses& losses) {
    model::CellLosses values{};
    model::value_by_cell(contract, price, sign_of(lot.side), values);
    const auto lots = static_cast<double>(lot.quantity);
    // Stops trade only once the market is there, as in gateway::is_protective().
    if (lot.is_protective != 0) {
        const double slip = lot.bids * contract.multiplier;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            losses[cell] = lots * std::max(0.0, values[model::still] + slip - values[cell]);
        }
        losses.set_worst();
        return lots * slip;
    }
    const double span = lot.bid_max - lot.bid_min;
    const double eager =
        span > 0 ? std::clamp((lot.bids / lots - lot.bid_min) / span, 0.0, 1.0) : 1;
    const double eager_cost = std::max(values[model::still], lot.bid_max * contract.multiplier);
    const double passive_cost = std::max(values[model::still], lot.bid_min * contract.multiplier);
    const double mean_bid = lot.bid_min + eager * span;
    const double mean_cost = std::max(values[model::still], mean_bid * contract.multiplier);
    // A bid for an option can't lose more than its price, but frees nothing that it was charged.
    const bool is_bounded =
        contract.is_option() && lot.side == Side::buy && lot.bid_min >= 0 && lot.charged.bits != 0;
    const double most =
        is_bounded ? lots * mean_bid * contract.multiplier + lot.charged.value() : HUGE_VAL;
    double overstated = 0;
    for (int cell = 0; cell < model::cell_count; ++cell) {
        losses[cell] =
            std::min(most, lots * (eager * std::max(0.0, eager_cost - values[cell]) +
                                   (1 - eager) * std::max(0.0, passive_cost - values[cell])));
        const double least = lots * std::max(0.0, mean_cost - values[cell]);
        overstated = std::max(overstated, losses[cell] - least);
    }
    losses.set_worst();
    return lot.has_legs != 0 ? losses[model::worst_cell] : overstated;
}

struct Filled {
    double gain = 0;          // Only under a cap, or if it is asked for.
    double counted_gain = 0;  // As the room has it.
    double scan_range_max = 0;
};

struct AccountValuer {
    const Basis& basis;
    Marks& marks;
    RunMoves& moves;
    Exposure& exposure;
    Valuation& out;
    const bool may_slice;
    model::GroupSums groups{basis.outcome()};
    Moved moved = moves.value(basis, marks, may_slice, exposure, groups);
    DoubtedRoom& doubted;

    void add_adopted(const Lot& lot, model::Losses& use) {
        const Contract& listed = basis.reference.contract(lot.instrument);
        const Contract contract = marks.live(lot.instrument, listed);
        const Marks::Slot slot = marks.underlyings().slot_of(lot.instrument);
        model::CellLosses losses{};
        out.overstated += value_adopted(lot, contract, marks.price(slot), losses);
        model::add(use, losses, marks.underlyings().cells(slot));
        groups.add(Part::open_orders, lot.instrument, contract, losses,
                   {marks.price(slot), lot.side, static_cast<double>(lot.quantity),
                    lot.is_protective == 0 && lot.bid_min < lot.bid_max ? lot.bid_max : -HUGE_VAL});
        const double lots = sign_of(lot.side) * static_cast<double>(lot.quantity);
        exposure.add(exposure.rest, lot.instrument, contract, marks.price(slot), lots, true,
                     marks.underlyings());
        doubted.add_orders(lot.instrument, {contract, marks.price(slot)}, marks,
                           [&](const Quote& quote, model::CellLosses& there) {
                               value_adopted(lot, quote.contract, quote.price, there);
                           });
    }

    // A bid pays for all that it is above a discounted quote. As that may be false, it proves
    // nothing.
    void withhold_adopted_discounts() {
        double most = 0;
        for (const Lot& lot : basis.book.resting) {
            if (lot.seat != adopted_seat || lot.side != Side::buy || lot.is_protective != 0)
                continue;
            const double discount = marks.discounts.of(lot.instrument);
            if (discount == 0) continue;
            const Contract contract =
                marks.live(lot.instrument, basis.reference.contract(lot.instrument));
            const double quoted = worth_of(contract, 1, marks) / contract.multiplier - discount;
            most += static_cast<double>(lot.quantity) * contract.multiplier *
                    std::clamp(lot.bid_max - quoted, 0.0, discount);
        }
        withhold(most);
    }

    // Cover counts like adopted orders, which are all at its worst price. False if there is none.
    bool add_covered(model::Losses& use) {
        if (!model::has_groups(marks.model.source)) return false;
        bool has_any = false;
        for (const ClosingStake& stake : basis.book.closings) {
            const ClosingKey& key = stake.key;
            if (key.right != Right::cover || stake.held() <= 0) continue;
            const Contract contract =
                marks.live(key.instrument, basis.reference.contract(key.instrument));
            const Bid bid = basis.book.bid_of(key, stake.incarnation);
            const double market =
                worth_of(contract, sign_of(key.side), marks) / contract.multiplier;
            const double worst =
                std::max(to_double(Price{bid.price}), market + to_double(Price{bid.slip}));
            const Lot lot{.instrument = key.instrument,
                          .side = key.side,
                          .quantity = stake.held(),
                          .bid_min = worst,
                          .bid_max = worst};
            add_adopted(lot, use);
            has_any = true;
        }
        return has_any;
    }

    void spare(Part part, model::Losses& use) const {
        const double spared = groups.spared(part);
        if (spared != 0)
            model::for_scenarios([&](std::size_t scenario) { use[scenario] -= spared; });
    }

    Filled value_fills(bool needs_gain, model::Losses& use) {
        Filled filled{.gain = basis.proceeds(), .counted_gain = basis.proceeds()};
        for (const Holding& holding : basis.book.holdings) {
            const Quantity seen = basis.lots_of(holding);
            if (holding.quantity == seen) continue;
            const Contract contract =
                marks.live(holding.instrument, basis.reference.contract(holding.instrument));
            const auto lots = static_cast<double>(holding.quantity - seen);
            const model::CellLosses losses =
                value_lots(holding.instrument, contract, lots, basis.is_capped(), marks, exposure,
                           basis.is_exact);
            moved.count(losses, contract);
            filled.counted_gain -= losses[model::still];
            const Marks::Slot slot = marks.underlyings().slot_of(holding.instrument);
            model::add(use, losses, marks.underlyings().cells(slot));
            groups.add(Part::fills, holding.instrument, contract, losses,
                       {marks.price(slot), Side::buy, lots});
            if (basis.is_capped() || needs_gain) filled.gain += worth_of(contract, lots, marks);
            filled.scan_range_max = std::max(filled.scan_range_max, contract.scan_range);
            out.rebound += rebound_of(basis, holding, contract, marks);
            // A model that gives only a limit counts a trade that closes as more risk.
            if (marks.model.source == model::Source::limit && (lots > 0) != (seen > 0) &&
                seen != 0) {
                out.overstated += 2 * worst_loss_of(contract, lots, marks);
            }
        }
        return filled;
    }

    // There are the run's room, the one at present prices, and those in the markets that were
    // `left`. An order must fit all. Where one is in deficit it may use what can't deepen that
    // deficit, but not what only another's allows.
    void take_costs(const model::Losses& present, std::span<const model::Losses> left,
                    const model::Losses& adopted, double unsure) {
        double deficit = std::max(0.0, -out.by_run.least_without_adopted);
        model::Losses usable;
        model::for_scenarios([&](std::size_t s) { usable[s] = out.room[s] + deficit; });
        const auto fit = [&](const model::Losses& costs) {
            const double its_deficit = std::max(0.0, unsure + model::most_of([&](std::size_t s) {
                                                         return costs[s] - out.room[s] - adopted[s];
                                                     }));
            model::for_scenarios([&](std::size_t s) {
                const double there = out.room[s] - costs[s] - unsure + its_deficit;
                usable[s] = usable[s] < there ? usable[s] : there;
            });
            deficit = std::max(deficit, its_deficit);
        };
        fit(present);
        if (!left.empty()) {
            model::Losses sure;
            model::for_scenarios([&](std::size_t s) { sure[s] = usable[s] - deficit; });
            std::ranges::for_each(left, fit);
            // The want of that room proves nothing.
            out.unseen +=
                model::most_of([&](std::size_t s) { return sure[s] - usable[s] + deficit; });
        }
        out.depth_max = deficit;
        out.is_cut = deficit > 0;
        model::for_scenarios([&](std::size_t s) { out.room[s] = usable[s] - deficit; });
    }

    // What the market doesn't pay is no room, but the want of it proves no deficit either.
    void withhold(double gain) {
        if (gain <= 0) return;
        out.unseen += gain;
        model::for_scenarios([&](std::size_t scenario) { out.room[scenario] -= gain; });
    }

    // What the fills have gained between them bears their own margin and any loss by prices, but no
    // order may spend it before a run. The want of it proves nothing.
    void withhold_gain(const model::Losses& by_run, double gain) {
        const auto most_in = [&](std::size_t s) { return by_run[s] > gain ? by_run[s] - gain : 0; };
        out.withheld =
            std::max(0.0, model::most_of([&](std::size_t s) { return out.room[s] - most_in(s); }));
        out.overstated += out.withheld;
        model::for_scenarios([&](std::size_t s) {
            out.room[s] = out.room[s] < most_in(s) ? out.room[s] : most_in(s);
        });
    }

    // What quiet holdings would lose, and need, by following their markets.
    void take_guesses() {
        if (!marks.guesses.has_any()) return;
        const std::vector<OtherMarket> markets = guessed_markets(basis, marks);
        if (markets.empty()) return;
        out.has_guesses = true;
        const auto loss_in = [&](std::size_t s) {
            return std::max({markets.front().lost[s], markets.back().lost[s], 0.0});
        };
        out.overstated += model::most_of(loss_in);
        model::for_scenarios([&](std::size_t s) { out.room[s] -= loss_in(s); });
    }

    // The room must also hold in each market that a sudden step has left, so this gives the costs
    // there, unless none takes any room. `over_cap` is the present equity less the cap.
    std::vector<model::Losses> in_markets_left(const model::Losses& costs, double over_cap,
                                               double gain_on_fills) {
        std::vector<model::Losses> all;
        if (!marks.doubts.has_any(Grade::sudden)) return all;
        // In deficit, a market with more room may leave less depth.
        const bool has_depth = out.prospect < 0 || out.by_run.least < 0;
        const bool has_wider = doubted.grade() != Grade::none;
        for (const OtherMarket& market : markets_left(basis, marks, has_wider)) {
            // Equity above the cap bears a loss on fills only through a run.
            const double unborne = std::max(market.on_fills - std::max(gain_on_fills, 0.0), 0.0);
            const double borne =
                std::max(over_cap, 0.0) - std::max(over_cap - market.equity + unborne, 0.0);
            model::Losses there;
            model::for_scenarios(
                [&](std::size_t s) { there[s] = costs[s] + market.lost[s] - borne; });
            const double taken =
                model::most_of([&](std::size_t s) { return there[s] - std::max(costs[s], 0.0); });
            if (has_depth || has_wider || taken > 0) all.push_back(there);
        }
        return all;
    }

    // `present` is the positions' room at present prices, with all gains. Orders may use what can't
    // deepen a deficit, but only as much of one as is left if every jump is false.
    void fit_doubts(const DoubtedRoom::Bounds& held, const model::Losses& present,
                    const model::Losses& adopted) {
        const DoubtedRoom::Bounds& orders = doubted.of_orders();
        const auto short_at_best = [&](std::size_t s) { return -present[s] - held.hope[s]; };
        const double depth = std::max(0.0, model::most_of([&](std::size_t s) {
                                          return short_at_best(s) + held.fear_without_jumps[s];
                                      }));
        const model::Losses& on_fills = doubted.hope_on_fills();
        out.hope = model::most_of(
            [&](std::size_t s) { return std::max(held.hope[s], on_fills[s]) + orders.hope[s]; });
        if (doubted.grade() == Grade::jump)
            out.deficit_at_best = model::most_of(short_at_best) - span_rounding * out.hope;
        out.is_cut = out.is_cut || out.depth_max > 0 || depth > 0;
        // The depth that orders may not use comes off the depth, or the room would lack it twice.
        const double depth_before = out.depth_max;
        out.depth_max = std::min(out.depth_max, std::max(depth, -out.by_run.least_without_adopted));
        model::Losses cuts;
        model::for_scenarios([&, depth, depth_before,
                              given = depth_before - out.depth_max](std::size_t s) {
            const double usable = present[s] - held.fear[s] + depth - adopted[s] - orders.fear[s];
            const double beyond = out.room[s] + depth_before - usable;
            cuts[s] = beyond < 0 ? 0 : beyond;
            out.room[s] += given - cuts[s];
        });
        const double taken = model::most_of([&](std::size_t s) { return cuts[s]; });
        out.overstated += taken + out.hope;
    }

    // A deficit at one end of a span gives no depth at the other. In each market, a scenario has
    // its own room, and at least what it has more than the deepest.
    void fit_depth(std::span<const model::Losses> rooms, std::size_t deepest,
                   const DoubtedRoom::Bounds& held, const model::Losses& adopted) {
        const model::Losses beyond = fear_beyond(deepest, basis, marks);
        const model::Losses& by_orders = doubted.of_orders().fear;
        double taken = 0;
        for (std::size_t s = 0; s < scenarios_max; ++s) {
            double usable = HUGE_VAL;
            for (const model::Losses& room : rooms) {
                usable = std::min(usable, std::max({room[s] - held.fear[s],
                                                    room[s] - room[deepest] - beyond[s], 0.0}));
            }
            const double most = usable - adopted[s] - by_orders[s] - out.depth_max;
            taken = std::max(taken, out.room[s] - most);
            out.room[s] = std::min(out.room[s], most);
        }
        out.overstated += taken;
    }

    void take_doubts(std::span<const model::Losses> rooms, const model::Losses& adopted,
                     const DoubtedRoom::Bounds& held, Unloaded* unloaded) {
        out.has_doubts = true;
        model::Losses least = rooms.front();
        for (const model::Losses& room : rooms.subspan(1))
            model::for_scenarios([&](std::size_t s) { least[s] = std::min(least[s], room[s]); });
        fit_doubts(held, least, adopted);
        if (out.is_cut) {
            model::for_scenarios([&](std::size_t s) { least[s] -= held.fear[s]; });
            fit_depth(rooms, std::ranges::min_element(least) - least.begin(), held, adopted);
        }
        if (unloaded != nullptr)
            model::for_scenarios([&](std::size_t s) { unloaded->present[s] += held.hope[s]; });
    }

    // The positions' rooms in the present market and those `left`.
    [[nodiscard]] std::vector<model::Losses> rooms_after(const model::Losses& costs,
                                                         std::vector<model::Losses> left,
                                                         const model::Losses& adopted) const {
        left.push_back(costs);
        for (model::Losses& each : left)
            model::for_scenarios(
                [&](std::size_t s) { each[s] = out.room[s] - each[s] + adopted[s]; });
        return left;
    }

    void leave_none() {
        out.by_run = {-to_double(money_max), -to_double(money_max)};
        out.by_run.probes.fill(out.by_run.least);
        out.room.fill(out.by_run.least);
        out.depth_max = 0;
    }

    void set_probes(const AccountBook& book, bool has_cover) {
        for (std::size_t probe = 0; probe < probe_count; ++probe) {
            out.by_run.probes[probe] = out.room[marks.model.probes[probe]];
        }
        // Covered lots count twice while their fill is on its way, which proves no account full.
        if (has_cover && (book.in_transit != 0 || book.counted_twice != 0)) {
            out.unseen = out.by_run.least_without_adopted - out.by_run.least;
            out.by_run.probes.fill(out.by_run.least = out.by_run.least_without_adopted);
        }
    }

    void value(Unloaded* unloaded) {
        const AccountBook& book = basis.book;
        const model::Outcome& outcome = basis.outcome();
        const Money transfers =
            basis.pending ? book.added_since_snapshot() : book.added_since_run();
        const double limit = to_double(limit_of(outcome, transfers, book.cap));
        const double proceeds = basis.proceeds();
        moved.size += std::abs(limit) + std::abs(proceeds);
        out.largest_move = moved.largest;
        model::Losses use{};
        const auto [gain, counted_gain, scan_range_max] = value_fills(unloaded != nullptr, use);
        // Under a cap, equity above it takes a loss first, and a gain buys no room.
        const double run_over_cap =
            basis.is_capped() ? to_double(outcome.equity + transfers - book.cap) : -HUGE_VAL;
        const double over_cap = run_over_cap + std::max(gain, 0.0);
        const double unearned = std::max(over_cap, 0.0) - std::max(run_over_cap, 0.0);
        out.room.fill(limit + proceeds - unearned - 4e-15 * moved.size);
        if (!outcome.slack.empty() && !model::has_groups(outcome.source)) {
            model::for_scenarios([&](std::size_t s) { out.room[s] += outcome.slack[s]; });
        }
        spare(Part::fills, use);
        const auto take_use = [&] {
            model::for_scenarios(
                [&](std::size_t scenario) { out.room[scenario] -= use[scenario]; });
            return model::least(out.room);
        };
        out.by_run.least = out.by_run.least_without_adopted = take_use();
        out.depth_max = std::max(0.0, -out.by_run.least);
        if (unloaded != nullptr) {
            *unloaded = {out.room, out.room, (1 + scan_range_max) * std::max(-gain, 0.0), groups};
        }
        use = {};
        for (const Lot& lot : book.resting) {
            if (lot.seat == adopted_seat) add_adopted(lot, use);
        }
        for (const SpreadLegs& legs : basis.spreads) net_legs(legs, basis.reference, marks, use);
        const bool has_cover = add_covered(use);
        if (unloaded != nullptr) unloaded->loaded = groups;
        spare(Part::open_orders, use);
        spare(Part::moves, moved.losses);
        if (has_cover || !book.resting.empty()) out.by_run.least = take_use();
        set_probes(book, has_cover);
        std::optional<model::Losses> with_gain;
        if (counted_gain > unearned) with_gain = out.room;
        withhold(marks.discounts.beyond_run(basis) - unearned);
        withhold_adopted_discounts();

        const double spared = std::max(over_cap, 0.0) - std::max(over_cap - moved.equity, 0.0);
        const bool counts = out.largest_move >= basis.threshold || exposure.rest.size() > 0;
        model::Losses& costs = moved.losses;
        model::for_scenarios([&](std::size_t scenario) { costs[scenario] -= spared; });
        if (unloaded != nullptr) {
            // An order may not count on it before a run, but that equity bears what fills have
            // lost.
            const double borne = std::clamp(over_cap - moved.equity, 0.0, std::max(-gain, 0.0));
            model::for_scenarios([&](std::size_t s) { unloaded->present[s] += borne - costs[s]; });
        }
        out.prospect = -model::most_of([&](std::size_t s) { return costs[s] - out.room[s]; });
        out.let_pass =
            counts ? 0 : std::max(0.0, model::most_of([&](std::size_t s) { return costs[s]; }));
        if (marks.doubts.has_any(Grade::wide)) doubted.add_holdings(basis, marks, marks.ticks());
        const auto left = in_markets_left(costs, over_cap - moved.equity, gain);
        if (!left.empty()) out.let_pass = 0;
        std::vector<model::Losses> rooms;
        if (doubted.grade() != Grade::none) rooms = rooms_after(costs, left, use);
        if (!left.empty() || (counts && out.largest_move > 0))
            take_costs(costs, left, use, moved.at_risk * model::price_doubt);
        if (!rooms.empty())
            take_doubts(rooms, use, doubted.of_holdings(over_cap - moved.equity, gain), unloaded);
        take_guesses();
        if (with_gain) withhold_gain(*with_gain, counted_gain - unearned);
        // Nobody can refuse a fill, so an account may hold more than these sums, or its run, can
        // count.
        if (!(moved.size < 8 * to_double(money_max)) || limit <= -to_double(money_max))
            leave_none();
    }
};

}  // namespace

double worth_of(const Contract& contract, double lots, const Marks& marks) {
    const Price price = marks.price(marks.underlyings().slot_of(contract.underlying));
    return lots * Quote{contract, price}.lot_value();
}

model::CellLosses value_lots(InstrumentId id, const Contract& contract, double lots, bool is_capped,
                             Marks& marks, Exposure& exposure, bool is_exact) {
    const Price price = marks.price(marks.underlyings().slot_of(id));
    model::CellLosses losses;
    if (contract.is_option()) {
        if (is_exact) {
            model::value_by_cell(contract, price, lots, losses);
        } else {
            marks.values.at_least(id, contract, price, lots, losses);
        }
        for (int cell = 0; cell < model::cell_count; ++cell) losses[cell] = -losses[cell];
        losses.set_worst();
    } else {
        model::Line::of(contract, price, -lots).spread(losses);
    }
    exposure.add(exposure.rest, id, contract, price, lots, is_capped, marks.underlyings());
    return losses;
}

// A ruling needs one set of prices, and groups have no sums by slice.
void value(const Basis& basis, Marks& marks, RunMoves& moves, Exposure& exposure,
           Valuation& valuation, Unloaded* unloaded) {
    prefetch_start(basis.book.holdings);
    valuation = {};
    DoubtedRoom doubted;
    AccountValuer{.basis = basis,
                  .marks = marks,
                  .moves = moves,
                  .exposure = exposure,
                  .out = valuation,
                  .may_slice = unloaded == nullptr && !model::has_groups(basis.outcome().source),
                  .doubted = doubted}
        .value(unloaded);
}

}  // namespace headroom::ledger
