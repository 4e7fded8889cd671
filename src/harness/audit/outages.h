// The injected faults, each paired with its repair.
#pragma once

#include "audit/clocks.h"
#include "audit/findings.h"

namespace headroom::audit {

struct Outage {
    history::FaultTarget target{};
    std::uint32_t index = 0;
    history::FaultAction action{};
    std::int64_t from_ns = 0;
    std::int64_t to_ns = never;

    [[nodiscard]] bool hits(history::FaultTarget role, std::uint32_t node) const {
        return target == role && index == node;
    }
    [[nodiscard]] bool overlaps(std::int64_t first_ns, std::int64_t last_ns) const {
        return from_ns <= last_ns && to_ns >= first_ns;
    }
    [[nodiscard]] bool loses_machine() const {
        using enum history::FaultAction;
        return action == wipe || action == rollback || action == power_loss;
    }
    [[nodiscard]] bool ends_process() const {
        return action == history::FaultAction::kill || loses_machine();
    }
};

// Earliest first.
std::vector<Outage> read_outages(const history::History& history, const Clocks& clocks);

// The last repair of any two of the shard's ledgers and keepers that were faulty at one moment of
// the interval, or of that exchange, which is outside the firm: nothing can book a fill that it
// withholds. With no such fault it is `-never`.
std::int64_t unbookable_until_ns(std::span<const Outage> outages, const Topology& topology,
                                 std::uint32_t shard, const history::FillRecord& fill,
                                 std::int64_t from_ns, std::int64_t to_ns);

}  // namespace headroom::audit
