#include "gateway/moments.h"

#include "base/meter.h"
#include "prices/order_stretch.h"
#include "prices/protocol.h"

namespace headroom::gateway {

using namespace tuning;

// A step of a volatility by more than this counts only against the option's own holders.
constexpr double calm_step_max = 0.02;
// The way from the feed is taken to grow by at most 10 ms in a second.
constexpr int age_growth_one_in = 100;
constexpr Duration age_meter_interval = 10ms;
// A feed with no ticks proves that it has none at least this often.
constexpr Duration proof_gap_max = prices::ping_interval + prices::relay_ping_interval;

Moments::Moments(MoveTable& table, const model::Underlyings& underlyings,
                 const prices::Digest& digest, const Settings& settings)
    : table_(table),
      digest_(digest),
      blind_max_(settings.blind_max),
      age_max_(settings.price_age_max),
      turn_max_(2 * settings.gateway_tick() + bounds::turn_spare),
      copies_(table, underlyings),
      shards_(settings.topology.shards * lane_count) {}

void Moments::on_volatility(InstrumentId option, const model::Specification& specification,
                            float from, float to) {
    leverage_ = std::max(leverage_, model::leverage_of(specification, std::max(from, to)));
    if (const double change = model::volatility_change(from, to); change <= calm_step_max) {
        calm_in_batch_ = std::max(calm_in_batch_, change);
    } else {
        write_shared(table_.swung_at[index_of(option)], ++present_.large_steps);
    }
}

void Moments::on_discount(InstrumentId option, double strides, FeedPlace place) {
    if (growths_.empty() || growths_.back().place != place) {
        if (growths_.full()) {
            growths_[1].steps_before = growths_[0].steps_before;
            growths_[1].strides += growths_[0].strides;
        }
        growths_.push_back({place, present_.large_steps});
    }
    growths_.back().strides = std::max(growths_.back().strides, strides);
    write_shared(table_.swung_at[index_of(option)], ++present_.large_steps);
}

void Moments::follow_discounts() {
    const auto is_seen_by_all = [&](FeedPlace place) {
        return place.line() != present_.place.line() ||
               std::ranges::all_of(
                   shards_, [&](const Shard& each) { return each.word.guarded.covers(place); });
    };
    while (!growths_.empty() && is_seen_by_all(growths_.front().place)) growths_.pop_front();
    for (Shard& shard : shards_) {
        shard.discounts = {};
        double strides = 0;
        for (auto each = growths_.rbegin();
             each != growths_.rend() && !shard.word.guarded.covers(each->place); ++each) {
            strides += each->strides;
            shard.discounts = {each->steps_before, Stretch(strides)};
        }
    }
}

void Moments::on_moved(FeedPlace place, bool is_gap) {
    has_gapped_ = has_gapped_ || is_gap;
    has_moved_ = true;
    is_copied_ = false;
    present_.place = place;
    present_.calm_changes += std::exchange(calm_in_batch_, 0);
}

void Moments::on_complete(FeedPlace place, Instant complete_at) {
    const Milestone last = milestones_.empty() ? Milestone{} : milestones_.back();
    if (!milestones_.empty() && place == last.place) {
        milestones_.back().left_at = complete_at;
        return;
    }
    if (!place.follows(last.place) || complete_at - last.left_at > age_max_) {
        for (Shard& shard : shards_) shard.known_from = place;
    }
    if (!place.follows(last.place)) {
        milestones_.clear();
        swings_.clear();
    }
    milestones_.push_back({place, complete_at});
    swings_.push_back(digest_.swings);
}

Instant Moments::left_at(FeedPlace place) const {
    const auto last = std::find_if(milestones_.rbegin(), milestones_.rend(),
                                   [&](const Milestone& each) { return place.covers(each.place); });
    return last == milestones_.rend() ? Instant{} : last->left_at;
}

// They have every tick that was published by then.
const prices::Swings& Moments::swings_until(Instant time) const {
    const auto first = std::ranges::partition_point(
        milestones_, [&](const Milestone& each) { return each.left_at < time; });
    return first == milestones_.end() ? digest_.swings : swings_[first - milestones_.begin()];
}

// What the last leader had settled is in the books.
void Moments::on_new_leader(std::uint32_t shard) {
    for (const Lane lane : {Lane::common, Lane::express})
        shards_[MoveTable::word_of(shard, lane)].word.guarded = {};
}

void Moments::on_word(std::uint32_t shard, const Vouched& vouched) {
    for (const Lane lane : {Lane::common, Lane::express}) {
        const Covered& word = vouched.of(lane);
        Covered& last = shards_[MoveTable::word_of(shard, lane)].word;
        if (!last.guarded.covers(word.guarded)) last.guarded = word.guarded;
        if (!last.settled.covers(word.settled)) last.settled = word.settled;
    }
}

Stretch Moments::order_stretch(prices::Swing swing) const {
    return Stretch(prices::order_stretch(swing, leverage_));
}

void Moments::follow_orders(Instant now, Shard& shard, std::uint32_t edition) const {
    const FeedPlace anchor = shard.word.settled;
    shard.swing = {};
    shard.overdue_at = shard.aged_until = Instant::max();
    if (!shard.word.guarded.covers(shard.known_from) || anchor.line() != shard.known_from.line()) {
        shard.overdue_at = MoveTable::Shard::unvouched;
        return;
    }
    if (anchor.covers(digest_.swings.until)) return;
    shard.settled_left_at = std::max(shard.settled_left_at, left_at(anchor));
    shard.overdue_at = shard.settled_left_at + blind_max_;
    shard.swing.aged = shard.swing.whole = order_stretch(digest_.swings.since(anchor, edition));
    if (now + turn_max_ < shard.overdue_at) return;
    shard.aged_until = now + turn_max_;
    const prices::Swings& aged = swings_until(shard.aged_until - blind_max_);
    shard.swing.aged = order_stretch(aged.since(anchor, edition));
}

void Moments::follow_holdings(Instant now, Shard& shard, std::uint32_t edition) const {
    const FeedPlace anchor = shard.word.guarded;
    shard.look = {};
    shard.look_until = Instant::max();
    shard.volatilities = {};
    if (shard.overdue_at == MoveTable::Shard::unvouched || anchor.covers(present_.place)) return;
    const Instant left = left_at(anchor);
    const Instant young_from = now + turn_max_ - std::min(blind_max_, bounds::copied_age_max);
    if (left <= young_from) {
        const prices::Swings& aged = swings_until(young_from);
        const prices::Swing old = aged.since(anchor, edition);
        shard.look = {copies_.around(aged.until), Stretch(old.strides_down),
                      Stretch(old.strides_up)};
    } else if (anchor.covers(recent_.aged())) {
        // After a long turn, ticks that have just been read may be far older than that.
        shard.look_until = left + blind_max_;
        return;
    } else {
        shard.look = {copies_.around(anchor)};
    }
    shard.look_until = std::max(now + turn_max_, left + blind_max_);
    const prices::Swing swing = digest_.swings.since(anchor, edition);
    // A stretch is a part of the price that it began at, which may have been a peak.
    shard.look.whole = Stretch(std::max(swing.fall, swing.rise) + swing.fall * swing.rise);
    const PriceCopies::Moment& before = copies_.moment(shard.look.from.before);
    const double change = std::min<double>(swing.volatility, model::volatility_change_max);
    const double calm = left <= young_from ? change : present_.calm_changes - before.calm_changes;
    shard.volatilities = {before.large_steps, Stretch(model::volatility_stretch(calm)),
                          Stretch(model::volatility_stretch(change))};
}

MoveTable::Rung Moments::rung_of(const prices::Swings& aged, Covered word,
                                 std::uint32_t edition) const {
    const prices::Swing held = aged.since(word.guarded, edition);
    const double change = std::min<double>(held.volatility, model::volatility_change_max);
    return {order_stretch(aged.since(word.settled, edition)),
            Stretch(std::max(held.fall, held.rise) + held.fall * held.rise),
            Stretch(model::volatility_stretch(change))};
}

// While a word is prompt, only the last few rungs have a tick that it doesn't cover.
void Moments::follow_ladders(Instant now, std::uint32_t edition) {
    const auto old_until = [&](int rung) {
        return now + (rung + 1) * MoveTable::rung_time - blind_max_;
    };
    std::array<const prices::Swings*, MoveTable::rungs> aged{};
    aged.back() = &digest_.swings;
    for (Shard& shard : shards_) {
        const Instant oldest = std::min(left_at(shard.word.guarded), left_at(shard.word.settled));
        for (int rung = 0; rung < MoveTable::rungs; ++rung) {
            if (rung + 1 < MoveTable::rungs && old_until(rung) <= oldest) {
                shard.ladder[rung] = {};
                continue;
            }
            if (aged[rung] == nullptr) aged[rung] = &swings_until(old_until(rung));
            shard.ladder[rung] = rung_of(*aged[rung], shard.word, edition);
        }
    }
}

void Moments::on_tick(Instant now, std::uint32_t edition) {
    if (std::exchange(has_moved_, false)) {
        if (digest_.mood.awaits_opening != 0) opening_until_ = now + bounds::opening_memory;
        recent_.add(now, present_.place);
    }
    recent_.age(std::exchange(has_gapped_, false) ? now : now - bounds::word_wait);
    if (now - copied_at_ >= bounds::copy_interval && !std::exchange(is_copied_, true)) {
        copied_at_ = now;
        copies_.make(present_);
    }
    follow_discounts();
    for (Shard& shard : shards_) {
        follow_orders(now, shard, edition);
        follow_holdings(now, shard, edition);
    }
    follow_ladders(now, edition);
    if (meter::is_on()) meter_ages(now);
}

// The last hop of each word: how long ago the feed left the places that it names.
void Moments::meter_ages(Instant now) {
    if (milestones_.empty() || published_at_ == Instant{}) return;
    meter::wait("between_prices", now - published_at_);
    if (now < ages_due_) return;
    ages_due_ = now + age_meter_interval;
    meter::wait("prices", now - milestones_.back().left_at);
    for (std::uint32_t shard = 0; shard < shards_.size() / lane_count; ++shard) {
        const Shard& common = shards_[MoveTable::word_of(shard, Lane::common)];
        const Covered& express = shards_[MoveTable::word_of(shard, Lane::express)].word;
        if (common.overdue_at == MoveTable::Shard::unvouched) continue;
        for (const auto& [name, place] : {std::pair("word_guarded", express.guarded),
                                          std::pair("word_settled", express.settled),
                                          std::pair("common_word", common.word.settled)}) {
            meter::wait(name, now - std::max(left_at(place), milestones_.front().left_at));
        }
    }
}

// Prices that come late hide a move just as an agent does that misses its turn. They are late once
// they are older than their way here and the feed's pace explain.
Instant Moments::prices_due(Instant now) {
    if (milestones_.empty()) return now;
    const Instant complete_at = milestones_.back().left_at;
    const Duration elapsed = now - std::exchange(published_at_, now);
    least_age_ = std::min(now - complete_at, least_age_ + elapsed / age_growth_one_in);
    const Instant before = milestones_.size() > 2 ? milestones_.end()[-3].left_at : Instant{};
    return complete_at + least_age_ + std::min(complete_at - before, proof_gap_max);
}

// The check reads these the other way round.
void Moments::publish(Instant now) {
    constexpr auto release = std::memory_order_release;
    for (std::size_t index = 0; index < shards_.size(); ++index) {
        const Shard& shard = shards_[index];
        MoveTable::Shard& shown = table_.shards[index];
        MoveTable::Ladder& ladder = table_.ladders[index];
        for (int rung = 0; rung < MoveTable::rungs; ++rung)
            ladder.steps[rung].store(shard.ladder[rung], release);
        ladder.from.store(now, release);
        shown.volatilities.store(shard.volatilities, release);
        shown.discounts.store(shard.discounts, release);
        shown.look.store(shard.look, release);
        shown.look_until.store(shard.look_until, release);
        shown.swing.store(shard.swing, release);
        shown.aged_until.store(shard.aged_until, release);
        shown.overdue_at.store(shard.overdue_at, release);
    }
    const bool may_gap = now < opening_until_;
    const bool is_calm = !may_gap && digest_.mood.is_sliding == 0;
    table_.may_gap.store(may_gap, release);
    // In a calm market, the turn to another relay or feed is waited out too.
    const Instant seen = std::min(now, prices_due(now) + (is_calm ? prices::relay_lag_max : 0ms));
    table_.watched_until.store(
        seen + (is_calm ? std::max(turn_max_, bounds::calm_turn_max) : turn_max_), release);
}

}  // namespace headroom::gateway
