#include "ledger/books/account_book.h"

#include <algorithm>
#include <tuple>

namespace headroom::ledger {
namespace {

auto key_of(const Lot& lot) {
    return std::tuple(lot.seat, lot.instrument, lot.side, lot.is_protective != 0);
}
auto pair_of(const FillTotals& totals) { return std::pair{totals.seat, totals.exchange}; }

// A search by halves would miss the cache at each step.
auto place_in(auto& book, Seat seat, std::uint32_t exchange) {
    const std::pair sought{seat, exchange};
    auto place = book.fills.begin() + static_cast<std::ptrdiff_t>(book.fills_near(seat));
    while (place != book.fills.begin() && pair_of(place[-1]) >= sought) --place;
    while (place != book.fills.end() && pair_of(*place) < sought) ++place;
    return place;
}

// The other orders come before the stops.
auto lots_in(auto& resting, Seat seat, InstrumentId instrument, Side side) {
    const auto place_of = [](const Lot& lot) {
        return std::tuple(lot.seat, lot.instrument, lot.side);
    };
    const std::tuple sought{seat, instrument, side};
    return std::span(std::ranges::lower_bound(resting, sought, {}, place_of),
                     std::ranges::upper_bound(resting, sought, {}, place_of));
}

// A fill is never at a higher bid than its order, so the bids that stay are never too low. Gives
// the quantity that it lacked.
Quantity take_from(Lot& lot, const Lot& ended, Quantity quantity) {
    const Quantity taken = std::min(quantity, lot.quantity);
    lot.quantity -= taken;
    lot.ordinary -= std::min(ended.ordinary, lot.ordinary);
    if (lot.is_protective == 0)
        lot.bids -=
            std::clamp(ended.bid_max, lot.bid_min, lot.bid_max) * static_cast<double>(taken);
    return quantity - taken;
}

bool is_for(const ClosingKey& key, const Lot& lot) {
    return key.right == Right::close && key.instrument == lot.instrument && key.side == lot.side;
}

}  // namespace

// A run that gave the least limit may have meant any lower one, so no deposit can lift it.
Money limit_of(const model::Outcome& outcome, Money transfers, Money cap) {
    const Money least = Money{} - money_max;
    if (outcome.limit <= least) return least;
    const Money under_cap = cap == money_max ? money_max : cap - margin_of(outcome);
    return std::max(least, std::min(outcome.limit + transfers, under_cap));
}

Price price_in(const records::RunCompleted& run, InstrumentId underlying) {
    const auto found =
        std::ranges::lower_bound(run.prices, underlying, {}, &records::RunPrice::underlying);
    return found != run.prices.end() && found->underlying == underlying ? found->price : Price{};
}

void AccountBook::set_stake(Seat seat, const Stake& stake) {
    const Stake before = std::exchange(stakes[seat], stake);
    claimed += (stake.claim() - before.claim()).micros;
    in_transit += (stake.in_transit - before.in_transit).micros;
    counted_twice += (stake.counted_twice - before.counted_twice).micros;
}

FillTotals AccountBook::fills_of(Seat seat, std::uint32_t exchange) const {
    const auto place = place_in(*this, seat, exchange);
    return place != fills.end() && pair_of(*place) == std::pair{seat, exchange}
               ? *place
               : FillTotals{seat, exchange};
}

void AccountBook::add_fills(Seat seat, std::uint32_t exchange, bool is_in_order, Money reported,
                            Money booked, Money risen) {
    auto place = place_in(*this, seat, exchange);
    if (place == fills.end() || pair_of(*place) != std::pair{seat, exchange}) {
        place = fills.insert(place, {seat, exchange});
    }
    place->reported += reported;
    place->booked += booked;
    place->risen += risen;
    place->risen_in_transit =
        std::min(place->risen_in_transit + std::min(risen, cash_max), cash_max);
    if (is_in_order && place->reported - place->booked <= Money{}) place->risen_in_transit = {};

    Stake stake = stake_of(seat);
    stake.in_transit = stake.counted_twice = {};
    for (place = place_in(*this, seat, 0); place != fills.end() && place->seat == seat; ++place) {
        const Money ahead =
            std::clamp(place->reported - place->booked, Money{} - cash_max, cash_max);
        Money& sum = ahead > Money{} ? stake.in_transit : stake.counted_twice;
        sum = std::min(sum + Money{std::abs(ahead.micros)}, cash_max);
        if (ahead == Money{}) continue;
        stake.in_transit = std::min(stake.in_transit + place->risen_in_transit, cash_max);
    }
    set_stake(seat, stake);
}

ClosingStake& AccountBook::closing_stake(const ClosingKey& key, Incarnation incarnation) {
    auto place = std::ranges::lower_bound(closings, key, {}, &ClosingStake::key);
    for (; place != closings.end() && place->key == key; ++place) {
        if (place->incarnation == incarnation) return *place;
    }
    return *closings.insert(place, {.key = key, .incarnation = incarnation});
}

ClosingStake AccountBook::stake_of(const ClosingKey& key, Incarnation incarnation) const {
    const std::span stakes(std::ranges::lower_bound(closings, key, {}, &ClosingStake::key),
                           std::ranges::upper_bound(closings, key, {}, &ClosingStake::key));
    const auto found = std::ranges::find(stakes, incarnation, &ClosingStake::incarnation);
    return found != stakes.end() ? *found : ClosingStake{};
}

std::span<const ClosingStake> AccountBook::closings_beside(ClosingKey key) const {
    key.right = Right::close;
    const auto first = std::ranges::lower_bound(closings, key, {}, &ClosingStake::key);
    key.right = Right::sell_short;
    return {first, std::ranges::upper_bound(closings, key, {}, &ClosingStake::key)};
}

void AccountBook::list_short(const ClosingKey& key, Quantity lots) {
    lots = std::max(lots, -stake_of(key, {}).held());
    if (lots != 0) closing_stake(key, {}).granted += lots;
}

Quantity AccountBook::resting_in(Seat seat, InstrumentId instrument, Side side) const {
    Quantity sum = 0;
    for (const Lot& lot : lots_in(resting, seat, instrument, side)) sum += lot.quantity;
    return sum;
}

std::vector<Position> AccountBook::positions() const {
    std::vector<Position> held;
    for (const Holding& each : holdings) {
        if (each.quantity != 0) held.push_back({each.instrument, 0, each.quantity});
    }
    return held;
}

Quantity AccountBook::position_in(InstrumentId instrument) const {
    const auto place = std::ranges::lower_bound(holdings, instrument, {}, &Holding::instrument);
    return place != holdings.end() && place->instrument == instrument ? place->quantity : 0;
}

Holding& AccountBook::holding(InstrumentId instrument) {
    const auto place = std::ranges::lower_bound(holdings, instrument, {}, &Holding::instrument);
    if (place != holdings.end() && place->instrument == instrument) return *place;
    return *holdings.insert(place, {.instrument = instrument});
}

void AccountBook::add_resting(const Lot& added) {
    const auto place = std::ranges::lower_bound(resting, key_of(added), {}, key_of);
    if (place == resting.end() || key_of(*place) != key_of(added)) {
        resting.insert(place, added);
        return;
    }
    place->quantity += added.quantity;
    place->has_legs |= added.has_legs;
    place->charged = place->charged.bits == 0 || added.charged.bits == 0
                         ? ShortFloat{}
                         : ShortFloat::from_zero(
                               float_above(double{place->charged.value()} + added.charged.value()));
    place->ordinary += std::min(added.ordinary, INT32_MAX - place->ordinary);
    place->bids =
        added.is_protective != 0 ? std::max(place->bids, added.bids) : place->bids + added.bids;
    place->bid_min = std::min(place->bid_min, added.bid_min);
    place->bid_max = std::max(place->bid_max, added.bid_max);
}

// An event doesn't say whether its order was a stop. If its price doesn't either, the stops are no
// longer kept apart, and count at their own prices like any order.
void AccountBook::end_resting(const Lot& ended, bool was_reduce_only, bool is_fill) {
    const auto may_hold = [&](const Lot& lot) {
        return ended.bid_max <= lot.bid_max && (is_fill || ended.bid_max >= lot.bid_min);
    };
    std::span<Lot> lots = lots_in(resting, ended.seat, ended.instrument, ended.side);
    if (lots.empty()) return;
    if (lots.size() > 1 && was_reduce_only && may_hold(lots.front()) == may_hold(lots.back())) {
        Lot stops = lots.back();
        stops.is_protective = 0;
        stops.bids = stops.bid_max * static_cast<double>(stops.quantity);
        resting.erase(resting.begin() + (&lots.back() - resting.data()));
        add_resting(stops);
        lots = lots_in(resting, ended.seat, ended.instrument, ended.side);
    }
    const bool was_stop = was_reduce_only && may_hold(lots.back());
    const Quantity lacking =
        take_from(was_stop ? lots.back() : lots.front(), ended, ended.quantity);
    if (lacking > 0) take_from(was_stop ? lots.front() : lots.back(), ended, lacking);
    const Quantity left = resting_in(ended.seat, ended.instrument, ended.side);
    for (ClosingStake& each : closings) {
        if (ended.seat != adopted_seat || each.incarnation != Incarnation{}) continue;
        if (is_for(each.key, ended)) each.granted = std::clamp<Quantity>(left, 0, each.granted);
    }
    const auto is_empty = [](const Lot& lot) { return lot.quantity <= 0; };
    if (std::ranges::any_of(lots, is_empty)) std::erase_if(resting, is_empty);
}

void AccountBook::start_run() {
    ++run_started;
    snapshot_cash = cash;
    transfers_since_snapshot = {};
    proceeds_since_snapshot = 0;
    for (Holding& each : holdings) each.in_snapshot = each.quantity;
}

void AccountBook::complete_run(const records::RunCompleted& run, const Reference& reference) {
    run_completed = run.run;
    run_wall_ns = run.snapshot_wall_ns;
    run_cpu = run.cpu;
    run_cash = snapshot_cash;
    limit = run.limit;
    outcome = run.outcome;
    transfers_since_run = transfers_since_snapshot;
    proceeds_since_run = proceeds_since_snapshot;
    std::erase_if(holdings,
                  [](const Holding& each) { return each.quantity == 0 && each.in_snapshot == 0; });
    for (Holding& each : holdings) {
        const Contract& contract = reference.contract(each.instrument);
        each.in_run = each.in_snapshot;
        each.run_price = price_in(run, contract.underlying);
        const Price tick = contract.is_option() ? price_in(run, each.instrument) : Price{};
        each.run_volatility = static_cast<std::uint32_t>(tick.micros);
    }
}

void AccountBook::adopt(Seat seat, Incarnation incarnation) {
    if (stakes.has(seat)) set_stake(seat, {});
    stakes.take(seat);
    std::erase_if(fills, [&](const FillTotals& each) { return each.seat == seat; });
    const auto own = std::stable_partition(
        closings.begin(), closings.end(),
        [&](const ClosingStake& each) { return each.incarnation != incarnation; });
    const std::vector<ClosingStake> rights(own, closings.end());
    closings.erase(own, closings.end());
    const auto listed =
        std::equal_range(resting.begin(), resting.end(), Lot{.seat = seat},
                         [](const Lot& a, const Lot& b) { return a.seat < b.seat; });
    std::vector<Lot> lots(listed.first, listed.second);
    resting.erase(listed.first, listed.second);
    for (Lot& lot : lots) {
        lot.seat = adopted_seat;
        const Quantity closing =
            std::max<Quantity>(0, lot.quantity - std::exchange(lot.ordinary, 0));
        add_resting(lot);
        for (const ClosingStake& each : rights) {
            if (each.held() <= 0 || !is_for(each.key, lot)) continue;
            const Quantity most = each.key.right == Right::close ? closing : lot.quantity;
            if (most > 0) closing_stake(each.key, {}).granted += std::min(each.held(), most);
        }
    }
}

}  // namespace headroom::ledger
