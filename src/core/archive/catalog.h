// Where one journal's blocks are.
//
// Every block's marks would not fit in memory. So they stay on disk, and only those of each stretch
// of blocks are here, which rules out nearly all of a long history without a read. Even those
// would grow by gigabytes a day. So older stretches go into files, a chapter at a time, and leave
// one coarse stretch behind.
#pragma once

#include <functional>
#include <set>

#include "archive/pack.h"

namespace headroom::archive {

class Catalog {
public:
    // Its blocks have no gap between them.
    struct Stretch {
        Index first = 0;
        Index end = 0;
        std::uint64_t blocks = 0;
        std::vector<Mark> marks;
        std::uint64_t chapter =
            0;  // Unless it is zero, that one has its blocks and finer stretches,
        std::vector<journal::Term> terms;  // and these are their epochs.
    };
    struct Chapter {
        std::vector<Block> blocks;
        std::vector<Stretch> stretches;
    };

    Catalog() = default;
    explicit Catalog(Chapter chapter)
        : blocks_(std::move(chapter.blocks)),
          stretches_(std::move(chapter.stretches)),
          newest_(journal::index_max) {}

    // Blocks may come in any order and overlap, as packs are moved away and put back. Only one that
    // contradicts another, after a restore, replaces what was there from its first entry on.
    void add(const Share& share);
    // If it has so many blocks, it gives the oldest that have no gap to `store`, which names them.
    void close_chapter(std::size_t blocks, const std::function<std::uint64_t(Chapter)>& store);
    void forget_before(Index index);
    [[nodiscard]] bool empty() const { return stretches_.empty(); }

    // The last entry before the first gap that reaches beyond this one, or zeros.
    [[nodiscard]] journal::Stamp last_before_gap(Index beyond) const;
    // The last entry up to this one that is not here, or zero.
    [[nodiscard]] Index last_missing(Index last) const;
    // Zero unless the entry is here.
    [[nodiscard]] Epoch epoch_at(Index index) const;
    [[nodiscard]] std::set<Epoch> epochs_from(Index index) const;
    // These two give the first that has this entry or a later one. The second leaves out chapters.
    [[nodiscard]] const Stretch* stretch_from(Index index) const;
    [[nodiscard]] std::optional<Block> block_from(Index index) const;
    // The first entry from here on that a reader with this sieve may have to see.
    [[nodiscard]] Index sift(Index index, const journal::Sieve& sieve) const;
    // The newest block with a record is never sifted out: a gateway's last header says how far its
    // approvals are final.
    [[nodiscard]] bool is_newest(const Block& block) const { return block.end() > newest_; }
    [[nodiscard]] Index newest() const { return newest_; }

private:
    bool insert(const Block& block);
    Stretch& cover(Index first, Index end, bool may_be_long);
    [[nodiscard]] bool contradicts_chapter(const Block& block) const;
    void cut_from(Index index);

    std::vector<Block> blocks_;  // These two are in order, without overlaps.
    std::vector<Stretch> stretches_;
    Index newest_ = 0;  // The first entry of that block.
};

}  // namespace headroom::archive
