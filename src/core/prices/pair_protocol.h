// What two feeds add to the price protocol.
//
// One feed leads: the relays stream from it. The other stands by. It follows the relays as any
// subscriber does, and answers their pings with an Echo that has its proof, but no place. Once the
// relays ask it to stream, it takes over where the first left off. See journal/two-feeds.md.
#pragma once

#include "prices/protocol.h"

namespace headroom::prices {

// A feed that takes over must go on from the last place that any relay has. A gateway or a ledger
// that had got further refuses all orders until every shard has looked again, which is far worse
// than a wait. So the feed waits up to this long for a relay that it has just heard from, and a
// relay that has turned to it waits longer still before it turns back.
inline constexpr Duration handover_time_max = 120ms;

// A feed that stands by asks a relay to turn to it.
struct Claim {
    static constexpr MessageType type = 306;
    std::uint8_t padding = 0;
};

// From a feed that stands by to each ledger. It replaces the last one.
struct SecondOpinion {
    static constexpr MessageType type = 307;
    static constexpr Duration interval = 100ms;
    static constexpr Duration term = 1s;

    Stamp stamp;                 // Of the contracts that it has been taught.
    std::vector<Tick> disputed;  // Its own figures, where the relays' are far from them.
};

}  // namespace headroom::prices
