// Proves by a drop copy's numbers that it has skipped no trade, or says when it may have.
//
// FIX gives a gap fill for heartbeats the same form as one for trades that the venue won't resend.
// So the skipped numbers are counted against the session messages that the venue must have sent:
// those that were seen ahead of the gap, and one answer to each Logon and TestRequest of ours that
// it has read. What it only may have sent, such as a timer's heartbeat, explains nothing.
#pragma once

#include <map>

#include "base/units.h"
#include "fix_codec/codec.h"

namespace headroom::fix_venue {

// A time in which the drop copy may have lost trades. Its ends are in milliseconds since 1970.
struct Gap {
    std::int64_t from_ms = 0;
    std::int64_t to_ms = 0;
    std::int64_t count = 0;  // Of the messages that nothing explains, or zero if that isn't known.
    std::string cause;

    friend bool operator==(const Gap&, const Gap&) = default;
};

// What outlives the process. It is in step with the session's Place.
struct GapNotes {
    std::vector<fix::Sequence> awaited;  // Our numbers, whose answers have not been seen.
    // The first and last of each run of session messages that came ahead of a gap.
    std::vector<std::pair<fix::Sequence, fix::Sequence>> seen;
    std::int64_t skipped = 0;      // Since it was last in step, other than those.
    std::int64_t complete_ms = 0;  // Any Gap that is yet to be found begins here.
    bool went_back = false;        // The venue's numbers have, or may have, with no word of it.
    fix::Sequence answered = 0;    // The venue has read all of ours up to here.
};

// The number of ours that the venue says it needs next. Not above zero if it doesn't say.
fix::Sequence first_wanted_by(const fix::Incoming& message);

class Gaps {
public:
    explicit Gaps(GapNotes notes) : notes_(std::move(notes)) {}

    // For a Logon of ours that keeps the numbers, perhaps after the time of a reset.
    void on_call(fix::Sequence sequence, bool has_missed_reset);
    // For a TestRequest of ours.
    void await(fix::Sequence sequence) { notes_.awaited.push_back(sequence); }
    void on_answered(fix::Sequence sequence) { std::erase(notes_.awaited, sequence); }
    // Before the engine has it, while that expects `next`.
    void on_message(const fix::Incoming& message, fix::Sequence next);
    // All before it has been read, and judged.
    void on_heard_in_step(const fix::Incoming& message, std::int64_t wall_ms);
    // Gives the application messages among them that had come early.
    std::vector<fix::Incoming> on_skipped(fix::Sequence first, fix::Sequence end);
    // The numbers start again, and nothing shows what the venue had kept under the old ones.
    Gap on_reset(std::int64_t wall_ms);
    void on_hang_up();
    // While the numbers are back, no answer comes that could be judged. This is the gap so far.
    [[nodiscard]] std::optional<Gap> open_gap(std::int64_t wall_ms) const;
    // Once our TestRequest `sequence` is answered, and all before that answer has been read.
    std::optional<Gap> judge(fix::Sequence sequence, std::int64_t wall_ms);

    [[nodiscard]] const GapNotes& notes() const { return notes_; }

private:
    GapNotes notes_;
    std::map<fix::Sequence, fix::Incoming> early_;
    fix::Sequence call_ = 0;  // While it is unanswered.
    bool has_missed_reset_ = false;
    bool is_unjudged_ = false;  // This connection is.
};

}  // namespace headroom::fix_venue
