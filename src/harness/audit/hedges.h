// What holdings on one underlying lose beyond the sum of their own best cases.
//
// A ledger values them all at one price, so a stock can't have the highest of a while and its put
// the lowest. Their sum has no simple shape, so the range is cut into slices, and only within each
// does every leg take its own best end. That is never more than they lose at some one price.
#pragma once

#include <map>
#include <set>

#include "audit/evidence.h"

namespace headroom::audit {

class Hedges {
public:
    explicit Hedges(const Evidence& evidence) : evidence_(evidence) {}

    // So many lots were held through all of these quotes.
    void set(InstrumentId instrument, Quantity lots, const Box& range);
    // Adds what has changed since the last call.
    void update(ByScenario& losses);

private:
    struct Leg {
        Quantity lots = 0;
        Box range;

        friend bool operator==(const Leg&, const Leg&) = default;
    };
    struct Group {
        std::map<InstrumentId, Leg> legs;
        ByCell added{};
    };

    [[nodiscard]] ByCell beyond_best_cases(const Group& group) const;

    const Evidence& evidence_;
    std::map<InstrumentId, Group> groups_;  // By underlying.
    std::set<InstrumentId> changed_;
};

}  // namespace headroom::audit
