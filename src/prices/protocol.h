// What the feed, the relays and their subscribers say to each other.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace headroom::prices {

struct Tick {
    InstrumentId underlying{};
    std::uint32_t padding = 0;
    Price price;
};

}  // namespace headroom::prices
