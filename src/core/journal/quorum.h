// When the answers of two keepers add up to a quorum.
//
// Counting to two is not enough. A keeper may answer, lose its disk, and catch up from its peers
// before the same request has reached either of them; when one of those then answers too, only one
// copy exists. So each run of a keeper has a random boot id, which its peers learn before they help
// it, and every answer lists the ids that its sender knows. Two answers count together only if they
// agree about each other's.
#pragma once

#include "journal/lineage.h"
#include "journal/placement.h"

namespace headroom::journal {

using Boot = std::uint64_t;

// For each copy of a journal, a saved entry that it has had on its disk.
using Holdings = std::array<Index, copy_count>;

// What a keeper has made durable for a journal.
struct Standing {
    std::array<Boot, copy_count> boots{};  // Zero for a peer that it has yet to catch up with.
    Epoch promised = 0;                    // Perhaps not yet synced.
    Epoch fenced = 0;                      // The highest promise that is.
    Stamp synced;
};

// The newest answer from each copy. One that has not answered has no boot ids.
using Standings = std::array<Standing, copy_count>;
using CopyPair = std::array<std::size_t, 2>;
inline constexpr std::array<CopyPair, 3> copy_pairs{{{0, 1}, {0, 2}, {1, 2}}};

constexpr bool count_together(const Standings& standings, CopyPair pair) {
    const auto& left = standings[pair[0]].boots;
    const auto& right = standings[pair[1]].boots;
    for (std::size_t copy = 0; copy < copy_count; ++copy) {
        if (left[copy] == 0 || right[copy] == 0) return false;
    }
    return left[pair[0]] == right[pair[0]] && left[pair[1]] == right[pair[1]];
}

// The highest index that these answers prove saved by the writer of `epoch`, or zero. Entries of
// earlier epochs are saved only along with a later one, since a rival could still replace them.
constexpr Index saved_in(Epoch epoch, const Standings& standings) {
    const auto held = [&](std::size_t copy) {
        const Standing& standing = standings[copy];
        const bool current = standing.promised == epoch && standing.synced.epoch == epoch;
        return current ? standing.synced.index : 0;
    };
    Index saved = 0;
    for (const CopyPair pair : copy_pairs) {
        if (!count_together(standings, pair)) continue;
        saved = std::max(saved, std::min(held(pair[0]), held(pair[1])));
    }
    return saved;
}

}  // namespace headroom::journal
