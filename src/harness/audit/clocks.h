// Puts the logs of several machines on one time line, the driver's.
//
// Wall clocks differ by more than the effects being measured, so they are only a first guess. Each
// cause that precedes its effect on another machine bounds the difference of two clocks; the
// shortest paths through those bounds give every clock a range, and it is set to the middle. A
// driver that read the other clocks before and after the run gives more bounds, in its facts.
#pragma once

#include <map>

#include "history/history.h"

namespace headroom::audit {

// One log. Adding `offset_ns` to its times puts them on the common time line.
template <class Record>
struct Source {
    std::span<const Record> records;
    std::int64_t offset_ns = 0;
    const history::Header* header = nullptr;
};

struct Clocks {
    std::map<std::uint64_t, std::int64_t> offsets_ns;  // By clock id.
    // Two events on gateways, exchanges or ledgers that are further apart are in their true order.
    std::int64_t doubt_ns = 0;
    std::int64_t tape_doubt_ns = 0;  // The same, for a tick and an event on a gateway.
};

Clocks align_clocks(const history::History& history);

template <class Record>
std::vector<Source<Record>> sources_of(const history::History& history, const Clocks& clocks = {}) {
    std::vector<Source<Record>> sources;
    for (const auto& segment : history.segments) {
        const history::Header& header = segment->header();
        if (header.type != Record::type) continue;
        const auto offset = clocks.offsets_ns.find(header.clock.id);
        sources.push_back({segment->records<Record>(),
                           offset == clocks.offsets_ns.end() ? 0 : offset->second, &header});
    }
    return sources;
}

}  // namespace headroom::audit
