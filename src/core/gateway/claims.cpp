#include "gateway/claims.h"

namespace headroom::gateway {
namespace {

// An order that is marked again gets this part of its scan range on top, so that a slide doesn't
// ring its alarm at every tick. An account with room to spare can afford more.
constexpr double spare_if_counted = 0.04;
constexpr double spare_if_roomy = 0.12;
// With so many such orders open here, an account's next has that from the start.
constexpr int busy_orders = 30;

double spare_for(const Purse& purse) { return purse.counts() ? spare_if_counted : spare_if_roomy; }

}  // namespace

const model::Reliefs& Claims::reliefs_of(InstrumentId instrument, Side side) {
    model::Reliefs& reliefs = reliefs_[2 * raw(instrument) + raw(side)];
    const Price at = prices_.quoted(instrument).at;
    if (!reliefs.go_with(at)) reliefs = model::reliefs_for(prices_.contract(instrument), at, side);
    return reliefs;
}

void Claims::losses_of(InstrumentId instrument, Side side, Money unit_charge, double lots,
                       model::CellLosses& losses) {
    prices_.requote(instrument);
    const Contract& contract = prices_.contract(instrument);
    if (contract.is_option()) return reliefs_of(instrument, side).losses(unit_charge, lots, losses);
    model::reliefs_for(contract, prices_.quoted(instrument).at, side)
        .losses(unit_charge, lots, losses);
}

void Claims::losses_of(const OpenOrder& order, double times, model::CellLosses& losses) {
    if (order.is_option) {
        reliefs_of(order.instrument, order.side).losses(order.held, times * order.lots, losses);
    } else {
        model::linear_losses(order.side, order.held, order.scanned, times * order.lots, losses);
    }
}

Alarms::Range Claims::mark(OpenOrder& order, Money least, double spare) {
    const Contract& contract = prices_.contract(order.instrument);
    order.is_option = contract.is_option();
    if (order.is_option) {
        prices_.requote(order.instrument);
        const model::Quoted& quoted = prices_.quoted(order.instrument);
        order.held =
            std::max(least, model::unit_charge(quoted.quote.of(order.side), contract.multiplier,
                                               order.side, order.price));
        return quoted.band;
    }
    const model::LinearHold hold =
        model::linear_hold(contract, prices_.underlyings().snapshot()[order.slot], order.side,
                           order.price, least, spare);
    order.held = hold.unit_charge;
    order.scanned = hold.scanned;
    return {hold.low, hold.high};
}

void Claims::hold(const OpenOrder& order, int times) {
    Purse& purse = purses_.touch(order.account);
    purse.charges += WideMicros{order.held.micros} * order.lots * times;
    if (!purse.counts()) return;
    model::CellLosses losses;
    losses_of(order, times, losses);
    purse.tally->add(losses, prices_.underlyings().cells(order.slot));
}

// `lost` is what `before` lost, with its sign turned, if the account counts by scenario.
void Claims::replace(const OpenOrder& before, const model::CellLosses& lost,
                     const OpenOrder& order) {
    Purse& purse = purses_.touch(order.account);
    purse.charges +=
        WideMicros{order.held.micros} * order.lots - WideMicros{before.held.micros} * before.lots;
    if (!purse.counts()) return;
    model::CellLosses losses;
    losses_of(order, 1, losses);
    for (std::size_t cell = 0; cell < model::cells_max; ++cell) losses[cell] += lost[cell];
    purse.tally->add(losses, prices_.underlyings().cells(order.slot));
}

void Claims::open(Place place, const Claim& claim) {
    OpenOrder& order = orders_[place];
    order.price = claim.price;
    order.lots = static_cast<std::int32_t>(claim.lots);
    order.slot = prices_.underlyings().slot_of(order.instrument);
    if (order.slot >= alarms_.size()) alarms_.resize(prices_.underlyings().snapshot().size());
    const Purse& purse = purses_[order.account];
    const bool is_busy =
        purse.charges > WideMicros{claim.unit_charge.micros} * claim.lots * busy_orders;
    order.alarm = alarms_.add(order.slot, place,
                              mark(order, claim.unit_charge, is_busy ? spare_for(purse) : 0));
    hold(order, 1);

    order.older = std::exchange(purses_.touch(order.account).newest, place);
    order.newer = SerialMap::none;
    if (order.older != SerialMap::none) orders_[order.older].newer = place;
}

void Claims::change(Place place, const Claim& claim) {
    OpenOrder& order = orders_[place];
    const OpenOrder before = order;
    model::CellLosses lost;
    if (purses_[order.account].counts()) losses_of(before, -1, lost);
    order.price = claim.price;
    order.lots = static_cast<std::int32_t>(claim.lots);
    alarms_.set(order.slot, order.alarm, mark(order, claim.unit_charge, 0));
    replace(before, lost, order);
}

void Claims::close(Place place) {
    const OpenOrder& order = orders_[place];
    hold(order, -1);
    alarms_.remove(order.slot, order.alarm);

    if (order.older != SerialMap::none) orders_[order.older].newer = order.newer;
    Place& pointer = order.newer == SerialMap::none ? purses_.touch(order.account).newest
                                                    : orders_[order.newer].older;
    pointer = order.older;
}

// A pending amend's larger charge is not kept here, so such an order only rises.
Money Claims::least_of(const OpenOrder& order) {
    return order.amending ? order.held : order.unit_charge;
}

void Claims::count(AccountId account) {
    for (Place place = purses_[account].newest; place != SerialMap::none;) {
        OpenOrder& order = orders_[place];
        const OpenOrder before = order;
        if (order.held > order.unit_charge) {
            alarms_.set(order.slot, order.alarm, mark(order, least_of(order), spare_if_counted));
        }
        replace(before, {}, order);
        place = order.older;
    }
}

// Every loss is read before any option is quoted again, as its orders share their reliefs.
void Claims::on_prices(std::span<const InstrumentId> moved) {
    const model::Underlyings& underlyings = prices_.underlyings();
    for (const InstrumentId underlying : moved) {
        if (!underlyings.is_underlying(underlying)) continue;
        const std::uint32_t slot = underlyings.slot_of(underlying);
        if (slot >= alarms_.size() || alarms_.is_quiet(slot, underlyings.snapshot()[slot]))
            continue;
        ringing_.push_back(slot);
        alarms_.prefetch_list(slot);
    }
    for (const std::uint32_t slot : ringing_) alarms_.prefetch_alarm(slot, 0);
    for (const std::uint32_t slot : ringing_)
        alarms_.ring(slot, underlyings.snapshot()[slot], rung_);
    ringing_.clear();
    for (const Place place : rung_) prefetch_to_write(&orders_[place]);
    for (const Place place : rung_) purses_.prefetch(orders_[place].account);
    for (const Place place : rung_) {
        prefetch_to_read(&prices_.contract(orders_[place].instrument));
        if (purses_[orders_[place].account].counts()) {
            losses_of(orders_[place], -1, rung_losses_.emplace_back());
        }
    }
    auto lost = rung_losses_.begin();
    for (const Place place : rung_) {
        OpenOrder& order = orders_[place];
        const OpenOrder before = order;
        const bool counts = purses_[order.account].counts();
        alarms_.set(order.slot, order.alarm,
                    mark(order, least_of(order), spare_for(purses_[order.account])));
        replace(before, counts ? *lost++ : model::CellLosses{}, order);
    }
    rung_.clear();
    rung_losses_.clear();
}

void Claims::prefetch_to_open(InstrumentId instrument) const {
    if (index_of(instrument) >= prices_.underlyings().instruments()) return;
    prefetch_to_read(&prices_.contract(instrument));
    alarms_.prefetch_list(prices_.underlyings().slot_of(instrument));
}

void Claims::prefetch_to_open(AccountId account, InstrumentId instrument) const {
    const std::uint32_t slot = prices_.underlyings().slot_of(instrument);
    if (slot < alarms_.size()) alarms_.prefetch_free(slot);
    prefetch_to_read(&prices_.underlyings().snapshot()[slot]);
    if (prices_.contract(instrument).is_option()) prefetch_to_read(&prices_.quoted(instrument));
    const Purse& purse = purses_[account];
    if (purse.newest != SerialMap::none) prefetch_to_write(&orders_[purse.newest]);
    if (purse.counts()) prefetch_tally(purse, slot);
}

void Claims::prefetch_to_close(const OpenOrder& order, int stage) const {
    if (stage == 0) {
        purses_.prefetch(order.account);
        alarms_.prefetch_list(order.slot);
        if (order.older != SerialMap::none) prefetch_to_write(&orders_[order.older]);
        if (order.newer != SerialMap::none) prefetch_to_write(&orders_[order.newer]);
        return;
    }
    alarms_.prefetch_alarm(order.slot, order.alarm);
    if (purses_[order.account].counts()) prefetch_tally(purses_[order.account], order.slot);
}

void Claims::prefetch_tally(const Purse& purse, std::uint32_t slot) const {
    purse.tally->prefetch();
    prices_.underlyings().prefetch_cells(slot);
}

}  // namespace headroom::gateway
