// Where one journal's blocks are.
//
// Every block's marks would not fit in memory. So they stay on disk, and only those of each stretch
// of blocks are here, which rules out nearly all of a long history without a read.
#pragma once

#include "archive/pack.h"

namespace headroom::archive {

class Catalog {
public:
    // Blocks may come in any order and overlap, as packs are moved away and put back. Only one that
    // contradicts another, after a restore, replaces what was there from its first entry on.
    void add(const Share& share);

    // The last entry before the first gap that reaches beyond this one, or zeros.
    [[nodiscard]] journal::Stamp last_before_gap(Index beyond) const;
    // Zero unless the entry is here.
    [[nodiscard]] Epoch epoch_at(Index index) const;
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

    bool insert(const Block& block);
    Stretch& cover(const Block& block, bool may_be_long);
    void cut_from(Index index);

    std::vector<Block> blocks_;  // These two are in order, without overlaps.
    std::vector<Stretch> stretches_;
    Index newest_ = 0;  // The first entry of that block.
};

}  // namespace headroom::archive
