// Room that an account has in some scenarios only, as a sale of a holding uses.
#pragma once

#include <array>
#include <cstdint>

namespace headroom {

// A model with fewer scenarios repeats its first.
inline constexpr std::size_t scenarios_max = 256;

// Amounts in the few scenarios that the model names as its probes.
inline constexpr std::size_t probe_count = 4;
using Probes = std::array<float, probe_count>;

// What a shard lends of an account's slack. A gateway may use its weight's part of it.
struct Slack {
    static constexpr double steps_max = 255;

    float step = 0;
    std::array<std::uint8_t, scenarios_max> steps{};

    [[nodiscard]] double operator[](std::size_t scenario) const {
        return static_cast<double>(step) * steps[scenario];
    }
    [[nodiscard]] bool empty() const { return step == 0; }
    friend bool operator==(const Slack&, const Slack&) = default;
};

// Slack that one gateway keeps for its open orders, in just the scenarios where they lose. It needs
// no weight, and is lent to no other.
using Earmark = std::array<float, scenarios_max>;
inline constexpr Earmark no_earmark{};

// An account's weights add up to no more than the whole. Like money, they travel as running totals
// that wrap.
using Weight = std::uint16_t;
inline constexpr Weight whole_weight = 1 << 14;

constexpr double part_of(Weight weight) { return static_cast<double>(weight) / whole_weight; }

}  // namespace headroom
