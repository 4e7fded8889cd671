// The lives of gateways and of ledger leaders: leases, deaths, reclaims and failovers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "audit/clients.h"
#include "audit/outages.h"

namespace headroom::audit {

// One incarnation, as one shard saw it.
struct Lease {
    struct Renewal {
        std::int64_t granted_ns = 0;
        std::int64_t requested_ns = 0;  // The latest so far, on the gateway's own clock.
    };
    std::vector<Renewal> renewals;
    std::int64_t reclaimed_ns = never;
    // Before that, it was reclaimed at these instants but for its orders at these exchanges.
    std::vector<std::pair<std::int64_t, std::uint32_t>> partial_reclaims;

    [[nodiscard]] std::int64_t reclaimed_ns_at(std::uint32_t exchange) const;
    [[nodiscard]] std::int64_t first_reclaimed_ns() const;  // At any exchange.
    // Of the first renewal from then on, or never.
    [[nodiscard]] std::int64_t granted_ns(std::int64_t from_ns) const;
    // The request behind the newest lease granted by then, or -never.
    [[nodiscard]] std::int64_t requested_ns(std::int64_t granted_by_ns) const;
};

struct Life {
    Incarnation incarnation{};
    std::vector<Lease> leases;  // By shard.
    std::int64_t death_ns = never;
    // If its process outlived it, the last serial that it saved itself.
    std::uint64_t saved_at_end = UINT64_MAX;
};

// What became of the process behind a Client.
struct Fate {
    bool killed = false;
    bool ring_lost = false;  // Its machine was lost before a successor had saved anything.
};

class Lives {
public:
    Lives(const Topology& topology, const std::vector<Source<history::TraceRecord>>& traces,
          std::span<const Client> clients, std::span<const Outage> outages);

    // Zero stands for every incarnation that no client and no shard knows.
    [[nodiscard]] std::uint32_t number_of(Incarnation incarnation) const {
        const auto found = numbers_.find(raw(incarnation));
        return found == numbers_.end() ? 0 : found->second;
    }
    [[nodiscard]] const Life& operator[](std::uint32_t number) const { return lives_[number]; }
    [[nodiscard]] std::size_t size() const { return lives_.size(); }
    [[nodiscard]] Fate fate_of(std::size_t client) const { return fates_[client]; }

    [[nodiscard]] std::optional<std::int64_t> reclaim_ns_max() const;
    [[nodiscard]] std::vector<LeaderChange> failovers(std::span<const Outage> outages,
                                                      std::int64_t end_ns) const;

private:
    Life& life_of(Incarnation incarnation);
    void read(const Trace& trace, std::int64_t time_ns);
    [[nodiscard]] bool renewed_between(std::uint32_t shard, std::int64_t from_ns,
                                       std::int64_t to_ns) const;
    [[nodiscard]] std::int64_t first_grant_ns(std::uint32_t shard, std::int64_t leading_ns) const;
    [[nodiscard]] std::int64_t last_grant_ns(const LeaderChange& failover,
                                             std::span<const Outage> outages,
                                             std::int64_t end_ns) const;

    std::uint32_t shards_;
    std::vector<Life> lives_;
    boost::unordered_flat_map<std::uint64_t, std::uint32_t> numbers_;
    std::vector<Fate> fates_;
    std::vector<std::multimap<std::int64_t, std::uint32_t>> leaders_;  // By shard, then time.
};

}  // namespace headroom::audit
