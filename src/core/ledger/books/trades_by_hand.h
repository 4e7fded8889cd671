// The day's trades that no fill has booked. An operator books one with `correct`, and an adapter
// counts one whose held report is dismissed. The two may well be the same, so the greater counts.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "protocol/reference.h"

namespace headroom::ledger {

// What a trade takes of the day's limits.
struct DayUse {
    Money value;
    Quantity sold_short = 0;
};

struct TradesByHand {
    struct Row {
        AccountId account{};  // Its full id.
        InstrumentId instrument{};
        std::int64_t sign = 0;
        DayUse corrected;
        DayUse dismissed;
    };
    std::vector<Row> rows;

    // Gives the part that has not been counted yet.
    DayUse add(const Row& more);
};

}  // namespace headroom::ledger
