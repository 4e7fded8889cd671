// Whether an account's open orders, valued one by one, are beyond its room, and which must go.
//
// They must be beyond both the run's room and the room at present prices. So neither a fall since
// the run nor a gain that it has not seen cancels anything.
#pragma once

#include "ledger/prices/room.h"
#include "protocol/deficit.h"

namespace headroom::ledger {

struct Ruling {
    double excess = 0;  // Above zero in a deficit.
    std::uint8_t scenario = 0;
    // Without these it is no deeper than the positions alone make it.
    std::vector<Token> cancels;
};

enum class Prices : std::uint8_t {
    count,
    excused,  // What they have added to orders and cost fills is left out.
};

// `orders` are newest first.
Ruling judge(const Basis& basis, Marks& marks, std::span<const RestingOrder> orders, Prices prices);

}  // namespace headroom::ledger
