#pragma once

#include "protocol/node.h"

namespace headroom {

// From a gateway to an adapter, just ahead of each ExchangePing, once a symbol has changed. An
// adapter that knows fewer turns would send orders under former symbols, and so gives no answer.
struct NamesInUse {
    static constexpr MessageType type = 677;
    std::uint32_t turns = 0;  // As in Extent.
};

}  // namespace headroom
