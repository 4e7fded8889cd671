// The node that copies every journal into packs as it grows, and lets the keepers drop it.
//
// Nothing waits for it. While it is down the keepers only fill up, and what they have dropped can't
// be read. See journal/archive.md.
#pragma once

#include "journal/disk.h"
#include "journal/lineage.h"
#include "journal/placement.h"

namespace headroom::archive {

// Small ones suit a disk in memory.
struct ArchiverSizes {
    std::size_t block_bytes = 256 << 10;  // Before compression. A look-up reads a few.
    std::size_t pack_bytes = 32 << 20;
    Duration pack_age_max = 60s;
    std::size_t chapter_blocks = 2048;  // Of one journal, listed in one file. See catalog.h.
    // Older packs are deleted, which bounds the archive's disk and memory. It is off, with zero, as
    // only a firm knows how long it must keep its records. See journal/archive-retention.md.
    Duration keep_for{};
};

struct ArchiveQuery {
    static constexpr MessageType type = 216;
    // For the next moments, write what there is at once, and trim without waiting for `trim_after`.
    std::uint8_t hurry = 0;
    std::uint8_t rereads = 0;  // It is then not whole for a moment. See Scrubber::sprint().
};
struct ArchiveView {
    static constexpr MessageType type = 217;
    // For each journal that the keepers still hold: all up to here is synced to this archive.
    std::vector<std::pair<journal::JournalId, std::uint64_t>> safe;
    std::uint64_t entries_behind = 0;  // Saved, and not yet read.
    // All that the keepers have dropped, and that any archiver has, is on this one's disk. So is
    // a checkpoint of each shard that has lost its first entries.
    std::uint64_t is_whole = 0;
    std::vector<journal::Epoch> epochs;  // Of the entries in `safe`.
};

// From `accept-loss`: the shards' journals are to go on from these copies.
struct Rewind {
    static constexpr MessageType type = 219;
    std::vector<journal::CopyState> shards;
    std::uint8_t is_decided = 0;  // Otherwise it only asks.
};
struct Rewound {
    static constexpr MessageType type = 220;
    // For each shard, whether this archive and that copy suffice to rebuild the books.
    std::vector<std::uint8_t> suffices;
};

std::unique_ptr<Node> make_archiver(Host& host, journal::Disk& disk, const Settings& settings,
                                    std::uint32_t index, ArchiverSizes sizes = {});

}  // namespace headroom::archive
