#pragma once

#include "base/serial_map.h"
#include "protocol/budget.h"

namespace headroom::gateway {

// There are millions, so it has nothing that only a pending amend needs, and not its own serial.
struct OpenOrder {
    Money unit_charge;  // Its token's.
    AccountId account{};
    InstrumentId instrument : 29 {};
    Side side : 1 = Side::buy;
    bool amending : 1 = false;
    bool closes : 1 = false;  // Its open quantity holds as much of the right to close.
    std::int32_t quantity = 0;
    std::int32_t filled = 0;

    // These belong to Claims: its place in its instrument's list, and the account's next orders.
    std::uint32_t entry = 0;
    SerialMap::Place older = SerialMap::none;
    SerialMap::Place newer = SerialMap::none;

    [[nodiscard]] Quantity open() const { return std::max(quantity - filled, 0); }
    [[nodiscard]] ClosingKey key() const { return {account, instrument, side}; }
};
static_assert(sizeof(OpenOrder) == 40);

}  // namespace headroom::gateway
