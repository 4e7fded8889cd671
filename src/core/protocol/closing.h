// What a reduce-only order may close: one side of one instrument in one account.
#pragma once

#include "base/units.h"

namespace headroom {

inline constexpr Quantity any_quantity = INT64_MAX;

struct ClosingKey {
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;  // The order's.
    std::uint8_t padding[7]{};

    friend constexpr auto operator<=>(const ClosingKey&, const ClosingKey&) = default;
};

struct Closable {
    ClosingKey key;
    Quantity quantity = 0;
};

}  // namespace headroom
