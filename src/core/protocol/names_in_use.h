#pragma once

#include "protocol/node.h"
#include "protocol/reference.h"

namespace headroom {

// From a gateway to an adapter, just ahead of each ExchangePing, once a symbol has changed. An
// adapter that knows fewer turns would send orders under former symbols, and so gives no answer.
// It also goes ahead of the first order that may count on a new name, account or instrument.
struct NamesInUse {
    static constexpr MessageType type = 677;
    std::uint32_t turns = 0;  // As in Extent.
    std::uint32_t changes = 0;

    // It grows with each import and each turn.
    static std::uint32_t changes_in(Extent extent) { return extent.listings() + extent.accounts; }
};

}  // namespace headroom
