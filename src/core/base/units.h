// Time, and arithmetic on the public value types.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <optional>
#include <type_traits>

#include "headroom/types.h"

namespace headroom {

using namespace std::chrono_literals;

// Local elapsed time. It has no now(): a state machine is told the time. Instants of different
// machines can't be compared, and every real one is later than Instant{}.
struct ElapsedTime {
    using duration = Duration;
};
using Instant = std::chrono::time_point<ElapsedTime, Duration>;

constexpr std::int64_t nanos(Instant instant) { return instant.time_since_epoch().count(); }
// For a wait that a caller chose, which may be Duration::max().
constexpr Instant after(Instant start, Duration wait) {
    return start + std::min(wait, Instant::max() - start);
}
constexpr double seconds_in(Duration duration) { return duration.count() * 1e-9; }

// The number behind an id.
template <class Id>
constexpr auto raw(Id id) {
    return static_cast<std::underlying_type_t<Id>>(id);
}

// Tables of instruments go by an id's index. An instrument that is gone leaves that to another, of
// the next generation, so that no id ever means two. Stored ids began with 20 bits of index, so:
//
//   bits 0..19  the index's low bits      bits 20..28  the generation      bit 29  its top bit
inline constexpr int index_bits = 21;
inline constexpr int instrument_id_bits = 30;
inline constexpr std::uint32_t generations_max = 512;

constexpr std::uint32_t index_of(InstrumentId id) {
    return (raw(id) & 0xf'ffff) | (raw(id) >> 9 & 0x10'0000);
}
// Of a number that is no id at all, it is beyond generations_max.
constexpr std::uint32_t generation_of(InstrumentId id) { return raw(id) >> 20 & ~generations_max; }
constexpr InstrumentId instrument_id(std::uint32_t index, std::uint32_t generation) {
    return InstrumentId{(index & 0x10'0000) << 9 | generation << 20 | (index & 0xf'ffff)};
}

// A closed account may leave its place to another too. Tables, and the messages between nodes, go
// by the place. Clients, commands and gateways' records have the *full id*, with the generation.
inline constexpr int account_place_bits = 23;
inline constexpr std::uint32_t account_generations_max = 128;

constexpr std::uint8_t generation_of(AccountId full) {
    return raw(full) >> account_place_bits & (account_generations_max - 1);
}
constexpr AccountId full_id(AccountId place, std::uint8_t generation) {
    return AccountId{std::uint32_t{generation} << account_place_bits | raw(place)};
}
constexpr AccountId without_generation(AccountId full) {
    return AccountId{raw(full) & ~((account_generations_max - 1) << account_place_bits)};
}

// No limit, charge or transfer is larger, which leaves room to add a few without overflow.
inline constexpr Money money_max{1'000'000'000'000'000'000};

// Fills can take cash further, and nobody can refuse a fill. Beyond this it changes no limit.
inline constexpr Money cash_max{4 * money_max.micros};

constexpr double to_double(Money money) { return static_cast<double>(money.micros) * 1e-6; }
constexpr double to_double(Price price) {
    if (price.is_fine()) [[unlikely]]
        return static_cast<double>(price.billionths()) * 1e-9;
    return static_cast<double>(price.micros) * 1e-6;
}

// For sums of amounts that may each be near money_max.
__extension__ using WideMicros = __int128;

// Price::micros is no number to count with, unless the price is a mark. These three are.
constexpr WideMicros billionths_of(Price price) {
    return price.is_fine() ? price.billionths() : WideMicros{price.micros} * 1000;
}
template <class Real>
constexpr Real micros_of(Price price) {
    return price.is_fine() ? static_cast<Real>(price.billionths()) / 1000
                           : static_cast<Real>(price.micros);
}
// What it costs that side: a sale's has its sign turned. It is rounded up.
constexpr std::int64_t micros_paid(Side side, Price price) {
    const std::int64_t sign = side == Side::buy ? 1 : -1;
    if (!price.is_fine()) return sign * price.micros;
    const std::int64_t paid = sign * price.billionths();
    return paid / 1000 + (paid > 0 ? 1 : 0);
}

inline double to_double(WideMicros micros) { return static_cast<double>(micros) * 1e-6; }

constexpr Money operator*(std::int64_t times, Money money) { return {times * money.micros}; }

// Costs round up and budgets round down. Both saturate at money_max.
inline Money money_above(double amount) {
    // A baseline x86-64 has no instruction for std::ceil().
    const double micros = std::clamp(amount * 1e6, -1e18, 1e18);
    const auto whole = static_cast<std::int64_t>(micros);
    return {whole + (static_cast<double>(whole) < micros ? 1 : 0)};
}
inline Money money_below(double amount) { return Money{} - money_above(-amount); }
inline float float_above(double value) {
    return static_cast<float>(value + std::abs(value) * 0x1p-23);
}
inline float float_below(double value) { return -float_above(-value); }
inline Price price_near(double amount) { return {std::llround(amount * 1e6)}; }
// For a mean or a sum of prices. A program that knows of no fine price must not get one.
inline Price price_near(double amount, bool may_be_fine) {
    return may_be_fine && std::abs(amount) < 1 ? price_of_billionths(std::llround(amount * 1e9))
                                               : price_near(amount);
}
// Marks are whole millionths. From a thousandth up, rounding moves one by at most 0.05%.
constexpr bool can_be_mark(Price price) {
    return !price.is_fine() || price >= Price{1000} || price <= Price{-1000};
}

// Sizes come from outside, so overflow is an answer and not a crash.
[[nodiscard]] constexpr std::optional<Money> times(Money unit, Quantity quantity) {
    std::int64_t micros = 0;
    if (__builtin_mul_overflow(unit.micros, quantity, &micros)) return std::nullopt;
    if (micros > money_max.micros || micros < -money_max.micros) return std::nullopt;
    return Money{micros};
}

constexpr Quantity signed_quantity(Side side, Quantity quantity) {
    return side == Side::buy ? quantity : -quantity;
}
// From a table, since a branch on the side would be wrong half of the time.
inline double sign_of(Side side) {
    static constexpr std::array signs{1.0, -1.0};
    return signs[raw(side) & 1];
}

}  // namespace headroom
