// Reads every block of the archive again and again, so that damage is found while the other
// archiver or a backup still has that pack.
#pragma once

#include "archive/shelves.h"

namespace headroom::archive {

class Scrubber {
public:
    explicit Scrubber(Shelves& shelves) : shelves_(shelves) {}

    // When to call it next, unless a job of the disk ends before.
    Instant on_tick(Instant now);
    // Reads without pauses for a moment, or until it has read every block anew. So an operator who
    // asks whether all is well hears of a small archive as it is now.
    void sprint(Instant now);
    [[nodiscard]] bool is_sprinting(Instant now) const { return now < sprint_until_; }

private:
    void read_next(Instant now);
    [[nodiscard]] bool is_sound() const;

    Shelves& shelves_;
    JournalId journal_{};
    Index next_ = 0;
    Block block_;
    journal::Job job_;
    Instant asked_at_;
    Instant due_;
    Instant sprint_until_;
    bool owes_pass_ = false;  // The sprint began in the middle of one.
};

}  // namespace headroom::archive
