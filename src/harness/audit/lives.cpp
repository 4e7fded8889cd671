#include "audit/lives.h"

namespace headroom::audit {

using namespace history;

namespace {

void put_in_order(Lease& lease) {
    std::sort(lease.renewals.begin(), lease.renewals.end(),
              [](const auto& a, const auto& b) { return a.granted_ns < b.granted_ns; });
    std::int64_t latest_ns = -never;
    for (auto& renewal : lease.renewals) {
        latest_ns = renewal.requested_ns = std::max(latest_ns, renewal.requested_ns);
    }
}

// The fault that the incarnation never came back from or, with none, its last renewal.
std::int64_t death_of(const Life& life, std::span<const Outage> outages) {
    std::int64_t last_renewed_ns = -never;
    std::int64_t reclaimed_ns = never;
    for (const Lease& lease : life.leases) {
        reclaimed_ns = std::min(reclaimed_ns, lease.reclaimed_ns);
        if (lease.renewals.empty()) continue;
        last_renewed_ns = std::max(last_renewed_ns, lease.renewals.back().granted_ns);
    }
    if (last_renewed_ns == -never) return never;
    for (const Outage& outage : outages) {
        if (!outage.hits(FaultTarget::gateway, gateway_of(life.incarnation))) continue;
        if (outage.action == FaultAction::degrade) continue;
        if (!outage.overlaps(last_renewed_ns, reclaimed_ns)) continue;
        if (outage.ends_process() || reclaimed_ns != never) return outage.from_ns;
    }
    return reclaimed_ns == never ? never : last_renewed_ns;
}

std::int64_t first_answer_ns(const Client& client) {
    if (client.orders.records.empty()) return never;
    return client.orders.records.front().decided_ns + client.orders.offset_ns;
}

Fate find_fate(const Client& client, std::span<const Client> clients,
               std::span<const Outage> outages) {
    const std::int64_t born_ns = first_answer_ns(client);
    std::int64_t salvaged_ns = never;
    for (const Client& next : clients) {
        if (next.gateway() != client.gateway() || next.acknowledgements.empty()) continue;
        if (first_answer_ns(next) <= born_ns) continue;
        const std::int64_t saved_ns = next.acknowledgements.front().second + next.orders.offset_ns;
        // A process that answered nothing may still have acknowledged what it salvaged, earlier.
        if (saved_ns > born_ns) salvaged_ns = std::min(salvaged_ns, saved_ns);
    }
    Fate fate;
    for (const Outage& outage : outages) {
        if (!outage.hits(FaultTarget::gateway, client.gateway())) continue;
        if (outage.to_ns <= born_ns) continue;
        fate.killed |= outage.ends_process();
        fate.ring_lost |= outage.loses_machine() && outage.from_ns < salvaged_ns;
    }
    return fate;
}

void raise(std::optional<std::int64_t>& highest, std::int64_t value) {
    highest = std::max(highest.value_or(0), value);
}

}  // namespace

std::int64_t Lease::requested_ns(std::int64_t granted_by_ns) const {
    const auto after = std::partition_point(
        renewals.begin(), renewals.end(),
        [&](const Renewal& renewal) { return renewal.granted_ns <= granted_by_ns; });
    return after == renewals.begin() ? -never : after[-1].requested_ns;
}

std::int64_t Lease::granted_ns(std::int64_t from_ns) const {
    const auto next = std::ranges::lower_bound(renewals, from_ns, {}, &Renewal::granted_ns);
    return next != renewals.end() ? next->granted_ns : never;
}

std::int64_t Lease::reclaimed_ns_at(std::uint32_t exchange) const {
    std::int64_t first_ns = reclaimed_ns;
    for (const auto& [time_ns, awaited] : partial_reclaims) {
        if ((awaited >> exchange & 1) == 0) first_ns = std::min(first_ns, time_ns);
    }
    return first_ns;
}

std::int64_t Lease::first_reclaimed_ns() const {
    return partial_reclaims.empty()
               ? reclaimed_ns
               : std::min(reclaimed_ns, std::ranges::min(partial_reclaims).first);
}

Lives::Lives(const Topology& topology, const std::vector<Source<TraceRecord>>& traces,
             std::span<const Client> clients, std::span<const Outage> outages)
    : shards_(topology.shards), leaders_(topology.shards) {
    life_of(Incarnation{});
    for (const Client& client : clients) {
        for (const Mark& mark : client.incarnations) life_of(Incarnation{mark.first});
        fates_.push_back(find_fate(client, clients, outages));
    }
    for (const auto& log : traces) {
        for (const TraceRecord& record : log.records) {
            const Trace& trace = record.trace;
            if (log.header->node.role != Role::gateway) {
                read(trace, record.time_ns + log.offset_ns);
            } else if (trace.kind == TraceKind::incarnation_ended) {
                life_of(static_cast<Incarnation>(trace.values[0])).saved_at_end = trace.values[1];
            }
        }
    }
    for (Life& life : lives_) {
        for (Lease& lease : life.leases) put_in_order(lease);
        life.death_ns = death_of(life, outages);
    }
}

Life& Lives::life_of(Incarnation incarnation) {
    const auto [entry, is_new] = numbers_.try_emplace(raw(incarnation), lives_.size());
    if (is_new) lives_.push_back({incarnation, std::vector<Lease>(shards_)});
    return lives_[entry->second];
}

void Lives::read(const Trace& trace, std::int64_t time_ns) {
    if (trace.subject >= shards_) return;
    const auto lease = [&]() -> Lease& {
        return life_of(static_cast<Incarnation>(trace.values[0])).leases[trace.subject];
    };
    if (trace.kind == TraceKind::lease_renewed) {
        lease().renewals.push_back({time_ns, trace.values[1]});
    } else if (trace.kind == TraceKind::reclaimed && trace.values[1] != 0) {
        lease().partial_reclaims.emplace_back(time_ns, trace.values[1]);
    } else if (trace.kind == TraceKind::reclaimed) {
        lease().reclaimed_ns = std::min(lease().reclaimed_ns, time_ns);
    } else if (trace.kind == TraceKind::leading) {
        leaders_[trace.subject].emplace(time_ns, trace.values[0]);
    }
}

std::optional<std::int64_t> Lives::reclaim_ns_max() const {
    std::optional<std::int64_t> longest;
    for (const Life& life : lives_) {
        for (const Lease& lease : life.leases) {
            if (lease.reclaimed_ns == never || life.death_ns == never) continue;
            raise(longest, lease.reclaimed_ns - life.death_ns);
        }
    }
    return longest;
}

bool Lives::renewed_between(std::uint32_t shard, std::int64_t from_ns, std::int64_t to_ns) const {
    return from_ns < to_ns && std::any_of(lives_.begin(), lives_.end(), [&](const Life& life) {
               return life.leases[shard].requested_ns(to_ns - 1) >
                      life.leases[shard].requested_ns(from_ns);
           });
}

// A new leader reads its gateways' first reports and reviews its accounts before it grants.
std::int64_t Lives::first_grant_ns(std::uint32_t shard, std::int64_t leading_ns) const {
    std::int64_t first = never;
    for (const Life& life : lives_)
        first = std::min(first, life.leases[shard].granted_ns(leading_ns));
    return first;
}

std::int64_t Lives::last_grant_ns(const LeaderChange& failover, std::span<const Outage> outages,
                                  std::int64_t end_ns) const {
    std::int64_t last = failover.first_grant_ns;
    for (const Life& life : lives_) {
        const Lease& lease = life.leases[failover.shard];
        if (lease.granted_ns(-never) > failover.fault_ns || life.death_ns < failover.fault_ns)
            continue;
        const std::int64_t granted_ns = lease.granted_ns(failover.first_grant_ns);
        const bool is_faulty = std::ranges::any_of(outages, [&](const Outage& outage) {
            return outage.hits(FaultTarget::gateway, gateway_of(life.incarnation)) &&
                   outage.overlaps(failover.fault_ns, granted_ns);
        });
        if (!is_faulty) last = std::max(last, granted_ns != never ? granted_ns : end_ns);
    }
    return last;
}

std::vector<LeaderChange> Lives::failovers(std::span<const Outage> outages,
                                           std::int64_t end_ns) const {
    std::vector<LeaderChange> found;
    for (const Outage& outage : outages) {
        if (outage.target != FaultTarget::ledger || outage.action == FaultAction::degrade) continue;
        for (std::uint32_t shard = 0; shard < shards_; ++shard) {
            const auto& terms = leaders_[shard];
            const auto next = terms.upper_bound(outage.from_ns);
            if (next == terms.begin() || next == terms.end()) continue;
            if (std::prev(next)->second != outage.index) continue;
            // A leader that rode out a pause or a cut never died.
            if (!outage.ends_process() && renewed_between(shard, outage.to_ns, next->first))
                continue;
            const std::int64_t granted_ns = first_grant_ns(shard, next->first);
            LeaderChange& failover = found.emplace_back(
                LeaderChange{shard, outage.ends_process(), outage.from_ns,
                             granted_ns != never ? granted_ns : std::max(next->first, end_ns)});
            failover.last_grant_ns = last_grant_ns(failover, outages, end_ns);
        }
    }
    return found;
}

}  // namespace headroom::audit
