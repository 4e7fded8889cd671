#pragma once

#include "base/serial_map.h"
#include "model/lot.h"
#include "protocol/budget.h"

namespace headroom::gateway {

// There are millions, so it has nothing that only a pending amend needs, and not its own serial.
struct alignas(64) OpenOrder {
    Money unit_charge;  // Its token's.
    InstrumentId instrument{};
    AccountId account : account_place_bits{};
    Side side : 1 = Side::buy;
    bool amending : 1 = false;
    bool closes : 1 = false;    // Its open quantity holds as much of the right to close.
    bool is_short : 1 = false;  // It has either mark.
    bool is_option : 1 = false;
    bool is_counted : 1 = false;  // In its account's tally, if that still counts.
    bool is_doubted : 1 = false;
    model::Way way : 2 = model::fall;
    std::int32_t quantity = 0;
    std::int32_t filled = 0;

    // The rest belongs to Claims, as do the last four flags.
    Price price;
    Money held;  // For one lot.
    std::int32_t lots = 0;
    std::uint32_t row : 26 = 0;  // Among its account's.
    VenueId venue : 6 = usual_venue;
    std::uint32_t slot : 31 = 0;  // As in its row, which it saves waiting for.
    bool is_leg : 1 = false;      // Its spread is counted by scenario in its place.
    float figure = 0;    // At its mark: an option's volatility, or else its model::range_of().
    float overheld = 0;  // As in its Share.
    SerialMap::Place option_losses = SerialMap::none;

    [[nodiscard]] Quantity open() const { return std::max(quantity - filled, 0); }
    [[nodiscard]] ClosingKey key(Right right) const { return {account, instrument, side, right}; }
    [[nodiscard]] ClosingKey key_to_trade() const { return key(right_to_trade(is_short)); }
};
static_assert(sizeof(OpenOrder) == 64);

}  // namespace headroom::gateway
