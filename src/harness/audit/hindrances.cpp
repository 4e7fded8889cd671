#include "audit/hindrances.h"

#include <map>

namespace headroom::audit {
namespace {

// From the feed to a relay, to a gateway with orders, to the ledger, and to another gateway.
constexpr std::int64_t hops = 4;
// Links are made again, and a dead gateway is reclaimed, within this many lease terms of a repair.
constexpr std::int64_t aftermath_terms = 3;

std::int64_t way_ns_of(const history::Setup& setup, std::int64_t trip_ns) {
    if (setup.hop_ns < 0) return never;
    const Duration longer_tick = std::max(setup.settings.tick - Settings{}.tick, Duration{});
    return hops * (std::max(setup.hop_ns, trip_ns / 2) + longer_tick.count());
}

}  // namespace

Hindrances::Hindrances(const history::Setup& setup,
                       std::span<const Source<history::TraceRecord>> traces,
                       std::span<const Outage> outages, std::int64_t trip_ns)
    : topology_(setup.settings.topology), way_ns_(way_ns_of(setup, trip_ns)) {
    const std::int64_t term_ns = setup.settings.lease_term.count();
    for (const Outage& outage : outages)
        faults_.emplace_back(outage.from_ns, outage.to_ns + aftermath_terms * term_ns);
    for (const auto& log : traces) {
        std::vector<Stall> stalls;
        std::int64_t total_ns = 0;
        for (const auto& [own_ns, trace] : log.records) {
            const std::int64_t time_ns = own_ns + log.offset_ns;
            if (trace.kind == TraceKind::leading && time_ns > setup.start_ns)
                faults_.emplace_back(time_ns - term_ns, time_ns + term_ns);
            if (trace.kind == TraceKind::stalled)
                stalls.push_back({time_ns - trace.values[0], time_ns, total_ns += trace.values[1]});
        }
        if (!stalls.empty()) stalls_.emplace_back(log.header->node, std::move(stalls));
    }
}

std::int64_t Hindrances::delay_ns(std::optional<std::uint32_t> shard, std::int64_t from_ns,
                                  std::int64_t to_ns) const {
    const auto overlaps = [&](const auto& fault) {
        return fault.first <= to_ns && fault.second >= from_ns;
    };
    if (way_ns_ == never || std::ranges::any_of(faults_, overlaps)) return never;
    // The history does not say which node of each role the news went through.
    std::map<Role, std::int64_t> worst;
    for (const auto& [node, stalls] : stalls_) {
        if (shard && node.role == Role::ledger && node.index < topology_.ledgers &&
            !topology_.rank_of(*shard, node.index))
            continue;
        const auto first = std::ranges::lower_bound(stalls, from_ns, {}, &Stall::to_ns);
        const auto end = std::ranges::upper_bound(stalls, to_ns, {}, &Stall::from_ns);
        if (first >= end) continue;
        const std::int64_t before_ns = first == stalls.begin() ? 0 : first[-1].total_ns;
        worst[node.role] = std::max(worst[node.role], end[-1].total_ns - before_ns);
    }
    return way_ns_ + worst[Role::feed] + worst[Role::prices] + worst[Role::ledger] +
           2 * worst[Role::gateway];
}

}  // namespace headroom::audit
