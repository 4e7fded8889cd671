// How the books adopt a dead gateway's orders, also while an exchange is away or once it is
// retired.
#include "ledger/books/books.h"

namespace headroom::ledger {
namespace {

Lot lot_of(const LeftOrder& order) {
    const double bid = sign_of(order.side) * to_double(order.price);
    return {.instrument = order.instrument,
            .side = order.side,
            .has_legs = order.is_leg != 0,
            .quantity = order.quantity,
            .bids = bid * order.quantity,
            .bid_min = bid,
            .bid_max = bid};
}

void list_if_short(AccountBook& book, const LeftOrder& order, Quantity lots) {
    if (order.is_short != 0)
        book.list_short({order.account, order.instrument, Side::sell, Right::sell_short}, lots);
}

}  // namespace

std::uint32_t Books::exchange_of(InstrumentId id) const {
    const Topology venues{.exchanges = founding_exchanges_};
    return headroom::exchange_of(venues, id, reference_.contract(id));
}

const Absentee* Books::absentee_at(std::uint32_t exchange, Incarnation incarnation) const {
    const auto found = std::ranges::find(absentees_, incarnation, &Absentee::incarnation);
    return found != absentees_.end() && (found->exchanges >> exchange & 1) != 0 ? &*found : nullptr;
}

// Fills on their way from the exchanges that are still `awaited` stay, as do rights to close there.
void Books::adopt(Seat seat, Incarnation incarnation, std::uint32_t awaited) {
    const auto is_awaited = [&](std::uint32_t exchange) { return (awaited >> exchange & 1) != 0; };
    for (AccountBook& book : state_.accounts) {
        std::vector<FillTotals> fills;
        std::vector<ClosingStake> rights;
        if (awaited != 0) {
            std::ranges::copy_if(book.fills, std::back_inserter(fills), [&](const auto& each) {
                return each.seat == seat && is_awaited(each.exchange) &&
                       each.reported - each.booked > Money{};
            });
            std::ranges::copy_if(book.closings, std::back_inserter(rights), [&](const auto& each) {
                return each.incarnation == incarnation && each.key.right == Right::close &&
                       (awaited & exchanges_for(each.key.instrument)) != 0;
            });
        }
        book.adopt(seat, incarnation);
        for (const FillTotals& each : fills) {
            book.add_fills(seat, each.exchange, /*is_in_order=*/false, each.reported - Total{},
                           each.booked - Total{}, each.risen_in_transit);
        }
        for (const ClosingStake& each : rights) book.closing_stake(each.key, incarnation) = each;
    }
    credit_.adopt(seat, /*is_whole=*/awaited == 0);
    traces_.push_back(make_trace(TraceKind::reclaimed, shard_, incarnation, awaited));
}

void Books::vacate(Seat seat) {
    const Holder holder = std::exchange(state_.holders[seat], {});
    const std::uint32_t awaited = logins_open(holder);
    adopt(seat, holder.incarnation, awaited);
    if (awaited != 0)
        absentees_.push_back({holder.incarnation, holder.saved_serial, seat, awaited});
    ceilings_.on_reclaimed(seat);
    seats_.erase(holder.incarnation);
    auto& reclaimed = state_.reclaimed;
    reclaimed.push_back(holder.incarnation);
    if (reclaimed.size() > reclaimed_max) reclaimed.erase(reclaimed.begin());
}

void Books::apply(const records::ListAdopted& record) {
    vacate(seats_.at(record.incarnation));
    absentees_.back().orders = record.orders;
    for (const LeftOrder& each : record.orders) {
        edit(each.account).add_resting(lot_of(each));
        list_if_short(edit(each.account), each, each.quantity);
        note_resting(each.exchange, {each.account, each.instrument, each.side}, each.quantity);
    }
}

// Once every exchange has listed the incarnation's orders, all that it spent is known.
void Books::close_login(std::uint32_t exchange, Incarnation incarnation) {
    if (const std::optional<Seat> seat = seat_of(incarnation)) {
        state_.holders[*seat].logins_closed |= 1U << exchange;
        if (logins_open(state_.holders[*seat]) == 0) vacate(*seat);
    }
    if (absentee_at(exchange, incarnation) == nullptr) return;
    const auto absentee = std::ranges::find(absentees_, incarnation, &Absentee::incarnation);
    std::erase_if(absentee->orders, [&](const LeftOrder& each) {
        if (each.exchange != exchange) return false;
        edit(each.account).end_resting(lot_of(each), /*was_reduce_only=*/false, /*is_fill=*/false);
        list_if_short(edit(each.account), each, -each.quantity);
        note_resting(exchange, {each.account, each.instrument, each.side}, -each.quantity);
        return true;
    });
    absentee->exchanges &= ~(1U << exchange);
    adopt(absentee->seat, incarnation, absentee->exchanges);
    if (absentee->exchanges == 0) absentees_.erase(absentee);
}

void Books::add_venue(std::uint32_t exchange, const std::string& name) {
    standing_.venues.add(exchange, name);
    if (exchange < exchanges()) return;
    state_.cursors.resize(exchange + 1);
    if (moves_.count != 0) moves_.unswitched |= 1U << exchange;
    for (const auto& [incarnation, seat] : seats_) credit_.seat(seat, incarnation, exchanges());
}

void Books::note_resting(std::uint32_t exchange, const ClosingKey& key, Quantity lots) {
    if (standing_.venues.named != 0 && exchange != exchange_of(key.instrument))
        standing_.away_lots.add(key, exchange, lots);
}

// Where other venues have lots too, those with the lowest bids go, as nothing says whose they are.
void Books::end_lots_at(std::uint32_t exchange, AccountId id) {
    AccountBook& book = state_.accounts[place_of(id)];
    std::map<ClosingKey, Quantity> ending;
    for (const Lot& lot : book.resting) ending[{id, lot.instrument, lot.side}] += lot.quantity;
    for (auto& [key, lots] : ending) {
        AwayLots& away = standing_.away_lots;
        lots = exchange_of(key.instrument) == exchange ? lots - away.sum_of(key)
                                                       : away.take(key, exchange);
    }
    for (Lot lot : std::vector(book.resting.rbegin(), book.resting.rend())) {
        Quantity& left = ending[{id, lot.instrument, lot.side}];
        left -= lot.quantity = std::clamp<Quantity>(left, 0, lot.quantity);
        lot.bid_max = lot.bid_min;
        lot.bids = lot.bid_min * static_cast<double>(lot.quantity);
        lot.charged = {};
        lot.ordinary = 0;
        if (lot.quantity > 0) book.end_resting(lot, lot.is_protective != 0, /*is_fill=*/false);
    }
}

// Nothing rests there any more, and nothing more will come from there.
void Books::retire(std::uint32_t exchange) {
    standing_.retired_exchanges |= 1U << exchange;
    end_moves_at(exchange);
    for (Absentee& each : absentees_) {
        std::erase_if(each.orders,
                      [&](const LeftOrder& order) { return order.exchange == exchange; });
    }
    for (std::size_t place = 0; place < size(); ++place) {
        AccountBook& book = state_.accounts[place];
        const auto is_only_there = [&](InstrumentId id) {
            return exchanges_for(id) == 1U << exchange;
        };
        std::erase_if(book.resting, [&](const Lot& lot) { return is_only_there(lot.instrument); });
        std::erase_if(book.closings, [&](const ClosingStake& each) {
            return each.incarnation == Incarnation{} && is_only_there(each.key.instrument);
        });
        if (!book.resting.empty()) end_lots_at(exchange, account_at(place));
        for (const FillTotals each : book.fills) {
            if (each.exchange != exchange) continue;
            book.add_fills(each.seat, exchange, /*is_in_order=*/true, {},
                           each.reported - each.booked);
        }
    }
    std::erase_if(state_.held_fills, [&](const HeldFill& each) {
        if (each.exchange != exchange || each.event.kind != DropKind::doubted) return false;
        if (--held_counts_.at(each.event.account) == 0) held_counts_.erase(each.event.account);
        return true;
    });
}

}  // namespace headroom::ledger
