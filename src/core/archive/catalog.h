// Where one journal's blocks are.
//
// Every block's marks would not fit in memory. So they stay on disk, and only those of each stretch
// of blocks are here, which rules out nearly all of a long history without a read.
#pragma once

#include "archive/pack.h"

namespace headroom::archive {

class Catalog {
public:
    // Blocks that don't follow on replace what was there from their first entry on.
    void add(const Share& share);
    // Forgets all after the first gap that reaches beyond this entry.
    void cut_at_gap_after(Index index);

    // The last entry, or zeros.
    [[nodiscard]] journal::Stamp last() const;
    // The first block that has this entry or a later one.
    [[nodiscard]] std::optional<Block> block_from(Index index) const;
    // The first entry from here on that a reader with this sieve may have to see.
    [[nodiscard]] Index sift(Index index, const journal::Sieve& sieve) const;
    // The newest block with a record is never sifted out: a gateway's last header says how far its
    // approvals are final.
    [[nodiscard]] bool is_newest(const Block& block) const { return block.end() > newest_; }

private:
    // Its blocks have no gap between them.
    struct Stretch {
        Index first = 0;
        Index end = 0;
        std::size_t blocks = 0;
        std::vector<Mark> marks;
    };

    void cut_from(Index index);

    std::vector<Block> blocks_;
    std::vector<Stretch> stretches_;
    Index newest_ = 0;  // The first entry of that block.
};

}  // namespace headroom::archive
