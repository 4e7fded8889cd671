// What the start of a day needs of the exchanges and the feed. All of it is repeated.
#pragma once

#include "protocol/node.h"
#include "protocol/revision.h"

namespace headroom {

// From a tool that is about to start this day. A close can't know of a holiday, so orders whose
// last day is before it may still rest. An exchange's books hold it as it came.
struct DayStarts {
    static constexpr MessageType type = 446;
    Date date = Date::unknown;
};
// Those orders have ended, or their cancels stand.
struct EarlierDaysEnded {
    static constexpr MessageType type = 447;
    Date date = Date::unknown;
};

// From a firm's own feed, to the ledgers: the market has left these superseded prices, and has come
// back. Relays keep only the latest price, so a ledger may have seen neither.
struct PricesRevisited {
    static constexpr MessageType type = 448;
    std::vector<UnderlyingPrice> superseded;
};

}  // namespace headroom
