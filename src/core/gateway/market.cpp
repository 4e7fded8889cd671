#include "gateway/market.h"

#include "base/invariant.h"

namespace headroom::gateway {

Market::Market(Host& host, const Settings& settings, Reference reference, Board& board)
    : board_(board),
      restrictions_(settings.topology.shards),
      editions_(settings.topology.shards),
      client_(host, settings, reference.opening_prices(settings.additions_max)),
      guard_(board, settings.price_grace + settings.gateway_tick()),
      reference_(std::make_shared<const Reference>(std::move(reference))) {
    guard_.extend(*reference_, prices());
    board_.account_count.store(reference_->extent().accounts);
}

void Market::on_tick(Instant now) {
    client_.on_tick(now);
    client_.take_changed(changed_);
    guard_.on_prices(prices(), changed_, client_.place());
    guard_.on_tick(now);
    publish(board_.prices_until, client_.fresh_until());
}

void Market::apply(std::uint32_t shard, const Rules& rules) {
    add_new(rules.additions);
    ShardLine& line = board_.shards[shard];
    line.quantity_max = rules.controls.quantity_max;
    line.value_max = to_double(rules.controls.value_max);
    line.price_collar = rules.controls.price_collar;
    line.duplicates_max = rules.controls.duplicates_max;
    line.orders_per_s_max = rules.controls.orders_per_s_max;
    line.killed = rules.gateway_killed != 0;
    restrict(shard, {rules.additions.end().instruments, rules.restricted});
}

void Market::follow(std::uint32_t shard, const Edition& edition, Claims& claims) {
    editions_[shard] = edition.number;
    if (edition.number <= reference_->edition()) return;
    for (ShardLine& line : board_.shards) line.lease_until.store({});
    auto next = std::make_shared<Reference>(*reference_);
    next->take(edition);
    std::vector<InstrumentId> revised;
    for (const Revised& each : next->revised_since(reference_->edition()).contracts) {
        revised.push_back(each.instrument);
        if (!each.contract.is_option())
            client_.set_opening(each.instrument, each.contract.opening_price);
    }
    claims.revise(next->extent().accounts, revised, [&] { guard_.revise(*next, revised); });
    for (const InstrumentId id : revised) {
        std::uint32_t shards = next->contract(id).retired != 0 ? ~0U : 0;
        for (std::uint32_t each = 0; each < restrictions_.size(); ++each) {
            const auto& [known, restricted] = restrictions_[each];
            if (raw(id) >= known || std::ranges::binary_search(restricted, id))
                shards |= 1U << each;
        }
        publish(board_.instruments[raw(id)].restricted, shards);
    }
    const std::lock_guard lock(reference_mutex_);
    reference_ = std::move(next);
}

// It visits only what may have changed, so that a kill switch costs no pass over the instruments.
void Market::restrict(std::uint32_t shard, Restrictions next) {
    std::ranges::sort(next.restricted);
    const auto refresh = [&](InstrumentId id) {
        const std::uint32_t restricted =
            std::ranges::binary_search(next.restricted, id) || reference_->contract(id).retired != 0
                ? 1
                : 0;
        auto& cell = board_.instruments[raw(id)].restricted;
        publish(cell, (cell.load() & ~(1U << shard)) | restricted << shard);
    };
    Restrictions& last = restrictions_[shard];
    INVARIANT(next.restricted.empty() || raw(next.restricted.back()) < next.instruments);
    std::ranges::for_each(next.restricted, refresh);
    std::ranges::for_each(last.restricted, refresh);
    for (std::uint32_t id = last.instruments; id < next.instruments; ++id)
        refresh(InstrumentId{id});
    last = std::move(next);
}

void Market::add_new(const Additions& additions) {
    const Extent known = reference_->extent();
    const Extent end = additions.end();
    if (end.instruments <= known.instruments && end.accounts <= known.accounts) return;
    auto next = std::make_shared<Reference>(*reference_);
    INVARIANT(next->add(additions).has_value());
    for (std::uint32_t id = known.instruments; id < end.instruments; ++id) {
        client_.set_opening(InstrumentId{id}, next->contract(InstrumentId{id}).opening_price);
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
