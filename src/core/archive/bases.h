// The checkpoints from which an archive's shards can be replayed, once their first entries are
// gone.
//
// The ledgers have checkpoints too, but any ledger may be replaced with an empty one. A checkpoint
// is fetched only when it is needed, and a new one makes all packs before it needless. So that
// happens about once in each period for which packs are kept. It may draw on the disk's reserve,
// as no pack of a full disk could expire without it.
#pragma once

#include <deque>

#include "journal/checkpoints.h"

namespace headroom::archive {

class Bases {
public:
    Bases(Host& host, journal::Disk& disk, const Settings& settings, std::uint32_t archiver);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    // Whether the disk has a checkpoint that includes this entry. If not, it looks for one.
    bool cover(std::uint32_t shard, journal::Index entry);
    [[nodiscard]] journal::Index index(std::uint32_t shard) const {
        return shards_[shard].checkpoints.index();
    }
    // Deletes the checkpoint if it is beyond this entry. True once that is done.
    bool rewind(std::uint32_t shard, journal::Index last);

private:
    struct Shard {
        Shard(Host& host, journal::Disk& disk, const Topology& topology, std::uint32_t shard)
            : checkpoints(host, disk, topology, 0, shard, journal::Lane::urgent) {}

        journal::Checkpoints checkpoints;
        journal::Index wanted = 0;
        Instant search_at;
        bool is_void = false;
    };

    std::deque<Shard> shards_;
};

}  // namespace headroom::archive
