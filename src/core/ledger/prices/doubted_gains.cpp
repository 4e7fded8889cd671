#include "ledger/prices/doubted_gains.h"

#include <map>

#include "protocol/threshold.h"

namespace headroom::ledger {
namespace {

using Quote = Beliefs::Quote;

constexpr model::Cell still = model::cell_of({});

// Those of the fills since the run that did not merely reduce its holding.
Quantity opened_since(Quantity in_run, Quantity held) {
    return held - std::clamp(held, std::min<Quantity>(in_run, 0), std::max<Quantity>(in_run, 0));
}

// The part of a gain that is no room anyway.
double above_cap(double over_cap, double gain) {
    return std::max(over_cap, 0.0) - std::max(over_cap - gain, 0.0);
}

class Gains {
public:
    struct Sums {
        model::Losses held{};
        model::Losses fills{};
    };

    Gains(const Basis& basis, const Marks& marks, std::span<const Price> ticks)
        : basis_(basis), marks_(marks), ticks_(ticks) {}

    [[nodiscard]] bool empty() const { return names_.empty(); }

    void add_since_run(bool with_held) {
        for (const Holding& holding : basis_.book.holdings) {
            const Quantity in_run = basis_.lots_of(holding);
            const Quantity opened = opened_since(in_run, holding.quantity);
            if (opened == 0 && (in_run == 0 || !with_held)) continue;
            const Quote now = quote_of(holding);
            if (in_run != 0 && with_held) {
                add(&Name::held, in_run, marks_.beliefs.as_run(basis_, holding, now), now);
            }
            if (opened != 0) {
                add(&Name::fills, opened, marks_.beliefs.before_jump(holding.instrument, now), now);
            }
        }
    }

    // Gives the equity with every price believed.
    double add_anew() {
        double equity = to_double(basis_.book.cash);
        for (const Holding& holding : basis_.book.holdings) {
            if (holding.quantity == 0) continue;
            const Quote now = quote_of(holding);
            equity += static_cast<double>(holding.quantity) * now.lot_value();
            add(&Name::held, holding.quantity, marks_.beliefs.anew(basis_, holding, now), now);
        }
        return equity;
    }

    [[nodiscard]] double in_equity() const {
        double gain = 0;
        for (const auto& [slot, name] : names_) gain += name.held[still];
        return gain;
    }

    // The equity that fills would lose if a lone jump were undone, whatever they traded at.
    [[nodiscard]] double on_fills() const {
        double gain = 0;
        for (const auto& [slot, name] : names_) {
            if (name.is_market_wide) continue;
            gain += std::max(name.fills[still] + std::min(name.held[still], 0.0), 0.0);
        }
        return gain;
    }

    // Names that moved with the market count as one, or not at all.
    [[nodiscard]] Sums sum(double over_cap, bool with_market) const {
        Sums sums;
        Sums market;
        const auto take = [&](const Sums& each) {
            model::for_scenarios([&](std::size_t s) {
                sums.held[s] += std::max(each.held[s], 0.0);
                sums.fills[s] += std::max(each.fills[s] + std::min(each.held[s], 0.0), 0.0);
            });
        };
        for (const auto& [slot, name] : names_) {
            if (!name.is_market_wide) {
                Sums lone;
                spread(slot, name, over_cap, lone);
                over_cap -= std::max(name.held[still], 0.0);
                take(lone);
            } else if (with_market) {
                spread(slot, name, over_cap, market);
                over_cap -= name.held[still];
            }
        }
        take(market);
        return sums;
    }

private:
    struct Name {
        model::CellLosses held{};  // These two are gains.
        model::CellLosses fills{};
        bool is_market_wide = false;
    };

    [[nodiscard]] Quote quote_of(const Holding& holding) const {
        return Quote::of(holding.instrument, basis_.reference.contract(holding.instrument), ticks_);
    }

    void add(model::CellLosses Name::*part, Quantity lots, const Quote& then, const Quote& now) {
        if (then.is_at(now)) return;
        model::CellLosses before{};
        model::CellLosses after{};
        model::value_by_cell(then.contract, then.price, static_cast<double>(lots), before);
        model::value_by_cell(now.contract, now.price, static_cast<double>(lots), after);
        Name& name = names_[marks_.underlyings().slot_of(now.contract.underlying)];
        for (int cell = 0; cell < model::cell_count; ++cell) {
            (name.*part)[cell] += after[cell] - before[cell];
        }
        if (then.price == now.price) return;
        const double move = to_double(now.price) - to_double(then.price);
        name.is_market_wide = marks_.beliefs.is_market_wide(move);
    }

    // What fills gain in equity is counted apart.
    void spread(Marks::Slot slot, Name name, double over_cap, Sums& sums) const {
        const double of_held = above_cap(over_cap, name.held[still]);
        const double of_fills =
            name.fills[still] > 0 ? name.fills[still] : above_cap(over_cap, name.fills[still]);
        for (int cell = 0; cell < model::cell_count; ++cell) {
            name.held[cell] -= of_held;
            name.fills[cell] -= of_fills;
        }
        name.held.set_worst();
        name.fills.set_worst();
        model::add(sums.held, name.held, marks_.underlyings().cells(slot));
        model::add(sums.fills, name.fills, marks_.underlyings().cells(slot));
    }

    const Basis& basis_;
    const Marks& marks_;
    std::span<const Price> ticks_;
    std::map<Marks::Slot, Name> names_;
};

}  // namespace

double withhold_doubted_gains(const Basis& basis, const Marks& marks, const SinceRun& since,
                              model::Losses& room) {
    const bool has_moved_far = since.largest_move > threshold_scan_range / 2;
    if (!has_moved_far && !since.has_fills) return 0;
    Gains gains(basis, marks, marks.ticks());
    gains.add_since_run(has_moved_far);
    if (gains.empty()) return 0;
    const Gains::Sums sums = gains.sum(since.over_cap, /*with_market=*/false);
    const auto as_room = [&](double gain) { return gain - above_cap(since.over_cap, gain); };
    const double withheld = marks.beliefs.gain_on_fills(basis, marks.ticks());
    const double hidden_by_fills = std::max(as_room(gains.on_fills()) - as_room(withheld), 0.0);
    double most = 0;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double cost = since.costs[s];
        const double hidden = std::max(cost + sums.held[s], 0.0) - std::max(cost, 0.0);
        const double taken = hidden + hidden_by_fills + sums.fills[s];
        room[s] -= taken;
        most = std::max(most, taken);
    }
    return most;
}

RunInDoubt run_in_doubt(const Basis& basis, const Marks& marks, std::span<const Price> ticks,
                        bool has_valid_run) {
    const AccountBook& book = basis.book;
    Gains gains(basis, marks, ticks);
    double equity = to_double(book.outcome.equity);
    double on_fills = 0;
    if (has_valid_run) {
        gains.add_since_run(/*with_held=*/true);
        on_fills = std::max(marks.beliefs.gain_on_fills(basis, ticks), gains.on_fills());
    } else {
        equity = gains.add_anew();
        equity -= gains.in_equity();
    }
    const double cap = to_double(book.cap);
    const double worth = std::min(std::abs(equity), cap);
    if (gains.empty()) return {on_fills, worth};
    const double transfers = has_valid_run ? to_double(book.transfers_since_run) : 0;
    const Gains::Sums sums =
        gains.sum(equity + transfers + gains.in_equity() - cap, /*with_market=*/true);
    return {on_fills + model::most_of([&](std::size_t s) { return sums.held[s] + sums.fills[s]; }),
            worth};
}

}  // namespace headroom::ledger
