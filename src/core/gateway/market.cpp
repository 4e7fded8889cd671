#include "gateway/market.h"

#include "base/invariant.h"
#include "base/meter.h"

namespace headroom::gateway {
namespace {

void set(ControlLine& line, const Controls& controls) {
    publish(line.quantity_max, controls.quantity_max);
    publish(line.value_max, to_double(controls.value_max));
    publish(line.price_collar, controls.price_collar);
    publish(line.duplicates_max, controls.duplicates_max);
    publish(line.orders_per_s_max, controls.orders_per_s_max);
}

void set_bit(std::atomic<std::uint32_t>& cell, std::uint32_t bit, bool on) {
    publish(cell, (cell.load() & ~(1U << bit)) | std::uint32_t{on} << bit);
}

}  // namespace

Market::Market(Host& host, const Settings& settings, Reference reference, Board& board)
    : board_(board),
      blind_max_(settings.blind_max),
      restrictions_(settings.topology.shards),
      editions_(settings.topology.shards),
      client_(host, settings, reference.opening_prices(settings.additions_max)),
      guard_(board, settings, client_.digest()),
      reference_(std::make_shared<const Reference>(std::move(reference))) {
    board_.client_terms.publish(reference_);
    guard_.extend(*reference_, prices());
    board_.account_count.store(reference_->extent().accounts);
}

bool Market::on_message(Instant now, NodeId from, Frame frame) {
    if (!client_.on_message(now, from, frame)) return false;
    guard_.moments().on_complete(client_.place(), client_.complete_at());
    return true;
}

PriceGuard::Moved Market::on_tick(Instant now) {
    const meter::Job job("prices");
    if (lore_ && now < client_.fresh_until()) take_lore();
    client_.on_tick(now);
    client_.take_changed(changed_);
    for (const InstrumentId id : client_.new_remarks()) {
        // A feed that has yet to quote the option knows nothing of its discount.
        if (const prices::Remark remark = client_.remark_on(id); !remark.is_inherited())
            guard_.on_discount(id, remark.discount(), client_.place());
    }
    const PriceGuard::Moved moved = guard_.on_prices(prices(), changed_, client_.place());
    guard_.on_guesses(client_.new_guesses());
    guard_.on_tick(now);
    publish(board_.prices_until,
            std::min(client_.fresh_until(), client_.complete_at() + blind_max_));
    return moved;
}

// A gateway that starts after a feed has restarted hears of these from no feed.
void Market::take_lore() {
    for (const auto& [id, move, price] : std::exchange(lore_->estimates, {})) {
        if (reference_->is_listed(id) && prices()[index_of(id)] == price)
            client_.inherit_guess(id, move);
    }
    for (const auto [id, discount] : std::exchange(lore_->discounts, {})) {
        if (reference_->is_listed(id) && client_.remark_on(id).is_inherited())
            guard_.on_discount(id, discount, client_.place());
    }
}

void Market::restate(const std::vector<RestatedAccount>& restated) {
    if (restated.empty()) return;
    auto next = std::make_shared<Reference>(*reference_);
    next->take(restated);
    board_.client_terms.publish(next);
    set_reference(std::move(next));
    for (const RestatedAccount& each : restated) {
        if (const std::uint8_t generation = reference_->generation_at(each.id))
            board_.accounts[raw(each.id)].generation.store(generation);
    }
}

bool Market::catch_up(Host& host, NodeId from, Frame frame, Claims& claims) {
    const std::uint32_t before = edition();
    follower_.on_message(host, from, frame, *reference_, [&](const Amendments& all) {
        add_new(all.additions, all.restated);
        restate(all.restated);
        revise(all.edition, claims);
    });
    return edition() != before;
}

void Market::apply(std::uint32_t shard, const Rules& rules) {
    if (!lore_) lore_ = rules.lore;
    add_new(rules.additions, rules.restated);
    restate(rules.restated);
    ShardLine& line = board_.shards[shard];
    set(line.controls, rules.controls);
    line.has_more_rules =
        rules.controls.duplicates_max != 0 || rules.controls.orders_per_s_max != 0;
    line.killed = rules.gateway_killed != 0;
    // If its cluster file lacks an exchange, it could neither reach nor cancel the orders there.
    const bool lacks_exchange = rules.venues.names.size() > board_.topology.exchanges;
    line.exchanges_killed = lacks_exchange ? UINT32_MAX : rules.venues.killed;
    if (!lacks_exchange) line.venues = rules.venues.named;
    board_.venue_names.learn(rules.venues);
    restrict(shard, {rules.additions.end(), rules.restricted, rules.closable});
}

void Market::follow(std::uint32_t shard, const PackedEdition& edition, Claims& claims) {
    editions_[shard] = edition.number;
    revise(edition, claims);
}

void Market::revise(const PackedEdition& edition, Claims& claims) {
    if (edition.number <= reference_->edition()) return;
    for (ShardLine& line : board_.shards) line.lease_until.store({});
    auto next = std::make_shared<Reference>(*reference_);
    INVARIANT(next->take_packed(edition));
    board_.client_terms.publish(next);
    const std::vector<InstrumentId> revised = next->changed_since(reference_->edition());
    for (const InstrumentId id : next->underlyings()) {
        if (next->edition_of(id) > reference_->edition())
            client_.set_opening(id, opening_tick(next->contract(id)));
    }
    claims.revise(revised, [&] { guard_.revise(*next, revised, prices()); });
    for (const InstrumentId id : revised) {
        if (next->contract(id).retired == reference_->contract(id).retired) continue;
        for (std::uint32_t each = 0; each < restrictions_.size(); ++each) {
            if (next->is_within(id, restrictions_[each].heard))
                show_restriction(each, id, next->contract(id));
        }
    }
    set_reference(std::move(next));
}

void Market::take_spans(std::uint32_t shard, std::span<const InstrumentSpan> spans) {
    for (const InstrumentSpan& each : spans) {
        if (reference_->is_listed(each.instrument)) guard_.on_span(shard, each);
    }
}

// Only a change of the lists costs a pass over the instruments, so that a kill switch costs none.
void Market::restrict(std::uint32_t shard, Restrictions next) {
    std::ranges::sort(next.restricted);
    std::ranges::sort(next.closable);
    const Restrictions& last = restrictions_[shard];
    const bool is_same = next.restricted == last.restricted && next.closable == last.closable;
    const Extent shown = is_same ? last.heard : Extent{};
    restrictions_[shard] = std::move(next);
    for (const InstrumentId id : reference_->ids_beyond(shown)) {
        if (!reference_->is_within(id, restrictions_[shard].heard)) continue;
        show_restriction(shard, id, reference_->contract(id));
    }
}

void Market::show_restriction(std::uint32_t shard, InstrumentId id, const Contract& contract) {
    const Restrictions& lists = restrictions_[shard];
    bool restricted = contract.retired != 0;
    bool closable = !restricted;
    for (const InstrumentId named : {id, contract.underlying}) {
        if (!std::ranges::binary_search(lists.restricted, named)) continue;
        restricted = true;
        closable = closable && std::ranges::binary_search(lists.closable, named);
    }
    set_bit(board_.closable[index_of(id)], shard, closable);
    set_bit(board_.instruments[index_of(id)].restricted, shard, restricted);
}

void Market::add_new(const Additions& additions, const std::vector<RestatedAccount>& restated) {
    const Extent known = reference_->extent();
    const Extent end = additions.end();
    if (end.instruments <= known.instruments && end.accounts <= known.accounts &&
        end.turns <= known.turns)
        return;
    auto next = std::make_shared<Reference>(*reference_);
    INVARIANT(next->add(additions).has_value());
    next->take(restated);  // No new name may be seen without its generation.
    for (const InstrumentId id : next->ids_beyond(known)) {
        client_.set_opening(id, opening_tick(next->contract(id)));
    }
    board_.client_terms.publish(next);
    guard_.extend(*next, prices());
    board_.account_count.store(static_cast<std::uint32_t>(next->accounts().size()));
    set_reference(std::move(next));
}

void Market::set_reference(std::shared_ptr<const Reference> next) {
    const std::lock_guard lock(reference_mutex_);
    latest_ = next.get();
    reference_ = std::move(next);
}

std::shared_ptr<const Reference> Market::reference() const {
    const std::lock_guard lock(reference_mutex_);
    return reference_;
}

}  // namespace headroom::gateway
