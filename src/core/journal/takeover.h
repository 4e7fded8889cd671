// Takes a journal from its writer, for a sealer or a new leader.
//
// It gets most keepers to promise a higher epoch, adopts the copy that ends later, and appends that
// copy's unsaved tail again, followed by an empty entry of its own. Once that entry is saved, so is
// all before it, and no earlier writer can save anything more.
#pragma once

#include "journal/appender.h"
#include "journal/ballot.h"
#include "journal/cursor.h"

namespace headroom::journal {

constexpr std::uint64_t takeovers_in(Epoch epoch) { return epoch >> 32; }

// A keeper counts a leader's hang-up as this much silence.
inline Duration silence_at_hangup(const Settings& settings) {
    return settings.leader_timeout - 2 * settings.leader_heartbeat;
}

class Takeover {
public:
    Takeover(Host& host, const Settings& settings, JournalId journal, Epoch above, Instant now);
    // `signature` becomes the low half of the epoch, so no rival may have the same.
    Takeover(Host& host, const Settings& settings, JournalId journal, Epoch above, Instant now,
             std::uint32_t signature);

    // It waits this much longer for the keepers until it has won. On a full link their answers
    // queue behind the tail, which each new bid would have to fetch and send again.
    void allow(Duration grace) { grace_ = grace; }

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);

    // Outbid, cut off or unable to save. It can follow won(), and is final.
    [[nodiscard]] bool lost() const { return lost_; }
    [[nodiscard]] Epoch epoch() const { return start_.epoch; }
    [[nodiscard]] bool won() const { return won_; }
    // The rest are for use once it has won.
    [[nodiscard]] Appender& appender() { return *appender_; }
    [[nodiscard]] Index saved() const { return appender_->saved(); }
    [[nodiscard]] Duration stalled_for(Instant now) const { return appender_->stalled_for(now); }
    // A keeper that had the whole journal, and answered, a moment ago.
    [[nodiscard]] std::size_t best_copy() const { return best_copy_; }

private:
    void wait_for_disks(Instant now);
    void adopt_best_copy(Instant now);
    void collect_tail(Instant now);
    void watch_appender(Instant now);

    Host& host_;
    Settings settings_;
    Appender::Start start_;
    Ballot ballot_;
    std::optional<Cursor> tail_;
    std::optional<Appender> appender_;
    std::size_t best_copy_ = 0;
    Instant began_at_;
    Instant deadline_;
    Instant tail_deadline_;
    Duration grace_{};
    bool won_ = false;
    bool lost_ = false;
};

}  // namespace headroom::journal
