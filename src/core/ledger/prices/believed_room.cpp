#include "ledger/prices/believed_room.h"

namespace headroom::ledger {
namespace {

constexpr model::Cell still = model::cell_of({});
// A loan keeps some slack back, and an order may be priced through the market.
constexpr double closing_spare = 1.25;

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

}  // namespace

// Some of the jumps are undone.
struct BelievedRoom::World {
    model::Losses closing{};
    model::Losses closing_before{};
    model::Losses held{};
    model::Losses orders{};
    double equity = 0;  // Lost, like `held`.

    void add(const Name& name, const model::CellMap& cells) {
        model::add(closing, name.closing, cells);
        model::add(closing_before, name.closing_before, cells);
        model::add(held, name.held, cells);
        model::add(orders, name.orders, cells);
        equity += name.held[still];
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
        const InstrumentId id = holding.instrument;
        const Contract& listed = basis.reference.contract(id);
        const auto then = marks.beliefs.before_lone_jump(id, listed, marks.ticks());
        if (!then || holding.quantity == 0) continue;
        const auto now = Beliefs::Quote::of(id, listed, marks.ticks());
        const auto lots = static_cast<double>(holding.quantity);
        model::CellLosses before{};
        model::CellLosses after{};
        model::value_by_cell(then->contract, then->price, lots, before);
        model::value_by_cell(now.contract, now.price, lots, after);
        Name& name = names_[marks.underlyings().slot_of(id)];
        for (int cell = 0; cell < model::cell_count; ++cell) {
            name.held[cell] += after[cell] - before[cell];
            name.closing[cell] += std::max(after[cell] - after[still], 0.0);
            name.closing_before[cell] += std::max(before[cell] - before[still], 0.0);
        }
        name.held.set_worst();
        name.closing.set_worst();
        name.closing_before.set_worst();
    }
}

void BelievedRoom::add_orders(Marks::Slot slot, const model::CellLosses& more) {
    model::CellLosses& orders = names_[slot].orders;
    for (std::size_t cell = 0; cell < model::cells_max; ++cell) orders[cell] += more[cell];
}

bool BelievedRoom::hinders_closing(const model::Losses& before, const model::Losses& after,
                                   double depth, const Marks& marks) const {
    model::Losses closing{};
    for (const auto& [slot, name] : names_) {
        model::add(closing, name.closing, marks.underlyings().cells(slot));
    }
    const double rounding = 1e-6 * depth;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double needed = std::min(closing_spare * closing[s], before[s] + depth);
        if (after[s] + depth < needed - rounding) return true;
    }
    return false;
}

// Each jump may be the only bad one, or all may be.
double BelievedRoom::sum_over_worlds(const Marks& marks, auto fit) const {
    World all;
    double sum = 0;
    for (const auto& [slot, name] : names_) {
        World alone;
        for (World* world : {&all, &alone}) world->add(name, marks.underlyings().cells(slot));
        sum += fit(alone);
    }
    return names_.size() > 1 ? sum + fit(all) : sum;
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

}  // namespace headroom::ledger
