#include "audit/outages.h"

#include "journal/placement.h"

namespace headroom::audit {

using namespace history;

namespace {

bool is_repair(FaultAction action) {
    using enum FaultAction;
    return action == start || action == resume || action == heal;
}

bool is_ended_by(const Outage& outage, FaultAction repair) {
    if (outage.ends_process()) return repair == FaultAction::start;
    if (outage.action == FaultAction::pause) return repair == FaultAction::resume;
    return repair == FaultAction::heal;
}

}  // namespace

std::vector<Outage> read_outages(const History& history, const Clocks& clocks) {
    std::vector<Outage> faults;
    for (const auto& log : sources_of<FaultRecord>(history, clocks)) {
        for (const FaultRecord& fault : log.records) {
            faults.push_back(
                {fault.target, fault.index, fault.action, fault.time_ns + log.offset_ns});
        }
    }
    std::stable_sort(faults.begin(), faults.end(),
                     [](const Outage& a, const Outage& b) { return a.from_ns < b.from_ns; });

    std::vector<Outage> outages;
    for (const Outage& fault : faults) {
        for (Outage& open : outages) {
            if (open.to_ns != never || !open.hits(fault.target, fault.index)) continue;
            const bool dies_paused = open.action == FaultAction::pause && fault.ends_process();
            if (dies_paused || is_ended_by(open, fault.action)) open.to_ns = fault.from_ns;
        }
        if (!is_repair(fault.action)) outages.push_back(fault);
    }
    return outages;
}

std::int64_t unbookable_until_ns(std::span<const Outage> outages, const Topology& topology,
                                 std::uint32_t shard, const FillRecord& fill, std::int64_t from_ns,
                                 std::int64_t to_ns) {
    const journal::Placement keepers(topology, journal::journal_of_shard(shard));
    const auto books_fills = [&](const Outage& outage) {
        return outage.target == FaultTarget::ledger
                   ? topology.rank_of(shard, outage.index).has_value()
                   : outage.target == FaultTarget::keeper &&
                         keepers.copy_on({Role::keeper, outage.index});
    };
    std::int64_t until_ns = -never;
    for (const Outage& one : outages) {
        if (!one.overlaps(from_ns, to_ns)) continue;
        if (one.hits(FaultTarget::exchange, fill.exchange))
            until_ns = std::max(until_ns, one.to_ns);
        for (const Outage& other : outages) {
            if (!books_fills(one) || !books_fills(other) || other.hits(one.target, one.index))
                continue;
            if (other.overlaps(std::max(from_ns, one.from_ns), std::min(to_ns, one.to_ns))) {
                until_ns = std::max({until_ns, one.to_ns, other.to_ns});
            }
        }
    }
    return until_ns;
}

}  // namespace headroom::audit
