#include "fix_venue/gaps.h"

#include <fmt/format.h>

#include "fix/engine.h"
#include "fix/messages.h"
#include "fix_codec/dictionary.h"

namespace headroom::fix_venue {
namespace {

namespace tag = fix::tag;

// A shut venue may leave a night of calls unread. To forget one only explains less.
constexpr std::size_t awaited_for_calls_max = 256;

}  // namespace

fix::Sequence first_wanted_by(const fix::Incoming& message) {
    const std::string& type = message.field(tag::msg_type);
    if (type == "2") return fix::sequence_in(message, tag::begin_seq_no);
    return type == "A" ? fix::sequence_in(message, tag::next_expected_msg_seq_num) : 0;
}

void Gaps::on_call(fix::Sequence sequence, bool has_missed_reset) {
    call_ = sequence;
    has_missed_reset_ = has_missed_reset;
    is_unjudged_ = true;
    if (notes_.awaited.size() < awaited_for_calls_max) await(sequence);
}

void Gaps::on_message(const fix::Incoming& message, fix::Sequence next) {
    const std::string& type = message.field(tag::msg_type);
    const fix::Sequence sequence = fix::sequence_in(message, tag::msg_seq_num);
    if (const fix::Sequence call = std::exchange(call_, 0); call != 0) {
        on_answered(call);
        if (type == "A" && call == 1 && first_wanted_by(message) != 1) notes_.answered = 1;
        // Each refused call uses up some of them, until one fits. And a new day's may have
        // passed the old day's.
        if (type == "A" && (sequence < next || (has_missed_reset_ && sequence > next)))
            notes_.went_back = true;
    }
    const fix::Sequence wanted = first_wanted_by(message);
    if (is_unjudged_ && wanted > 0 && wanted <= notes_.answered) notes_.went_back = true;
    if (wanted > 0)
        std::erase_if(notes_.awaited, [&](fix::Sequence each) { return each >= wanted; });
    std::erase_if(notes_.seen, [&](const auto& run) { return run.second < next; });
    early_.erase(early_.begin(), early_.lower_bound(next));
    if (type == "4" || sequence <= next) return;
    if (!fix::is_session_type(type)) {
        if (early_.size() < fix::Engine::early_max) early_.emplace(sequence, message);
    } else if (notes_.seen.empty() || notes_.seen.back().second < sequence - 1) {
        notes_.seen.emplace_back(sequence, sequence);
    } else {
        notes_.seen.back().second = std::max(notes_.seen.back().second, sequence);
    }
}

// It may have waited long to be read. A resent one says nothing of what followed it the first time.
void Gaps::on_heard_in_step(const fix::Incoming& message, std::int64_t wall_ms) {
    if (message.field(tag::msg_type) == "4" || message.field(tag::poss_dup_flag) == "Y") return;
    if (const auto sent_us = fix::parse_timestamp(message.field(tag::sending_time))) {
        notes_.complete_ms = std::min(wall_ms, *sent_us / 1000);
    }
}

std::vector<fix::Incoming> Gaps::on_skipped(fix::Sequence first, fix::Sequence end) {
    std::vector<fix::Incoming> rescued;
    for (auto each = early_.lower_bound(first); each != early_.end() && each->first < end;) {
        rescued.push_back(std::move(early_.extract(each++).mapped()));
    }
    std::int64_t count = end - first - std::ssize(rescued);
    for (const auto& [from, to] : notes_.seen) {
        count -= std::max<fix::Sequence>(0, std::min(to, end - 1) - std::max(from, first) + 1);
    }
    notes_.skipped += std::max<std::int64_t>(count, 0);
    return rescued;
}

Gap Gaps::on_reset(std::int64_t wall_ms) {
    early_.clear();
    is_unjudged_ = false;
    const GapNotes before = std::exchange(notes_, {.complete_ms = wall_ms, .answered = 1});
    return {before.complete_ms, wall_ms, 0, "its numbers were reset"};
}

void Gaps::on_hang_up() {
    call_ = 0;
    early_.clear();
}

std::optional<Gap> Gaps::open_gap(std::int64_t wall_ms) const {
    if (!notes_.went_back) return std::nullopt;
    return Gap{notes_.complete_ms, wall_ms, 0, "its numbers went back, or may have"};
}

std::optional<Gap> Gaps::judge(fix::Sequence sequence, std::int64_t wall_ms) {
    is_unjudged_ = false;
    notes_.answered = sequence;
    const auto answers =
        std::erase_if(notes_.awaited, [&](fix::Sequence each) { return each <= sequence; });
    const std::int64_t skipped = std::exchange(notes_.skipped, 0);
    const std::int64_t count = skipped - static_cast<std::int64_t>(answers);
    if (auto gap = open_gap(wall_ms)) {
        notes_.went_back = false;
        return gap;
    }
    if (count <= 0) return std::nullopt;
    return Gap{notes_.complete_ms, wall_ms, count,
               fmt::format("the venue has skipped {} of its messages", skipped)};
}

}  // namespace headroom::fix_venue
