#include "venue/clearing.h"

namespace headroom::venue {
namespace {

std::uint64_t key_of(AccountId account, InstrumentId instrument) {
    return std::uint64_t{raw(account)} << 32 | raw(instrument);
}

}  // namespace

Clearing::Clearing(Host& host, const Topology& topology, ExchangeObserver& observer)
    : host_(host), topology_(topology), observer_(observer) {
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard)
        drop_copies_.emplace_back(shard);
}

void Clearing::on_fill(Instant now, const DropEvent& fill) {
    // Nothing may come between the legs of a spread.
    if (fill.is_leg) return book(now, fill, EventKind::fill, false);
    const bool busted = happens(mischief_.bust_chance);
    const bool bust_first = busted && happens(0.5);
    book(now, fill, EventKind::fill, bust_first || happens(mischief_.late_chance));
    DropEvent extra = fill;
    extra.token = {};
    extra.short_sale = ShortSale::none;
    if (happens(mischief_.no_token_chance)) book(now, extra, EventKind::fill, false);
    if (!busted) return;
    extra.side = fill.side == Side::buy ? Side::sell : Side::buy;
    book(now, extra, EventKind::bust, !bust_first);
}

void Clearing::book(Instant now, DropEvent fill, EventKind kind, bool late) {
    DropCopy& copy = drop_copies_[shard_of(fill.account)];
    fill.id = copy.take_fill_id();
    if (reference_ != nullptr) fill.set_generation(reference_->generation_at(fill.account));
    net_fill(fill.account, fill.instrument) += signed_quantity(fill.side, fill.quantity);
    if (watcher_) watcher_(fill.account, fill.instrument);
    const std::uint64_t traced_id = fill_id_in_history(fill.id, shard_of(fill.account),
                                                       placement_.first_shard_of(fill.account));
    observer_.on_event(now, {fill.token, fill.price, traced_id, 0, fill.account, fill.instrument,
                             fill.quantity, kind, fill.side});
    if (late) {
        copy.hold(now + mischief_.delay, fill);
    } else {
        copy.push(fill);
        if (source_) copy.name_last(with_full_id(fill), *source_);
    }
    fill.awaits_next = false;
    if (happens(mischief_.repeat_chance)) copy.hold(now + mischief_.delay, fill);
}

void Clearing::place(std::span<const Placed> rows) {
    for (const Placed& row : rows) placement_.take(row);
}

void Clearing::on_switch(const SwitchAccounts& message) {
    place(message.rows);
    drop_copies_[message.receiver].push(message.mark());
    if (message.giver == message.receiver) return;
    // The giver passes nothing on after its mark.
    drop_copies_[message.giver].release_held(Instant::max());
    drop_copies_[message.giver].push(message.mark());
}

void Clearing::name_order(const DropEvent& order, VenueIds ids) {
    DropCopy& copy = drop_copies_[shard_of(order.account)];
    copy.push({.account = any_account, .kind = DropKind::named});
    copy.name_last(with_full_id(order), std::move(ids));
}

void Clearing::on_execution(TraderKey trader, Incarnation login) {
    if (!std::ranges::binary_search(counted_, trader)) return;
    drop_copies_[0].push({.token = {.incarnation = login},
                          .id = raw(trader),
                          .account = any_account,
                          .kind = DropKind::executed});
}

DropEvent Clearing::with_full_id(DropEvent event) const {
    if (reference_ != nullptr) event.account = reference_->full_id_at(event.account);
    return event;
}

Quantity& Clearing::net_fill(AccountId account, InstrumentId instrument) {
    return net_fills_[key_of(account, instrument)];
}

Quantity Clearing::net_fills_of(AccountId account, InstrumentId instrument) const {
    const Quantity* net = net_fills_.find(key_of(account, instrument));
    return net != nullptr ? *net : 0;
}

bool Clearing::happens(double chance) {
    return chance > 0 && static_cast<double>(host_.random() >> 11) * 0x1p-53 < chance;
}

void Clearing::flush(Instant now) {
    if (now < stalled_until_) return;
    for (DropCopy& copy : drop_copies_) {
        if (copy.take_loss() && editions_ != nullptr) edition_at_loss_ = editions_->edition();
        copy.flush(now, host_, edition_at_loss_);
    }
}

std::uint64_t Clearing::fills() const {
    std::uint64_t count = 0;
    for (const DropCopy& copy : drop_copies_) count += copy.fills();
    return count;
}

std::uint64_t Clearing::backlog() const {
    std::uint64_t count = 0;
    for (const DropCopy& copy : drop_copies_) count += copy.backlog();
    return count;
}

std::vector<NetFill> Clearing::net_fills() const {
    std::vector<NetFill> totals;
    for (const auto& [key, quantity] : net_fills_.sorted()) {
        if (quantity == 0) continue;
        totals.push_back({static_cast<AccountId>(key >> 32),
                          static_cast<InstrumentId>(key & UINT32_MAX), quantity});
    }
    return totals;
}

Clearing::Saved Clearing::save() const {
    Saved saved{.net_fills = net_fills()};
    for (const DropCopy& copy : drop_copies_) saved.drop_copies.push_back(copy.save());
    return saved;
}

void Clearing::restore(const Saved& saved) {
    for (std::uint32_t shard = 0; shard < saved.drop_copies.size(); ++shard) {
        drop_copies_[shard].restore(saved.drop_copies[shard]);
    }
    for (const NetFill& each : saved.net_fills) {
        net_fill(each.account, each.instrument) = each.quantity;
    }
}

}  // namespace headroom::venue
