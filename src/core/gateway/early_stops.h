// Keeps the terms that a shard has sent ahead of its journal in force, until the update that they
// belong to arrives. Older updates that are still on their way must not lift them.
#pragma once

#include "protocol/terms.h"

namespace headroom::gateway {

// For one account. It lies beside the terms on the Board, so it costs the agent no cache miss.
class EarlyStop {
public:
    // `updates` is how many the session will have had once it has the one that they belong to.
    void add(Terms early, std::uint64_t updates) {
        bound_ = updates_ == 0 ? early : stricter_of(bound_, early);
        updates_ = updates;
    }

    // What may be published of terms from the update with this sequence.
    Terms allow(Terms terms, std::uint64_t sequence) {
        if (sequence + 1 < updates_) return stricter_of(terms, bound_);
        clear();
        return terms;
    }

    // For a new session.
    void clear() { updates_ = 0; }

private:
    Terms bound_;
    std::uint64_t updates_ = 0;
};

}  // namespace headroom::gateway
