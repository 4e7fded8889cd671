#include "ledger/prices/believed_room.h"

namespace headroom::ledger {
namespace {

constexpr model::Cell still = model::cell_of({});
// A loan keeps some slack back, and an order may be priced through the market.
constexpr double closing_spare = 1.25;
// A sound account is held to its closes only if they have less than this.
constexpr double closing_spare_min = 1.05;

// Gives the most that it took from any scenario.
double cut(model::Losses& room, double depth, auto usable_in) {
    double most = 0;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double taken = std::max(room[s] + depth - usable_in(s), 0.0);
        room[s] -= taken;
        most = std::max(most, taken);
    }
    return most;
}

model::CellLosses values_of(const Beliefs::Quote& quote, Quantity lots) {
    model::CellLosses values{};
    model::value_by_cell(quote.contract, quote.price, static_cast<double>(lots), values);
    return values;
}

// An order that closes a holding loses where that would have gained.
void add_closing(const model::CellLosses& values, model::CellLosses& closing) {
    for (int cell = 0; cell < model::cell_count; ++cell) {
        closing[cell] += std::max(values[cell] - values[still], 0.0);
    }
    closing.set_worst();
}

// Whether a cut of the room from `before` to `after` took some that `closing` needs.
bool hinders(const model::Losses& closing, const model::Losses& before, const model::Losses& after,
             double depth, double spare = closing_spare) {
    const double rounding = 1e-6 * depth;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double needed = std::min(spare * closing[s], before[s] + depth);
        if (after[s] + depth < needed - rounding) return true;
    }
    return false;
}

// What orders lose at present prices that close so many lots of each holding.
struct Closing {
    model::Losses at_market{};
    model::Losses at_worst{};  // With options given away.
};

Closing closing_of(const Basis& basis, const Marks& marks, auto lots_of) {
    Closing sum;
    for (const Holding& holding : basis.book.holdings) {
        const InstrumentId id = holding.instrument;
        const Quantity lots = lots_of(holding);
        if (lots == 0) continue;
        const auto now = Beliefs::Quote::of(id, basis.reference.contract(id), marks.ticks());
        const model::CellMap& cells = marks.underlyings().cells(marks.underlyings().slot_of(id));
        model::CellLosses values = values_of(now, lots);
        values.set_worst();
        model::CellLosses closing{};
        add_closing(values, closing);
        model::add(sum.at_market, closing, cells);
        model::add(sum.at_worst, now.contract.is_option() && lots > 0 ? values : closing, cells);
    }
    return sum;
}

// The lots of a holding that gateways have the right to close, with its sign.
Quantity lots_with_right(const AccountBook& book, const Holding& holding) {
    if (book.closings.empty()) return 0;
    const ClosingKey key{book.closings.front().key.account, holding.instrument,
                         holding.quantity > 0 ? Side::sell : Side::buy};
    Quantity lots = 0;
    for (const ClosingStake& stake : book.closings_beside(key)) {
        if (stake.key == key) lots += stake.held();
    }
    return lots > 0 ? std::clamp(holding.quantity, -lots, lots) : 0;
}

}  // namespace

// Some of the jumps are undone.
struct BelievedRoom::World {
    model::Losses closing{};
    model::Losses closing_before{};
    model::Losses held{};
    model::Losses orders{};
    double equity = 0;  // Lost, like `held`.
    double overpaid = 0;

    void add(const Name& name, const model::CellMap& cells) {
        model::add(closing, name.closing, cells);
        model::add(closing_before, name.closing_before, cells);
        model::add(held, name.held, cells);
        model::add(orders, name.orders, cells);
        equity += name.held[still];
        overpaid += name.overpaid;
    }

    // Orders may use what can't deepen this world's own deficit.
    [[nodiscard]] model::Losses usable(const Present& present) const {
        const double spared =
            std::max(present.over_cap, 0.0) - std::max(present.over_cap - equity, 0.0);
        const auto unloaded = [&](std::size_t s) { return present.room[s] - held[s] + spared; };
        const double deficit =
            std::max(0.0, model::most_of([&](std::size_t s) { return -unloaded(s); }));
        model::Losses room;
        for (std::size_t s = 0; s < scenarios_max; ++s) {
            room[s] = unloaded(s) + deficit - present.adopted[s] - orders[s];
        }
        return room;
    }
};

