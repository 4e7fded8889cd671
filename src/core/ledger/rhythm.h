// Decides what each of a leader's rounds is for, so that none is long and the word is never far
// off.
//
//   | look, stops, send | level | read | review | level | rest | look, stops, send | level | ...
//   ^ a beat                                                   ^ the next
//
// A look and a message to every gateway cost the same however little has happened, so they come
// once a beat, and nothing that can wait goes with them. Levelling makes work for every gateway's
// agent, so it gets a share of the time and never all that is left. Each round between two beats
// has one job, and ends with its Effort. A beat that is no longer than a
// tick is no beat: each round then does everything.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace headroom::ledger {

class Rhythm {
public:
    struct Load {
        bool has_unread = false;    // Reports or fills are waiting to be read.
        bool is_word_late = false;  // It waits for reviews that have begun.
        bool has_reviews = false;   // Either lane's word does.
        bool is_hurried = false;    // Every account is to be levelled at once.
        bool is_pressed = false;    // A command or a first update waits for each round.
        bool is_new = false;        // Some gateway has yet to confirm anything of this leader's.
    };
    struct Round {
        bool reads = false;  // It then does nothing else that can wait.
        bool looks = false;
        bool levels = false;
        bool levels_early = false;  // Also some accounts that are not due.

        [[nodiscard]] bool is_whole() const { return looks && levels; }
    };

    Rhythm(Duration beat, Duration tick) : beat_(beat > tick ? beat : Duration{}) {}

    // Levelling's share is the node's, so more shards there make no more work for the agents.
    void share_with(std::uint32_t leaders) { leaders_ = std::max(static_cast<int>(leaders), 1); }
    // Call it whenever the leader is given the time. That tells how long its last round took.
    void on_time(Instant now);
    Round begin(Instant now, const Load& load);
    // For a round that looks. True if it ends the beat.
    bool sends(Instant now, bool is_word_late);

    [[nodiscard]] Duration beat() const { return beat_; }
    [[nodiscard]] bool is_due(Instant now) const { return now >= due_; }
    // When the next round is, if the work at hand wants one at that time.
    [[nodiscard]] Instant next(Instant now, Instant wanted) const;
    // The leader must be given the time at once.
    [[nodiscard]] bool is_timing() const { return levelling_since_ || beat_since_; }

private:
    bool reads(Instant now, const Load& load);

    const Duration beat_;
    Instant due_;
    Instant read_at_;
    std::optional<Instant> reading_until_;  // These three are for this beat.
    int readings_ = 0;
    std::optional<Instant> sends_by_;
    bool has_levelled_ = false;   // Since the last,
    bool was_levelling_ = false;  // and in the last round that did not read.
    std::optional<Instant> levelling_since_;
    std::optional<Instant> beat_since_;  // Of the round that has just ended one.
    int rest_per_levelling_ = 0;
    int leaders_ = 1;  // On this node.
    Instant rested_at_;
};

}  // namespace headroom::ledger
