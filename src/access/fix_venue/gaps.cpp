#include "fix_venue/gaps.h"

#include "fix/dictionary.h"
#include "fix/engine.h"
#include "fix/messages.h"

namespace headroom::fix_venue {
namespace {

namespace tag = fix::tag;

constexpr int answers_to_logon = 2;  // A Logon and a ResendRequest.
constexpr int possible_max = 8;
constexpr int heartbeats_max = 4;    // Before a venue gives up a silent line,
constexpr int parting_messages = 2;  // with a TestRequest and a Logout.
// After longer, the venue may have opened and shut again.
constexpr Duration night_max = 20h;

}  // namespace

Gaps::Gaps(GapNotes notes, Duration heartbeat, std::uint64_t boot, std::int64_t wall_ms)
    : notes_(std::move(notes)), heartbeat_(heartbeat), boot_(boot) {
    if (wall_ms - notes_.called_ms > night_max / 1ms) notes_.was_off = true;
    on_hang_up(/*is_prompt=*/false);
}

void Gaps::on_call(int sequence) {
    call_ = sequence;
    notes_.possible += answers_to_logon;
}

// A Logon whose number is too high is answered, but doesn't count as read.
void Gaps::on_unread(int first) {
    const auto is_unread = [&](int each) { return each >= first; };
    std::erase_if(notes_.awaited, is_unread);
    const bool were_too_high = std::ranges::count(notes_.calls, first) == 0;
    const auto count = static_cast<int>(std::erase_if(notes_.calls, is_unread));
    if (were_too_high) notes_.unlikely += answers_to_logon * count;
}

void Gaps::on_message(const fix::Incoming& message, int next) {
    const std::string& type = message.field(tag::msg_type);
    const int sequence = fix::number_in(message, tag::msg_seq_num);
    notes_.has_only_logon = false;
    const bool answers_call = std::exchange(call_, 0) != 0;
    if (answers_call) {
        notes_.possible -= answers_to_logon;
        // The answer shows whether the venue has numbered anything else, since its own reset too.
        const bool follows = sequence == std::exchange(notes_.last_answer, sequence) + 1;
        if (sequence != 1 && sequence != next && !follows) notes_.left_in_step = false;
    } else if (sequence > next) {
        notes_.left_in_step = false;
    } else if (type == "5") {
        notes_.last_answer = sequence;
    }
    // Each refused call uses up some of them, until one fits.
    if (answers_call && type == "A" && sequence < next) notes_.went_back = true;
    if (type == "2") on_unread(fix::number_in(message, tag::begin_seq_no));
    std::erase_if(notes_.seen, [&](const auto& run) { return run.second < next; });
    early_.erase(early_.begin(), early_.lower_bound(next));
    if (type == "4") return;
    was_resent_ = was_resent_ || (has_asked_ && sequence == notes_.last_report);
    if (sequence <= next) return;
    if (!fix::is_session_type(type)) {
        if (early_.size() < fix::Engine::early_max) early_.emplace(sequence, message);
    } else if (notes_.seen.empty() || notes_.seen.back().second < sequence - 1) {
        notes_.seen.emplace_back(sequence, sequence);
    } else {
        notes_.seen.back().second = std::max(notes_.seen.back().second, sequence);
    }
}

void Gaps::on_heard_in_step(const fix::Incoming& message, std::int64_t wall_ms) {
    notes_.heard_ms = wall_ms;
    if (message.field(tag::msg_type) != "8") return;
    notes_.last_report = fix::number_in(message, tag::msg_seq_num);
}

void Gaps::on_logon() {
    // One probe may be on its way at any moment. A killed process still closes its socket.
    const bool has_rebooted = std::exchange(notes_.boot, boot_) != boot_;
    notes_.was_cut = notes_.was_cut || has_rebooted || notes_.awaited.size() > 1;
    notes_.left_in_step = notes_.was_off = false;
    notes_.has_only_logon = true;
}

std::vector<fix::Incoming> Gaps::on_skipped(int first, int end) {
    std::vector<fix::Incoming> rescued;
    for (auto each = early_.lower_bound(first); each != early_.end() && each->first < end;) {
        rescued.push_back(std::move(early_.extract(each++).mapped()));
    }
    std::int64_t count = end - first - std::ssize(rescued);
    for (const auto& [from, to] : notes_.seen) {
        count -= std::max(0, std::min(to, end - 1) - std::max(from, first) + 1);
    }
    notes_.skipped += std::max<std::int64_t>(count, 0);
    return rescued;
}

Gaps::Finding Gaps::on_reset() {
    Finding finding = notes_.was_off ? Finding::unproven : Finding::none;
    if (!notes_.left_in_step || notes_.skipped != 0) finding = Finding::loss;
    notes_ = {.heard_ms = notes_.heard_ms, .boot = notes_.boot};
    early_.clear();
    return finding;
}

void Gaps::on_hang_up(bool is_prompt) {
    if (const int call = std::exchange(call_, 0); call != 0 && is_prompt) {
        notes_.possible -= answers_to_logon;
        if (notes_.calls.size() < possible_max / answers_to_logon) notes_.calls.push_back(call);
    }
    // Its ResendRequest may have been on its way.
    if (std::exchange(notes_.has_only_logon, false)) ++notes_.possible;
    notes_.possible = std::min(notes_.possible, possible_max);
    early_.clear();
    has_asked_ = was_resent_ = false;
}

std::int64_t Gaps::answers_to_calls() const {
    const std::int64_t count = notes_.possible + answers_to_logon * std::ssize(notes_.calls) +
                               (notes_.last_report != 0 ? notes_.unlikely : 0);
    return std::min<std::int64_t>(count, possible_max);
}

std::int64_t Gaps::timer_messages(std::int64_t wall_ms) const {
    if (!notes_.was_cut && notes_.last_report == 0) return 0;
    const std::int64_t heartbeats = (wall_ms - notes_.heard_ms) / (heartbeat_ / 1ms);
    if (heartbeats <= 0 || notes_.heard_ms == 0) return 0;
    return std::min<std::int64_t>(heartbeats, heartbeats_max) + parting_messages;
}

std::int64_t Gaps::unexplained(int sequence) const {
    return notes_.skipped -
           std::ranges::count_if(notes_.awaited, [&](int each) { return each <= sequence; });
}

Gaps::Finding Gaps::judge(int sequence, std::int64_t wall_ms) {
    const std::int64_t count = unexplained(sequence);
    Finding finding = count > 0 || notes_.went_back ? Finding::loss : Finding::none;
    if (count > 0 && !notes_.went_back && count <= answers_to_calls() + timer_messages(wall_ms)) {
        if (notes_.last_report != 0 && !std::exchange(has_asked_, true)) return Finding::ask;
        if (notes_.last_report == 0 || was_resent_) finding = Finding::unproven;
    }
    std::erase_if(notes_.awaited, [&](int each) { return each <= sequence; });
    notes_.calls.clear();
    notes_.skipped = notes_.possible = notes_.unlikely = 0;
    notes_.heard_ms = wall_ms;
    notes_.was_cut = notes_.went_back = has_asked_ = was_resent_ = false;
    return finding;
}

}  // namespace headroom::fix_venue
