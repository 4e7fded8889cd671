// Tells a drop copy's harmless gaps from those that may hide a trade.
//
// FIX gives a gap fill for heartbeats the same form as one for trades that the venue won't resend,
// and most reconnections have one. So the skipped numbers are counted against the session messages
// that the venue is known to have sent: those that were seen ahead of the gap, and its answers to
// what it has read of ours. A few more may be from its timers, while it didn't know that the line
// was dead. Those pass, unless the venue fails to resend an earlier report.
#pragma once

#include <map>

#include "base/units.h"
#include "fix/codec.h"

namespace headroom::fix_venue {

// What outlives the process. It is in step with the session's Place.
struct GapNotes {
    std::vector<std::int32_t> awaited;  // Our numbers, whose answers have not been seen.
    std::vector<std::int32_t> calls;    // Those of our Logons on which the venue hung up at once.
    // The first and last of each run of session messages that came ahead of a gap.
    std::vector<std::pair<std::int32_t, std::int32_t>> seen;
    std::int64_t skipped = 0;      // Since it was last in step, other than those.
    std::int32_t possible = 0;     // What the venue may have said to calls that got no answer.
    std::int32_t unlikely = 0;     // The same for calls that it may or may not have read.
    std::int32_t last_answer = 0;  // The venue's number for its answer to the last call.
    std::int32_t last_report = 0;  // Its number, as of when it was last in step.
    std::int64_t heard_ms = 0;     // When that was, since 1970.
    std::int64_t called_ms = 0;    // Its last call.
    std::uint64_t boot = 0;        // Of this machine, at the last Logon.
    bool was_cut = false;          // The venue may have gone on writing to a dead line.
    bool has_only_logon = false;   // Nothing else has come on the latest connection.
    bool went_back = false;        // The venue's numbers have, with no reset.
    bool left_in_step = false;     // By a Logout, and the venue has shown nothing numbered since.
    bool was_off = false;          // Meanwhile, at a time when the venue may have been open.

    // For a Place that an earlier release stored alone. It may not have waited for its last Logout.
    static GapNotes unrecorded(std::int32_t next_incoming) {
        return {.possible = 4, .last_answer = next_incoming, .left_in_step = true, .was_off = true};
    }
};

class Gaps {
public:
    enum class Finding : std::uint8_t {
        none,
        unproven,  // Nothing shows a loss, and nothing rules it out.
        ask,       // It depends on whether last_report() is resent. Ask, and judge again.
        loss,
    };

    Gaps(GapNotes notes, Duration heartbeat, std::uint64_t boot, std::int64_t wall_ms);

    void on_dial(std::int64_t wall_ms) { notes_.called_ms = wall_ms; }
    // `sequence` is that of the Logon.
    void on_call(int sequence);
    // For a TestRequest or a Logout of ours.
    void await(int sequence) { notes_.awaited.push_back(sequence); }
    void on_answered(int sequence) { std::erase(notes_.awaited, sequence); }
    // Before the engine has it, while that expects `next`.
    void on_message(const fix::Incoming& message, int next);
    void on_heard_in_step(const fix::Incoming& message, std::int64_t wall_ms);
    void on_logon();
    // Gives the application messages among them that had come early.
    std::vector<fix::Incoming> on_skipped(int first, int end);
    void on_leaving_in_step() { notes_.left_in_step = true, notes_.called_ms = notes_.heard_ms; }
    void on_stopping_in_step() { on_leaving_in_step(), notes_.was_off = true; }
    void on_out_of_step() { notes_.left_in_step = false; }
    // The numbers start again. Says what may be missing under the old ones.
    Finding on_reset();
    // `is_prompt`: the venue ended the call before it could be taken for dead.
    void on_hang_up(bool is_prompt);

    // What has been skipped, less the answers to our messages up to `sequence`.
    [[nodiscard]] std::int64_t unexplained(int sequence) const;
    // Once our TestRequest `sequence` is answered, and all before that answer has been read.
    Finding judge(int sequence, std::int64_t wall_ms);

    [[nodiscard]] const GapNotes& notes() const { return notes_; }

private:
    [[nodiscard]] std::int64_t timer_messages(std::int64_t wall_ms) const;
    [[nodiscard]] std::int64_t answers_to_calls() const;
    void on_unread(int first);

    GapNotes notes_;
    Duration heartbeat_;
    std::uint64_t boot_;
    std::map<int, fix::Incoming> early_;
    int call_ = 0;  // While it is unanswered.
    bool has_asked_ = false;
    bool was_resent_ = false;
};

}  // namespace headroom::fix_venue
