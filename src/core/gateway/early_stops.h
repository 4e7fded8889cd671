// Keeps the terms that a shard has sent ahead of its journal in force, until the update that they
// belong to arrives. Older updates that are still on their way must not lift them.
#pragma once

#include "base/prefetch.h"
#include "protocol/budget.h"

namespace headroom::gateway {

class EarlyStops {
public:
    explicit EarlyStops(std::uint32_t shards = 1) : shards_(shards) {}

    // `updates` is how many the session will have had once it has the one that they belong to.
    void add(const AccountTerms& early, std::uint64_t updates) {
        const std::size_t place = place_of(early.account);
        if (place >= bounds_.size()) bounds_.resize(place + 1);
        Bound& bound = bounds_[place];
        bound = {bound.updates == 0 ? early.terms : stricter_of(bound.terms, early.terms), updates};
    }

    // What may be published of terms from the update with this sequence.
    Terms allow(AccountId account, Terms terms, std::uint64_t sequence) {
        if (place_of(account) >= bounds_.size()) return terms;
        Bound& bound = bounds_[place_of(account)];
        if (sequence + 1 < bound.updates) return stricter_of(terms, bound.terms);
        bound.updates = 0;
        return terms;
    }

    void prefetch(AccountId account) const {
        if (place_of(account) < bounds_.size()) prefetch_to_read(&bounds_[place_of(account)]);
    }
    void clear() { bounds_.clear(); }

private:
    struct Bound {
        Terms terms;
        std::uint64_t updates = 0;  // Zero if there is none.
    };

    [[nodiscard]] std::size_t place_of(AccountId account) const { return raw(account) / shards_; }

    std::uint32_t shards_;
    std::vector<Bound> bounds_;
};

}  // namespace headroom::gateway
