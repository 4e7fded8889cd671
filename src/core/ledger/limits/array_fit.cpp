#include "ledger/limits/array_fit.h"

#include <set>

#include "ledger/prices/room.h"

namespace headroom::ledger {
namespace {

// So that an order in one of them waits for no run.
constexpr std::size_t remembered_max = 64;
constexpr double need_rounding = 1e-4;

// Calls visit(quote) with the present one, and with each end of its doubts.
void for_each_quote(InstrumentId id, const Reference& reference, const Marks& marks, auto visit) {
    const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
    visit(now);
    const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::sudden);
    if (doubt.grade() != Grade::none) for_each_corner(now, doubt, visit);
}

// How far the arrays of the group's holdings may be from those that a run would find now.
double unsure_beside(InstrumentId id, const Basis& basis, const Marks& marks,
                     const model::ArraySums& sums) {
    std::vector<InstrumentId> members = sums.holdings_beside(id);
    std::ranges::sort(members);
    double unsure = 0;
    for (const Holding& holding : basis.book.holdings) {
        if (!std::ranges::binary_search(members, holding.instrument)) continue;
        const Contract listed = basis.reference.contract(holding.instrument);
        double most = 0;
        for_each_quote(holding.instrument, basis.reference, marks, [&](const Quote& quote) {
            most = std::max(most, model::change_of_risk(basis.as_run(holding, listed),
                                                        basis.price_of(holding, listed),
                                                        quote.contract, quote.price));
        });
        unsure += most * std::abs(static_cast<double>(basis.lots_of(holding)));
    }
    return unsure;
}

// Each open lot may also pay as much too much as its price is in doubt.
void add_doubted_costs(const Basis& basis, const Marks& marks, model::ArraySums& sums) {
    if (!marks.doubts.has_any(Grade::sudden)) return;
    sums.raise_costs([&](InstrumentId id, Side side) {
        const double now = Quote::of(id, basis.reference.contract(id), marks.ticks()).lot_value();
        double most = 0;
        for_each_quote(id, basis.reference, marks, [&](const Quote& quote) {
            most = std::max(most, sign_of(side) * (now - quote.lot_value()));
        });
        return most;
    });
}

bool only_closes(const AccountBook& book, const ClosingKey& key) {
    Quantity lots = book.adopted_in(key);
    for (const ClosingStake& stake : book.closings) lots += stake.key == key ? stake.held() : 0;
    return lots <= -signed_quantity(key.side, book.position_in(key.instrument));
}

// No part of its group's orders may raise the margin. Where others do, a close must raise it
// neither alone nor on top of them.
bool is_free(const Basis& trial, const Marks& marks, const ClosingKey& key, model::ArraySums sums) {
    const InstrumentId id = key.instrument;
    const double unsure = unsure_beside(id, trial, marks, sums);
    add_doubted_costs(trial, marks, sums);
    const double need = sums.need_beside(id, unsure);
    if (need <= need_rounding) return true;
    if (!only_closes(trial.book, key)) return false;
    model::ArraySums others = sums;
    others.drop_orders(
        id, [&](InstrumentId each, Side side) { return each == id && side == key.side; });
    sums.drop_orders(id,
                     [&](InstrumentId each, Side side) { return each != id || side != key.side; });
    return sums.need_beside(id, unsure) <= need_rounding &&
           need <= others.need_beside(id, unsure) + need_rounding;
}

}  // namespace

ArrayFit fit_by_arrays(const Basis& basis, Marks& marks, const ClosingKey& key,
                       Incarnation incarnation, Quantity more, Bid bid) {
    AccountBook book = basis.book;
    book.closing_stake(key, incarnation).granted += more;
    ClosingStake& worst = book.closing_stake(key.with(Right::bid), incarnation);
    worst.granted = bid.price;
    worst.returned = bid.slip;
    const Basis trial{basis.reference, book, nullptr, basis.threshold};
    Room room;
    Room::Unloaded rooms;
    room.value(trial, marks, &rooms);
    const model::ArraySums* sums = rooms.loaded.arrays();
    if (sums == nullptr || !sums->has(key.instrument)) return ArrayFit::unasked;
    if (is_free(trial, marks, key, *sums)) return ArrayFit::free;
    const double left = model::least(room.by_scenario());
    if (left >= 0) return ArrayFit::takes_room;
    return left + room.room_missed() < 0 ? ArrayFit::beyond : ArrayFit::unsure;
}

std::vector<InstrumentId> instruments_on_order(const AccountBook& book) {
    std::vector<InstrumentId> ids;
    for (const ClosingStake& stake : book.closings) {
        if (stake.key.right == Right::cover && stake.held() > 0)
            ids.push_back(stake.key.instrument);
    }
    for (const Lot& lot : book.resting) ids.push_back(lot.instrument);
    return ids;
}

void add_asked(const Basis& basis, std::span<const Position> needed, std::span<const Price> ticks,
               model::Portfolio& portfolio) {
    std::set<InstrumentId> listed;
    for (const model::Holding& holding : portfolio.holdings) listed.insert(holding.instrument);
    const auto add = [&](InstrumentId id) {
        if (!basis.reference.is_listed(id) || !listed.insert(id).second) return;
        const Quote now = Quote::of(id, basis.reference.contract(id), ticks);
        portfolio.holdings.push_back({id, 0, 0, now.price, now.contract});
    };
    for (const Position& each : needed) add(each.instrument);
    const std::size_t size_max = portfolio.holdings.size() + remembered_max;
    for (const InstrumentId id : model::ArraySums(basis.outcome().slack).instruments()) {
        if (portfolio.holdings.size() == size_max) break;
        if (basis.reference.is_listed(id) && basis.reference.contract(id).retired == 0) add(id);
    }
}

}  // namespace headroom::ledger
