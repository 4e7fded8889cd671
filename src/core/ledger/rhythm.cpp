#include "ledger/rhythm.h"

#include <utility>

#include "ledger/tuning.h"

namespace headroom::ledger {

// A thread that lost its core has not been levelling all the while.
void Rhythm::on_time(Instant now) {
    if (const std::optional<Instant> since = std::exchange(beat_since_, std::nullopt))
        due_ = std::max(due_, now + std::min(now - *since, tuning::beat_rest_max));
    if (!levelling_since_) return;
    const Duration took = now - *std::exchange(levelling_since_, std::nullopt);
    const int rests = leaders_ * (rest_per_levelling_ + 1) - 1;
    rested_at_ = now + std::min(rests * took, leaders_ * tuning::levelling_rest_max);
}

// Gateways report whether or not they are read, and a look takes one whose report is unread for
// late, which makes more work. So a leader that put anything ahead of reading would never catch up.
// It gets as long as all else has just had, and then the beat goes on.
bool Rhythm::reads(Instant now, const Load& load) {
    if (!load.has_unread) {
        read_at_ = now;
        return false;
    }
    if (!reading_until_) {
        reading_until_ =
            now + std::clamp(now - read_at_, tuning::reading_time_min, tuning::reading_time_max);
    }
    const bool may_read =
        load.is_new ? ++readings_ <= tuning::first_readings_max : now < *reading_until_;
    if (may_read) read_at_ = now;
    return may_read;
}

Rhythm::Round Rhythm::begin(Instant now, const Load& load) {
    const bool is_whole = beat_ == Duration{} || load.is_pressed;
    if (is_whole) due_ = std::min(due_, now);
    if (reads(now, load)) return {.reads = true};
    if (is_whole) {
        sends_by_ = now;
        return {.looks = true, .levels = true, .levels_early = true};
    }
    const bool is_rested = now >= rested_at_ || load.is_hurried;
    const bool may_level = !sends_by_ && !(was_levelling_ && load.has_reviews) &&
                           (!has_levelled_ || !(is_due(now) || load.is_word_late));
    was_levelling_ = is_rested && may_level;
    if (was_levelling_) {
        levelling_since_ = now;
        rest_per_levelling_ =
            load.is_word_late ? tuning::late_rest_per_levelling : tuning::rest_per_levelling;
        return {.levels = true, .levels_early = !std::exchange(has_levelled_, true)};
    }
    if (load.is_word_late) due_ = std::min(due_, now);
    if (is_due(now) && !sends_by_) sends_by_ = now + tuning::word_wait_max;
    return {.looks = is_due(now)};
}

bool Rhythm::sends(Instant now, bool is_word_late) {
    if (is_word_late && now < sends_by_) return false;
    due_ = now + beat_;
    if (beat_ != Duration{}) beat_since_ = now;
    reading_until_.reset();
    readings_ = 0;
    sends_by_.reset();
    has_levelled_ = false;
    return true;
}

Instant Rhythm::next(Instant now, Instant wanted) const {
    if (beat_ == Duration{}) return wanted;
    return std::min({wanted, due_, rested_at_ > now ? rested_at_ : wanted});
}

}  // namespace headroom::ledger
