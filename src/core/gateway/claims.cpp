#include "gateway/claims.h"

namespace headroom::gateway {
namespace {

// An order that has risen gets this part more, so that a slide doesn't visit it at every quote. It
// comes down again once it holds twice this part too much.
constexpr std::int64_t spare_one_in = 64;

}  // namespace

Claims::List& Claims::list_of(InstrumentId instrument, Side side) {
    if (index_of(instrument, side) >= lists_.size()) {
        lists_.resize(2 * prices_.underlyings().instruments());
    }
    return lists_[index_of(instrument, side)];
}

const model::Reliefs& Claims::reliefs_of(InstrumentId instrument, Side side) {
    auto& reliefs = list_of(instrument, side).reliefs;
    if (!reliefs) reliefs = std::make_unique<model::Reliefs>(prices_.reliefs(instrument, side));
    return *reliefs;
}

void Claims::losses_of(InstrumentId instrument, Side side, Money unit_charge, double lots,
                       model::CellLosses& losses) {
    reliefs_of(instrument, side).losses(unit_charge, lots, losses);
}

void Claims::tally(InstrumentId instrument, Side side, const Entry& entry, int times) {
    model::CellLosses losses;
    losses_of(instrument, side, entry.held, static_cast<double>(times) * entry.lots, losses);
    purses_.touch(entry.account).tally->add(losses, prices_.cells(instrument));
}

void Claims::hold(InstrumentId instrument, Side side, const Entry& entry, int times) {
    Purse& purse = purses_.touch(entry.account);
    purse.charges += WideMicros{entry.held.micros} * entry.lots * times;
    if (purse.counts()) tally(instrument, side, entry, times);
}

void Claims::fill_in(Entry& entry, const OpenOrder& order, const Claim& claim) const {
    const Money needed = prices_.quotes().unit_charge(order.instrument, order.side, claim.price);
    entry.price = claim.price;
    entry.held = std::max(needed, claim.unit_charge);
    entry.lots = static_cast<std::int32_t>(claim.lots);
    entry.risen = float_below(static_cast<double>((entry.held - claim.unit_charge).micros));
}

void Claims::open(Place place, const Claim& claim) {
    OpenOrder& order = orders_[place];
    std::vector<Entry>& entries = list_of(order.instrument, order.side).entries;
    order.entry = static_cast<std::uint32_t>(entries.size());
    Entry& entry = entries.emplace_back();
    entry.account = order.account;
    entry.place = place;
    fill_in(entry, order, claim);
    hold(order.instrument, order.side, entry, 1);

    order.older = std::exchange(purses_.touch(order.account).newest, place);
    order.newer = SerialMap::none;
    if (order.older != SerialMap::none) orders_[order.older].newer = place;
}

void Claims::change(Place place, const Claim& claim) {
    const OpenOrder& order = orders_[place];
    Entry& entry = list_of(order.instrument, order.side).entries[order.entry];
    hold(order.instrument, order.side, entry, -1);
    fill_in(entry, order, claim);
    hold(order.instrument, order.side, entry, 1);
}

void Claims::close(Place place) {
    const OpenOrder& order = orders_[place];
    std::vector<Entry>& entries = list_of(order.instrument, order.side).entries;
    hold(order.instrument, order.side, entries[order.entry], -1);
    orders_[entries.back().place].entry = order.entry;
    entries[order.entry] = entries.back();
    entries.pop_back();

    if (order.older != SerialMap::none) orders_[order.older].newer = order.newer;
    Place& pointer = order.newer == SerialMap::none ? purses_.touch(order.account).newest
                                                    : orders_[order.newer].older;
    pointer = order.older;
}

void Claims::count(AccountId account) {
    for (Place place = purses_[account].newest; place != SerialMap::none;) {
        const OpenOrder& order = orders_[place];
        tally(order.instrument, order.side, entry_of(order), 1);
        place = order.older;
    }
}

// An order leaves a tally with the reliefs that it came with, so all go out and come back.
void Claims::reshape(InstrumentId instrument, Side side) {
    List& list = list_of(instrument, side);
    const auto tally_all = [&](int times) {
        for (const Entry& entry : list.entries) {
            if (purses_[entry.account].counts()) tally(instrument, side, entry, times);
        }
    };
    tally_all(-1);
    list.reliefs.reset();
    tally_all(1);
}

void Claims::remark(InstrumentId instrument, Side side) {
    const model::SideQuote quote = prices_.quotes().quote(instrument).of(side);
    const double multiplier = prices_.quotes().multiplier(instrument);
    for (Entry& entry : list_of(instrument, side).entries) {
        const Money needed = model::unit_charge(quote, multiplier, side, entry.price);
        const Money spare{needed.micros / spare_one_in};
        const bool too_much = entry.risen > 0 && entry.held > needed + 2 * spare;
        if (needed <= entry.held && !too_much) continue;
        const Money least = entry.held - Money{static_cast<std::int64_t>(entry.risen)};
        hold(instrument, side, entry, -1);
        entry.held = std::max(least, std::min(needed + spare, money_max));
        entry.risen = float_below(static_cast<double>((entry.held - least).micros));
        hold(instrument, side, entry, 1);
    }
}

void Claims::on_quotes(std::span<const InstrumentId> requoted) {
    for (const InstrumentId instrument : requoted) prefetch_list(instrument, Side::buy);
    for (const InstrumentId instrument : requoted) {
        if (index_of(instrument, Side::sell) >= lists_.size()) continue;
        for (const Side side : {Side::buy, Side::sell}) {
            const List& list = lists_[index_of(instrument, side)];
            if (list.reliefs && !list.reliefs->go_with(prices_.quotes().quoted_at(instrument))) {
                reshape(instrument, side);
            }
            if (!list.entries.empty()) remark(instrument, side);
        }
    }
}

void Claims::prefetch_list(InstrumentId instrument, Side side) const {
    prefetch_to_read(lists_.data() + std::min(index_of(instrument, side), lists_.size()));
}

void Claims::prefetch_opening(AccountId account, InstrumentId instrument, Side side) const {
    if (index_of(instrument, side) >= lists_.size()) return;
    const List& list = lists_[index_of(instrument, side)];
    prefetch_to_read(list.entries.data() + list.entries.size());
    prefetch_to_read(&prices_.quotes().quote(instrument));
    const Purse& purse = purses_[account];
    if (purse.newest != SerialMap::none) prefetch_to_read(&orders_[purse.newest].newer);
    prefetch_tally(purse, list);
}

void Claims::prefetch_tally(const Purse& purse, const List& list) {
    if (!purse.counting) return;
    prefetch_to_read(list.reliefs.get());
    prefetch_to_read(purse.tally.get());
}

void Claims::prefetch_entry(const OpenOrder& order) const {
    const std::vector<Entry>& entries = lists_[index_of(order.instrument, order.side)].entries;
    prefetch_to_read(entries.data() + order.entry);
    prefetch_to_read(&entries.back());
    if (order.older != SerialMap::none) prefetch_to_read(&orders_[order.older].newer);
    if (order.newer != SerialMap::none) prefetch_to_read(&orders_[order.newer].older);
    prefetch_tally(purses_[order.account], lists_[index_of(order.instrument, order.side)]);
}

}  // namespace headroom::gateway
