// Where a keeper holds one journal's entries: one run for each segment, and none for each entry.
#pragma once

#include "journal/lineage.h"

namespace headroom::journal {

// Consecutive entries of one epoch, whose places are consecutive in one segment's table.
struct Run {
    Stamp first;
    std::uint32_t count = 0;
    std::uint32_t log = 0;
    std::uint32_t segment = 0;
    std::uint32_t slot = 0;  // Of the first entry, among this journal's in the segment.

    [[nodiscard]] Stamp end() const { return {first.epoch, first.index + count}; }
    // What is left from `index` on.
    [[nodiscard]] Run from(Index index) const;
};

class Runs {
public:
    // It replaces any older place of the same entries.
    void add(const Run& run);
    void erase(Stamp first, Index count);
    void erase_up_to(Index last);  // In every epoch.

    // The rest of the run that holds this entry.
    [[nodiscard]] std::optional<Run> find(Stamp stamp) const;
    // The first index after a missing entry that is held in the same epoch, or index_max.
    [[nodiscard]] Index next_held(Stamp missing) const;
    [[nodiscard]] const std::vector<Run>& all() const { return runs_; }

private:
    [[nodiscard]] std::vector<Run>::const_iterator first_ending_after(Stamp stamp) const;

    std::vector<Run> runs_;  // In order of stamps, without overlaps.
};

}  // namespace headroom::journal
