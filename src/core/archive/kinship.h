// Whether a pack that names no cluster is of the keepers' journals.
//
// Every cluster's shards have the same numbers, but an epoch has 32 random bits, and the keepers
// remember the epochs of all saved entries for good. A gateway's journal needs no such check: its
// number is random, so nobody here asks for another cluster's.
#pragma once

#include <map>

#include "archive/pack.h"
#include "journal/ballot.h"

namespace headroom::archive {

class Kinship {
public:
    Kinship(Host& host, const Topology& topology) : host_(host), topology_(topology) {}

    bool on_message(Instant now, NodeId from, Frame frame);
    // Nothing until the keepers have answered, so repeat it.
    std::optional<bool> is_ours(Instant now, const Contents& contents);

private:
    std::optional<bool> is_ours(Instant now, JournalId shard, const Share& share);

    Host& host_;
    Topology topology_;
    std::map<JournalId, journal::Ballot> ballots_;
};

}  // namespace headroom::archive
