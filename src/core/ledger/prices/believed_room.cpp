#include "ledger/prices/believed_room.h"

namespace headroom::ledger {
namespace {

constexpr model::Cell still = model::cell_of({});
// A loan keeps some slack back, and an order may be priced through the market.
constexpr double closing_spare = 1.25;

// Some of the jumps are undone.
struct World {
    model::Losses held{};
    model::Losses orders{};
    double equity = 0;  // Lost, like the others.
};

// Orders may use what can't deepen this world's own deficit.
double fit(const World& world, const BelievedRoom::Present& present, model::Losses& room) {
    const double spared =
        std::max(present.over_cap, 0.0) - std::max(present.over_cap - world.equity, 0.0);
    const auto unloaded = [&](std::size_t s) { return present.room[s] - world.held[s] + spared; };
    const double deficit =
        std::max(0.0, model::most_of([&](std::size_t s) { return -unloaded(s); }));
    double most = 0;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double usable = unloaded(s) + deficit - present.adopted[s] - world.orders[s];
        const double taken = std::max(room[s] + present.depth - usable, 0.0);
        room[s] -= taken;
        most = std::max(most, taken);
    }
    return most;
}

}  // namespace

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
        }
        name.held.set_worst();
        name.closing.set_worst();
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
double BelievedRoom::bound(const Present& present, const Marks& marks, model::Losses& room) const {
    World all;
    double taken = 0;
    for (const auto& [slot, name] : names_) {
        World alone;
        for (World* world : {&all, &alone}) {
            model::add(world->held, name.held, marks.underlyings().cells(slot));
            model::add(world->orders, name.orders, marks.underlyings().cells(slot));
            world->equity += name.held[still];
        }
        taken += fit(alone, present, room);
    }
    return names_.size() > 1 ? taken + fit(all, present, room) : taken;
}

}  // namespace headroom::ledger
