// What a gateway holds for one account's open orders, in enough detail to value them again.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace headroom {

struct OpenLotsQuery {
    static constexpr MessageType type = 610;
    AccountId account{};
};

// An order's, or those that a pending amend adds to it.
struct OpenLots {
    Price price;
    Money unit_charge;  // They never hold less, whatever prices do.
    std::int32_t lots = 0;
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t padding[7]{};
};

struct OpenLotsView {
    static constexpr MessageType type = 611;
    static constexpr std::size_t rows_max = 1 << 16;
    AccountId account{};
    Incarnation incarnation{};
    std::uint8_t is_whole = 0;  // Otherwise there are too many, and it has none.
    Money used;                 // Of its budget. The rest of what they need is slack.
    std::vector<OpenLots> rows;
};

}  // namespace headroom
