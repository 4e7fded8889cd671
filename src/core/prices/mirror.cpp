#include "prices/mirror.h"

#include "prices/pair_protocol.h"

namespace headroom::prices {
namespace {

// A move that only this feed has seen is hidden from the ledgers. One that only the other has is
// in doubt there anyway, and this feed's source may just be slow.
constexpr Duration own_move_wait = 10ms;
constexpr Duration other_move_wait = 250ms;
constexpr Duration news_interval = 5ms;
constexpr Duration news_interval_per_name = 10us;
constexpr std::size_t disputed_max = 1 << 16;

}  // namespace

Mirror::Mirror(Host& host, const Settings& settings, const Tape& own, const Survey& survey)
    : relays(host, settings, {.relays = settings.topology.price_relays},
             [this](FeedPlace until, const ChangesView& changes) { on_relayed(until, changes); }),
      host_(host),
      settings_(settings),
      own_(own),
      survey_(survey) {}

void Mirror::on_own(Instant now, std::span<const Tick> ticks) {
    if (!relays.proof()) {
        has_uncompared_ = true;
        return;
    }
    for (const Tick& tick : ticks) tape.prefetch(index_of(tick.underlying));
    for (const Tick& tick : ticks) {
        if (!compare(index_of(tick.underlying), now + own_move_wait)) continue;
        race_.see(now, Race::own, tick);
    }
}

// Each was published after the last proof. Taking it for that early leaves the way here out.
void Mirror::on_relayed(FeedPlace until, const ChangesView& changes) {
    const bool is_snapshot = !until.follows(tape.place());
    if (is_snapshot) {
        tape = Tape();
        differences_.clear();
        race_ = {};
    }
    tape.copy(until, changes);
    changes.for_each([&](const Tick& tick) {
        if (const Tick* own = own_.find(index_of(tick.underlying));
            own != nullptr && Remark{own->remark}.is_inherited() && own->price != tick.price)
            inherited_.push_back({tick.underlying, Remark::inherited_bit, tick.price});
        if (compare(index_of(tick.underlying), ticked_at_ + other_move_wait) && !is_snapshot)
            race_.see(proven(), Race::other, tick);
    });
}

bool Mirror::compare(std::uint32_t index, Instant due) {
    const Tick* own = own_.find(index);
    const Tick* other = tape.find(index);
    const bool have_both = own != nullptr && other != nullptr &&
                           own->underlying == other->underlying &&
                           !Remark{own->remark}.is_inherited();
    if (!have_both || !survey_.are_apart(own->underlying, own->price, other->price)) {
        if (const auto over = differences_.find(index); over != differences_.end()) {
            if (over->second.told) news_due_ = {};
            differences_.erase(over);
        }
        return have_both;
    }
    const Difference& difference = differences_.try_emplace(index, Difference{due}).first->second;
    if (difference.told != own->price) news_due_ = std::min(news_due_, difference.due);
    return true;
}

void Mirror::tell_ledgers(Instant now, bool can_judge) {
    told_at_ = now;
    news_due_ = Instant::max();
    SecondOpinion opinion{own_.digest().swings.stamp};
    for (auto& [index, difference] : differences_) {
        if (!can_judge || opinion.disputed.size() == disputed_max) break;
        if (proven() < difference.due) {
            news_due_ = std::min(news_due_, difference.due);
        } else {
            difference.told = opinion.disputed.emplace_back(*own_.find(index)).price;
        }
    }
    disputed_ = static_cast<std::uint32_t>(opinion.disputed.size());
    const Buffer message = wire::encode(opinion);
    for (std::uint32_t index = 0; index < settings_.topology.ledgers; ++index)
        host_.send_frame({Role::ledger, index}, {SecondOpinion::type, message});
}

Instant Mirror::on_tick(Instant now, bool has_source) {
    ticked_at_ = now;
    race_.on_tick(now);
    if (relays.proof() && std::exchange(has_uncompared_, false)) {
        own_.for_each_tick(
            [&](const Tick& tick) { compare(index_of(tick.underlying), now + own_move_wait); });
    }
    Duration interval = SecondOpinion::interval;
    if (proven() >= news_due_) {
        interval = std::min(interval,
                            news_interval + static_cast<int>(disputed_) * news_interval_per_name);
    }
    if (now - told_at_ >= interval) tell_ledgers(now, has_source && is_fresh(now));
    return std::min(relays.on_tick(now), told_at_ + interval);
}

}  // namespace headroom::prices
