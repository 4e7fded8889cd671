// Quantities that are escrowed like money, for one side of one instrument in one account.
#pragma once

#include "base/units.h"

namespace headroom {

inline constexpr Quantity any_quantity = INT64_MAX;

enum class Right : std::uint8_t {
    close,  // A reduce-only order needs it.
    trade,  // Any other order needs it, if its account has a position limit.
};

struct ClosingKey {
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;  // The order's.
    Right right = Right::close;
    std::uint8_t padding[6]{};

    friend constexpr auto operator<=>(const ClosingKey&, const ClosingKey&) = default;
};

struct Closable {
    ClosingKey key;
    Quantity quantity = 0;
};

}  // namespace headroom
