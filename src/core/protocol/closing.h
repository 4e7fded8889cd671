// Quantities that are escrowed like money, for one side of one instrument in one account.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace headroom {

inline constexpr Quantity any_quantity = INT64_MAX;

enum class Right : std::uint8_t {
    close,  // A reduce-only order needs it.
    trade,  // Any other order needs it, if its account's terms count its lots.
    // Under a firm's model that has no scenarios, it stands in for an order's budget: the ledger
    // has found that these lots raise no margin, or that they fit by the model's arrays. It counts
    // them itself while the right is out.
    cover,
    // No right, but the Bid of the cover beside it. It is kept as a stake, with the two amounts as
    // its totals, so that it is journalled with that cover and ends with it.
    bid,
    sell_short,  // It stands in for `trade` in a sale that is marked short.
    // No lots, but whole units of an account's idle cash. They pay for a buy in place of `trade`,
    // whose lots the gateway then reports as an overdraft. See ledger/allocation/closings_cash.cpp.
    cash,
};

constexpr Right right_to_trade(bool is_short) {
    return is_short ? Right::sell_short : Right::trade;
}
constexpr bool is_to_trade(Right right) {
    return right == Right::trade || right == Right::sell_short;
}
// Each open order counts in at most one such right.
constexpr bool counts_orders(Right right) { return right == Right::close || is_to_trade(right); }

// The unit charge of an order that has cover. Every other order's is higher.
inline constexpr Money covered_charge{1};

// The worst that an order may pay for one unit, in millionths, with a sale's sign turned.
struct Bid {
    static constexpr std::int64_t lowest = -1'000'000'000'000'000;

    std::int64_t price = lowest;
    std::int64_t slip = 0;  // A stop may also pay this much more than the market of its day.

    [[nodiscard]] constexpr bool covers(const Bid& other) const {
        return price >= other.price && slip >= other.slip;
    }
    [[nodiscard]] constexpr Bid with(const Bid& other) const {
        return {std::max(price, other.price), std::max(slip, other.slip)};
    }
    friend constexpr bool operator==(const Bid&, const Bid&) = default;
};

// What the ledger judged cover by. Unspent cover is void once that has changed.
struct CoverGrounds {
    float price = NAN;  // Of the underlying.
    float volatility = 0;
    std::uint16_t is_stopped = 0;  // The account.
    std::uint16_t takes_room = 0;  // Only under a model that gives arrays.
};

struct ClosingKey {
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;  // The order's.
    Right right = Right::close;
    std::uint8_t padding[6]{};

    [[nodiscard]] constexpr ClosingKey with(Right other) const {
        return {account, instrument, side, other};
    }
    friend constexpr auto operator<=>(const ClosingKey&, const ClosingKey&) = default;
};

constexpr ClosingKey cash_of(AccountId account) {
    return {account, any_instrument, Side::buy, Right::cash};
}
inline constexpr Quantity cash_stock_max = INT32_MAX;

struct Closable {
    ClosingKey key;
    Quantity quantity = 0;
    // It leaves out a buy above this price, and a sale below it with its sign turned.
    Price bid_max{INT64_MAX};
};

}  // namespace headroom
