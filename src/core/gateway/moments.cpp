#include "gateway/moments.h"

namespace headroom::gateway {
namespace {

// Prices are copied at most this often. A loss may be counted from this much too early.
constexpr Duration copy_interval = 3ms;

// An agent is held up once it has missed a whole turn, and this much more. That holds for a while
// after the whole market has stretched so fast. In a calm one it has half of the grace, since hosts
// often keep a thread waiting for a few milliseconds.
constexpr Duration turn_spare = 500us;
constexpr double sliding_stretch_per_s = 0.25;
constexpr Duration sliding_memory = 1s;
// Names open one by one.
constexpr Duration opening_memory = 100ms;

}  // namespace

Moments::Moments(MoveTable& table, const model::Underlyings& underlyings, std::size_t shards,
                 const Settings& settings)
    : table_(table),
      underlyings_(underlyings),
      grace_(settings.price_grace + settings.gateway_tick()),
      turn_max_(2 * settings.gateway_tick() + turn_spare),
      moments_(table.copies + 1),
      shards_(shards) {
    for (std::size_t copy = table.copies; copy > 1; --copy)
        free_.push_back(static_cast<Copy>(copy));
}

void Moments::add(model::Underlyings::Slot slot) {
    const model::Underlyings::Snapshot& prices = underlyings_.snapshot();
    on_price(slot);
    for (const Copy copy : kept_) {
        moments_[copy].prices.resize(prices.size());
        moments_[copy].prices[slot] = prices[slot];
        table_.copy(copy)[slot].store(prices[slot]);
    }
}

void Moments::on_moved(FeedPlace place) {
    moved_at_ = place;
    has_moved_ = true;
    for (const Copy copy : kept_) moments_[copy].stretch.reset();
}

bool Moments::is_held(std::size_t position) const {
    return std::ranges::any_of(shards_, [&](const Shard& shard) {
        return shard.before == kept_[position] ||
               (position > 0 && shard.before == kept_[position - 1]);
    });
}

// With none free, the one goes whose loss leaves the shortest gap.
Moments::Copy Moments::take_free_copy() {
    while (!is_held(0)) {
        free_.push_back(kept_.front());
        kept_.erase(kept_.begin());
    }
    if (free_.empty()) {
        std::size_t least = 0;
        const auto gap_at = [&](std::size_t position) {
            return moments_[kept_[position + 1]].left_at - moments_[kept_[position - 1]].left_at;
        };
        for (std::size_t position = 1; position + 1 < kept_.size(); ++position) {
            if (!is_held(position) && (least == 0 || gap_at(position) < gap_at(least)))
                least = position;
        }
        free_.push_back(kept_[least]);
        kept_.erase(kept_.begin() + static_cast<std::ptrdiff_t>(least));
    }
    const Copy copy = free_.back();
    free_.pop_back();
    return copy;
}

void Moments::make_copy(Instant now) {
    const double slid = underlyings_.mean_stretch_since(moments_[kept_.back()].prices);
    if (slid > sliding_stretch_per_s * seconds_in(std::min(now - copied_at_, grace_))) {
        sliding_until_ = now + sliding_memory;
    }
    const Copy copy = kept_.emplace_back(take_free_copy());
    Moment& moment = moments_[copy];
    moment.prices = underlyings_.snapshot();
    moment.place = moved_at_;
    moment.left_at = {};
    moment.stretch = 0;
    copied_at_ = now;
    table_.copies_begun.fetch_add(1);
    std::atomic<float>* shared = table_.copy(copy);
    for (const float price : moment.prices) (shared++)->store(price, std::memory_order_release);
}

float Moments::stretch_since(Copy copy) {
    if (copy == 0) return 0;
    Moment& moment = moments_[copy];
    if (!moment.stretch) moment.stretch = float_above(underlyings_.stretch_since(moment.prices));
    return *moment.stretch;
}

// Places in different lives of the feed can't be compared, so the newest that is covered counts.
MoveTable::Look Moments::look_of(Instant now, Shard& shard) {
    auto before = kept_.rbegin();
    while (*before != shard.before && !shard.guarded.covers(moments_[*before].place)) ++before;
    shard.before = *before;
    if (shard.guarded.covers(moved_at_)) return {};
    const Copy after = before == kept_.rbegin() ? 0 : *std::prev(before);
    return {.stretch = std::max(stretch_since(*before), stretch_since(after)),
            .before = *before,
            .after = after,
            .is_overdue = now - moments_[*before].left_at >= grace_};
}

void Moments::on_tick(Instant now, bool awaits_opening) {
    if (awaits_opening && has_moved_) opening_until_ = now + opening_memory;
    Moment& newest = moments_[kept_.back()];
    if (std::exchange(has_moved_, false) && newest.left_at == Instant{}) newest.left_at = now;
    if (newest.left_at != Instant{} && now - copied_at_ >= copy_interval) make_copy(now);
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
        table_.looks[shard].store(look_of(now, shards_[shard]), std::memory_order_release);
    }
    const bool may_gap = now < opening_until_;
    const bool is_calm = !may_gap && now >= sliding_until_;
    const Duration watched = is_calm ? std::max(turn_max_, grace_ / 2) : turn_max_;
    table_.may_gap.store(may_gap, std::memory_order_release);
    table_.heard_until.store(now + grace_, std::memory_order_release);
    table_.watched_until.store(now + watched, std::memory_order_release);
}

}  // namespace headroom::gateway
