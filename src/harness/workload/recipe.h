// Everything that decides a generated workload. Equal recipes give equal rows.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"

namespace headroom::workload {

enum class Kind : std::uint8_t {
    peak,
    fragmentation,
    shock,
    chaos,
    day,
    tight,
    full,
    hostile,
    large,
    spreads
};

enum class ShockShape : std::uint8_t {
    market,      // All prices fall within 100 ms.
    sector,      // Those of the busiest sector do.
    name,        // The busiest underlying falls four times as far.
    drift,       // All prices fall slowly, over a third of the run.
    second_leg,  // They fall, and half a second later fall as far again.
    rebound,     // They fall, and half a second later come back.
    hover,       // They keep crossing 2%.
    bad_print,   // The busiest underlying prints six times as far down, for a millisecond.
    gap,         // The busiest sector is halted for a second, and reopens twice as far down.
};

// The first three come a third of the way in, like a shock.
enum class Rush : std::uint8_t {
    none,
    bell,     // Hardly any orders, and then eight times the usual rate at once.
    requote,  // Each second, all resting orders are cancelled, and new ones flood in.
    fills,    // Resting orders fill at thirty times the usual rate, for 100 ms.
    makers,   // Only for `full`: three market makers at 95% of their limits send half of all.
};

struct Recipe {
    Kind kind = Kind::peak;
    std::uint64_t seed = 1;
    double seconds = 20;
    double orders_per_s = 2'000'000;
    double ticks_per_s = 500'000;
    std::uint32_t gateways = 60;
    std::uint32_t accounts = 12'000;
    std::uint32_t instruments = 0;   // Only for `large`.
    double hot_limit_orders = 2000;  // Fragmentation: the busiest account's limit, in mean orders.
    ShockShape shock_shape = ShockShape::market;
    double shock_fall = 0.05;  // Negative for a rise.
    bool life_speed = false;   // Day: a stretch of it as long as the run, and not all of it.
    Rush rush = Rush::none;
    bool routed = false;  // Clients send each account's orders to its home gateway.

    [[nodiscard]] bool has_shock() const {
        return kind == Kind::shock || kind == Kind::chaos || kind == Kind::large;
    }
    [[nodiscard]] bool has_announcement() const { return kind == Kind::full && seed % 2 == 0; }
    [[nodiscard]] std::int64_t length_us() const {
        return static_cast<std::int64_t>(seconds * 1e6);
    }
    [[nodiscard]] std::int64_t shock_us() const { return length_us() / 3; }
};

// What `large` is by default, for a broker with so many accounts.
Recipe large_recipe(std::uint32_t accounts = 1'000'000);

const std::map<std::string, Kind>& kinds_by_name();
const std::map<std::string, ShockShape>& shock_shapes_by_name();
const std::map<std::string, Rush>& rushes_by_name();

// Names the flag that is out of range.
Result<> validate(const Recipe& recipe);

}  // namespace headroom::workload
