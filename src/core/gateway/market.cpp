#include "gateway/market.h"

#include "base/invariant.h"

namespace headroom::gateway {

Market::Market(Host& host, const Settings& settings, Reference reference, Board& board)
    : board_(board),
      founding_instruments_(reference.instruments().size()),
      founding_accounts_(reference.accounts().size()),
      client_(host, settings, reference.opening_prices(settings.additions_max)),
      guard_(board),
      reference_(std::make_shared<const Reference>(std::move(reference))) {
    guard_.extend(*reference_, prices());
    board_.account_count.store(static_cast<std::uint32_t>(founding_accounts_));
}

void Market::on_tick(Instant now) {
    client_.on_tick(now);
    client_.take_changed(changed_);
    if (!changed_.empty()) guard_.on_prices(prices(), changed_);
    publish(board_.prices_until, client_.fresh_until());
}

void Market::apply(std::uint32_t shard, const Rules& rules) {
    add_new(rules);
    ShardLine& line = board_.shards[shard];
    line.quantity_max = rules.controls.quantity_max;
    line.value_max = to_double(rules.controls.value_max);
    line.price_collar = rules.controls.price_collar;
    line.duplicates_max = rules.controls.duplicates_max;
    line.orders_per_s_max = rules.controls.orders_per_s_max;
    line.killed = rules.gateway_killed != 0;

    // An instrument stays restricted on a shard that has not heard of it, and couldn't book it.
    std::vector<bool> restricted(founding_instruments_ + rules.added_instruments.size());
    for (const InstrumentId id : rules.restricted) restricted.at(raw(id)) = true;
    for (std::size_t id = 0; id < restricted.size(); ++id) {
        auto& cell = board_.instruments[id].restricted;
        publish(cell, (cell.load() & ~(1U << shard)) | std::uint32_t{restricted[id]} << shard);
    }
}

void Market::add_new(const Rules& rules) {
    const std::size_t instruments = reference_->instruments().size() - founding_instruments_;
    const std::size_t accounts = reference_->accounts().size() - founding_accounts_;
    if (rules.added_instruments.size() <= instruments && rules.added_accounts.size() <= accounts) {
        return;
    }
    auto next = std::make_shared<Reference>(*reference_);
    for (std::size_t added = instruments; added < rules.added_instruments.size(); ++added) {
        const auto id = next->add(rules.added_instruments[added]);
        INVARIANT(id.has_value());
        client_.set_opening(*id, next->contract(*id).opening_price);
    }
    for (std::size_t added = accounts; added < rules.added_accounts.size(); ++added) {
        INVARIANT(next->add(rules.added_accounts[added]).has_value());
    }
    guard_.extend(*next, prices());
    board_.account_count.store(static_cast<std::uint32_t>(next->accounts().size()));
    const std::lock_guard lock(reference_mutex_);
    reference_ = std::move(next);
}

std::shared_ptr<const Reference> Market::reference() const {
    const std::lock_guard lock(reference_mutex_);
    return reference_;
}

}  // namespace headroom::gateway
