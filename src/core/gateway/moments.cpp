#include "gateway/moments.h"

#include "base/pause.h"

namespace headroom::gateway {

using namespace tuning;

// A step of a volatility by more than this counts only against the option's own holders.
constexpr double calm_step_max = 0.02;

Moments::Moments(MoveTable& table, const model::Underlyings& underlyings, std::size_t shards,
                 const Settings& settings)
    : table_(table),
      underlyings_(underlyings),
      blind_max_(settings.blind_max),
      age_max_(settings.price_age_max),
      turn_max_(2 * settings.gateway_tick() + turn_spare),
      moments_(table.copies + 1),
      shards_(shards) {
    for (std::size_t copy = table.copies; copy > 1; --copy) {
        free_.push_back(static_cast<Copy>(copy));
    }
}

void Moments::add(model::Underlyings::Slot slot) {
    write_shared(table_.copy(0)[slot], underlyings_.snapshot()[slot]);
    for (const Copy copy : kept_) write_shared(table_.copy(copy)[slot], table_.copy(0)[slot]);
}

void Moments::on_volatility(InstrumentId option, const model::Specification& specification,
                            float from, float to) {
    swings_.specify(index_of(option), specification);
    swings_.note(index_of(option), from, to);
    if (const double change = model::volatility_change(from, to); change <= calm_step_max) {
        calm_in_batch_ = std::max(calm_in_batch_, change);
    } else {
        write_shared(table_.swung_at[index_of(option)], ++large_steps_);
    }
}

void Moments::on_moved(FeedPlace place, bool is_gap) {
    has_gapped_ = has_gapped_ || is_gap;
    moved_at_ = place;
    has_moved_ = true;
    swings_.end_batch();
    calm_changes_ += std::exchange(calm_in_batch_, 0);
    for (const Copy copy : kept_) moments_[copy].stretch.reset();
}

void Moments::on_complete(FeedPlace place, Instant complete_at) {
    const Milestone last = milestones_.empty() ? Milestone{} : milestones_.back();
    if (place.life != last.place.life ||
        (place != last.place && complete_at - last.left_at > age_max_)) {
        for (Shard& shard : shards_) shard.known_from = place;
    }
    if (!milestones_.empty() && !place.covers(milestones_.back().place)) milestones_.clear();
    if (!milestones_.empty() && milestones_.back().place == place) milestones_.pop_back();
    milestones_.push_back({place, complete_at});
}

Instant Moments::left_at(FeedPlace place) const {
    const auto beyond = std::ranges::partition_point(
        milestones_, [&](const Milestone& each) { return place.covers(each.place); });
    return beyond == milestones_.begin() ? Instant{} : std::prev(beyond)->left_at;
}

void Moments::on_new_leader(std::uint32_t shard) {
    Shard& each = shards_[shard];
    each.word = {};
    const FeedPlace oldest = moments_[each.before].place;
    if (oldest.covers(each.known_from)) each.known_from = oldest;
}

void Moments::on_word(std::uint32_t shard, const Vouched& word) {
    Vouched& last = shards_[shard].word;
    if (!last.guarded.covers(word.guarded)) last.guarded = word.guarded;
    if (!last.settled.covers(word.settled)) last.settled = word.settled;
}

std::span<const float> Moments::prices_of(Copy copy) const {
    return {table_.copy(copy), underlyings_.snapshot().size()};
}

bool Moments::is_held(std::size_t position) const {
    return std::ranges::any_of(shards_, [&](const Shard& shard) {
        return shard.before == kept_[position] || shard.settled == kept_[position] ||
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
    const double slid = underlyings_.mean_stretch_since(prices_of(kept_.back()));
    if (slid > sliding_stretch_per_s * seconds_in(std::min(now - copied_at_, 2 * calm_turn_max))) {
        sliding_until_ = now + sliding_memory;
    }
    const Copy copy = kept_.emplace_back(take_free_copy());
    moments_[copy] = {.place = moved_at_,
                      .volatility_changes = swings_.path(),
                      .calm_changes = calm_changes_,
                      .large_steps = large_steps_,
                      .stretch = 0};
    copied_at_ = now;
    table_.copies_begun.fetch_add(1);
    may_pause();
    float* shared = table_.copy(copy);
    for (const float price : underlyings_.snapshot()) write_shared(*shared++, price);
}

float Moments::stretch_since(Copy copy) {
    if (copy == 0) return 0;
    Moment& moment = moments_[copy];
    may_pause();
    if (!moment.stretch) moment.stretch = float_above(underlyings_.stretch_since(prices_of(copy)));
    return *moment.stretch;
}

double Moments::volatility_change_since(Copy copy) const {
    return swings_.change_since(moments_[copy].volatility_changes);
}

// Bids and offers share what a gateway holds, so a fall and a rise add up.
double Moments::order_stretch_since(Copy copy) {
    const auto stretch = [&](model::Way way) {
        may_pause();
        return copy == 0 ? 0 : underlyings_.stretch_since(prices_of(copy), way);
    };
    const auto [less, more] = std::minmax({stretch(model::fall), stretch(model::rise)});
    return less + model::order_stretch(more, volatility_change_since(copy), swings_.leverage());
}

// Places in different lives of the feed can't be compared, so the newest that is covered counts.
std::size_t Moments::newest_covered(FeedPlace place, Copy oldest) const {
    std::size_t position = kept_.size() - 1;
    while (kept_[position] != oldest && !place.covers(moments_[kept_[position]].place)) --position;
    return position;
}

void Moments::follow(Instant now, Shard& shard) {
    const std::size_t position = newest_covered(shard.word.guarded, shard.before);
    shard.before = kept_[position];
    shard.settled = kept_[newest_covered(shard.word.settled, shard.settled)];
    shard.look = {};
    shard.calm = {};
    if (!shard.word.guarded.covers(shard.known_from)) {
        shard.look.unsettled = Stretch(HUGE_VAL);
        shard.overdue_at = MoveTable::Shard::unvouched;
        return;
    }
    shard.overdue_at = Instant::max();
    if (!shard.word.settled.covers(moved_at_) && moments_[shard.settled].left_at != Instant{}) {
        shard.overdue_at =
            std::max(moments_[shard.settled].left_at, left_at(shard.word.settled)) + blind_max_;
        shard.look.unsettled =
            Stretch(now + overdue_notice < shard.overdue_at ? HUGE_VAL
                                                            : order_stretch_since(shard.settled));
    }
    if (shard.word.guarded.covers(moved_at_) || shard.word.guarded.covers(recent_.aged())) return;
    shard.look.before = shard.before;
    shard.look.after = position + 1 < kept_.size() ? kept_[position + 1] : 0;
    shard.look.prices =
        Stretch(std::max(stretch_since(shard.before), stretch_since(shard.look.after)));
    shard.look.volatilities =
        Stretch(model::volatility_stretch(volatility_change_since(shard.before)));
    const Moment& before = moments_[shard.before];
    shard.calm = {before.large_steps,
                  float_above(model::volatility_stretch(calm_changes_ - before.calm_changes))};
}

void Moments::on_tick(Instant now, Instant complete_at, bool awaits_opening) {
    may_pause();
    Moment& newest = moments_[kept_.back()];
    if (std::exchange(has_moved_, false)) {
        if (awaits_opening) opening_until_ = now + opening_memory;
        if (newest.left_at == Instant{}) {
            newest.left_at = complete_at_ == Instant{} ? now : complete_at_;
        }
        recent_.add(now, moved_at_);
    }
    complete_at_ = complete_at;
    recent_.age(std::exchange(has_gapped_, false) ? now : now - word_wait);
    if (newest.left_at != Instant{} && now - copied_at_ >= copy_interval) make_copy(now);
    for (Shard& shard : shards_) follow(now, shard);
}

// The check reads these the other way round.
void Moments::publish(Instant now) {
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
        table_.shards[shard].calm.store(shards_[shard].calm, std::memory_order_release);
        table_.shards[shard].look.store(shards_[shard].look, std::memory_order_release);
        table_.shards[shard].overdue_at.store(shards_[shard].overdue_at, std::memory_order_release);
    }
    const bool may_gap = now < opening_until_;
    const bool is_calm = !may_gap && now >= sliding_until_;
    table_.may_gap.store(may_gap, std::memory_order_release);
    table_.watched_until.store(now + (is_calm ? std::max(turn_max_, calm_turn_max) : turn_max_),
                               std::memory_order_release);
}

}  // namespace headroom::gateway
