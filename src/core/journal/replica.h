// A Replica whose sizes can be chosen. Small ones suit a simulated cluster.
#pragma once

#include "journal/journal.h"

namespace headroom::journal {

struct ReplicaSizes {
    // A deposed or restarted node is no standby until it has replayed this much, at about 25 MB/s.
    std::uint64_t checkpoint_every_bytes = 16 << 20;
    // Other shards on the same thread are leading, and must not wait long.
    std::uint64_t applied_per_tick_bytes = 128 << 10;
    // A standby this far behind looks for a peer's checkpoint instead of replaying.
    Index lag_entries_max = 100'000;
    // With an archive, the one on disk is renewed this often. The shards share their files on a
    // keeper, so a quiet one would otherwise keep a busy one's from being freed.
    Duration checkpoint_age_max = 60s;
};

std::unique_ptr<Replica> make_replica(Host& host, Disk& disk, const Settings& settings,
                                      std::uint32_t node, std::uint32_t shard, StateMachine& state,
                                      ReplicaSizes sizes);

}  // namespace headroom::journal
