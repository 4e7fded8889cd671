// Serves the checkpoints of shards that a ledger node no longer has.
//
// With more ledgers, a shard may move to nodes that all start empty. The journal's start may be in
// packs that were moved away, and then these files are the only way to its books.
#pragma once

#include <map>

#include "journal/checkpoints.h"

namespace headroom::journal {

class FormerShards {
public:
    FormerShards(Host& host, Disk& disk, const Topology& topology, std::uint32_t node)
        : host_(host), disk_(disk), topology_(topology), node_(node) {}

    // A file is read when it is first asked for, so the asker gets it at a later try.
    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);

private:
    Host& host_;
    Disk& disk_;
    Topology topology_;
    std::uint32_t node_;
    std::map<std::uint32_t, Checkpoints> shards_;
    Instant asked_at_;
};

}  // namespace headroom::journal