void BelievedRoom::add_holdings(const Basis& basis, const Marks& marks) {
    if (!marks.beliefs.has_any_jumped()) return;
    for (const Holding& holding : basis.book.holdings) {
        if (holding.quantity == 0) continue;
        const InstrumentId id = holding.instrument;
        const Contract& listed = basis.reference.contract(id);
        for (const Beliefs::Origin origin : Beliefs::origins) {
            const auto then = marks.beliefs.before_lone_jump(id, listed, marks.ticks(), origin);
            if (!then) continue;
            const model::CellLosses before = values_of(*then, holding.quantity);
            const model::CellLosses after =
                values_of(Beliefs::Quote::of(id, listed, marks.ticks()), holding.quantity);
            Name& name = names_[static_cast<std::size_t>(origin)][marks.underlyings().slot_of(id)];
            for (int cell = 0; cell < model::cell_count; ++cell) {
                name.held[cell] += after[cell] - before[cell];
            }
            name.held.set_worst();
            name.overpaid += std::max(before[still] - after[still], 0.0);
            add_closing(after, name.closing);
            add_closing(before, name.closing_before);
        }
    }
}

void BelievedRoom::add_orders(Beliefs::Origin origin, Marks::Slot slot,
                              const model::CellLosses& more) {
    model::CellLosses& orders = names_[static_cast<std::size_t>(origin)][slot].orders;
    for (std::size_t cell = 0; cell < model::cells_max; ++cell) orders[cell] += more[cell];
}

bool BelievedRoom::hinders_closing(const model::Losses& before, const model::Losses& after,
                                   double depth, const Marks& marks) const {
    return std::ranges::any_of(names_, [&](const Names& names) {
        model::Losses closing{};
        for (const auto& [slot, name] : names) {
            model::add(closing, name.closing, marks.underlyings().cells(slot));
        }
        return hinders(closing, before, after, depth);
    });
}

// Each jump may be the only bad one, or all may be.
double BelievedRoom::sum_over_worlds(const Marks& marks, auto fit) const {
    double sum = 0;
    for (const Names& names : names_) {
        World all;
        for (const auto& [slot, name] : names) {
            World alone;
            for (World* world : {&all, &alone}) world->add(name, marks.underlyings().cells(slot));
            sum += fit(alone);
        }
        if (names.size() > 1) sum += fit(all);
    }
    return sum;
}

double BelievedRoom::bound(const Present& present, const Marks& marks, model::Losses& room) const {
    return sum_over_worlds(marks, [&](const World& world) {
        const model::Losses usable = world.usable(present);
        return cut(room, present.depth, [&](std::size_t s) { return usable[s]; });
    });
}

// Where the old price leaves room for only a part of the closes, they get that part of their
// charge.
double BelievedRoom::bound_closes(const Present& present, const Marks& marks,
                                  model::Losses& room) const {
    return sum_over_worlds(marks, [&](const World& world) {
        const model::Losses usable = world.usable(present);
        return cut(room, present.depth, [&](std::size_t s) {
            const double charged = world.closing[s];
            const double lost = world.closing_before[s];
            const double left = std::max(usable[s], 0.0);
            if (lost > left) return charged * left / lost;
            return lost > charged ? left - lost + charged : HUGE_VAL;
        });
    });
}

std::optional<model::Losses> BelievedRoom::for_wanted_closes(const Basis& basis,
                                                             const Present& present,
                                                             const Marks& marks,
                                                             const model::Losses& before,
                                                             const model::Losses& after) const {
    const Closing wanted = closing_of(basis, marks, [&](const Holding& holding) {
        const InstrumentId id = holding.instrument;
        const bool has_jumped =
            marks.beliefs.has_lone_jump(id, basis.reference.contract(id), marks.ticks());
        return has_jumped ? lots_with_right(basis.book, holding) : 0;
    });
    // Once closes have passed, nothing tells how far through the market they are.
    model::Losses needed = wanted.at_worst;
    const double spare = basis.was_only_for_closes ? closing_spare : closing_spare_min;
    if (!basis.was_only_for_closes) {
        const double through =
            std::max(basis.refused_close - std::ranges::max(wanted.at_market), 0.0);
        for (std::size_t s = 0; s < scenarios_max; ++s) {
            needed[s] = std::min(needed[s], wanted.at_market[s] + through);
        }
    }
    if (!hinders(needed, before, after, 0, spare)) return std::nullopt;
    const model::Losses all = closing_of(basis, marks, std::mem_fn(&Holding::quantity)).at_market;
    model::Losses room;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        room[s] = std::min(before[s], after[s] + closing_spare * wanted.at_market[s]);
    }
    sum_over_worlds(marks, [&](const World& world) {
        const model::Losses usable = world.usable(present);
        return cut(room, 0, [&](std::size_t s) {
            const double lost =
                all[s] - world.closing[s] + world.closing_before[s] + world.overpaid;
            return basis.ordinary_orders + closing_spare * lost <= usable[s] ? HUGE_VAL : usable[s];
        });
    });
    return hinders(needed, room, after, 0, spare) ? std::optional(room) : std::nullopt;
}

}  // namespace headroom::ledger
