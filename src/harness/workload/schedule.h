// The rows of a workload, whether generated or read from a folder. Times count from its start.
#pragma once

#include <functional>

#include "base/units.h"

namespace headroom::workload {

// A recorded day holds orders for names that nobody knows. They are played, and must be blocked.
inline constexpr AccountId unknown_account{UINT32_MAX};
inline constexpr InstrumentId unknown_instrument{UINT32_MAX};

struct ScheduledOrder {
    std::int64_t time_us = 0;
    Price price = market_price;
    std::uint64_t venue_data = 0;  // See venue/script.h.
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    Side side : 2 = Side::buy;
    std::uint8_t legs_before : 3 = 0;  // As in Handling.
    std::uint8_t legs_after : 3 = 0;
    std::uint8_t retries : 7 = 0;  // How often the client sends it again, under the same id.
    bool amends : 1 = false;       // It replaces the gateway's last approval with this handle.
    std::uint16_t handle = 0;      // Zero is none.

    friend bool operator==(const ScheduledOrder&, const ScheduledOrder&) = default;
};
static_assert(sizeof(ScheduledOrder) == 40);

struct ScheduledTick {
    std::int64_t time_us = 0;
    Price price;
    InstrumentId underlying{};  // Or an option, whose price is its volatility.
    std::uint32_t padding = 0;

    friend bool operator==(const ScheduledTick&, const ScheduledTick&) = default;
};

using OrderSink = std::function<void(std::uint32_t gateway, const ScheduledOrder&)>;
using TickSink = std::function<void(const ScheduledTick&)>;

}  // namespace headroom::workload
