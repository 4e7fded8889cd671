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

// An amount in each scenario, as journals keep it.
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

}  // namespace headroom
