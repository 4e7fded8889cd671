// Which shard had each account at each instant, by the moves that the shards saved.
#pragma once

#include <map>
#include <span>

#include "protocol/placement.h"
#include "protocol/trace.h"

namespace headroom::audit {

class Whereabouts {
public:
    // From its adoption to its release.
    struct Stay {
        std::uint32_t shard = 0;
        std::int64_t from_ns = INT64_MIN / 2;
        std::int64_t to_ns = INT64_MAX / 2;
    };

    explicit Whereabouts(const Topology& topology);

    // In any order, and any number of times. Traces of other kinds are ignored.
    void take(const Trace& trace, std::int64_t time_ns);

    // In order. There is always a first.
    [[nodiscard]] std::span<const Stay> stays_of(AccountId account) const;
    // While it is on its way, that is still the giver.
    [[nodiscard]] std::uint32_t shard_at(AccountId account, std::int64_t time_ns) const;
    [[nodiscard]] std::uint32_t last_shard_of(AccountId account) const {
        return stays_of(account).back().shard;
    }
    [[nodiscard]] std::uint32_t first_shard_of(AccountId account) const {
        return start_.first_shard_of(account);
    }
    [[nodiscard]] std::uint64_t moves() const;

private:
    Placement start_;
    std::vector<Stay> unmoved_;  // By shard.
    std::map<AccountId, std::vector<Stay>> moved_;
};

}  // namespace headroom::audit
