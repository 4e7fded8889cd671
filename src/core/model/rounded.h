// Makes a ByScenario of amount(s), which may be any number type. What is negative becomes zero.
#pragma once

#include <cmath>

#include "model/losses.h"
#include "protocol/by_scenario.h"

namespace headroom::model {

enum class Rounding : std::uint8_t { down, up };

template <class Amount>
headroom::ByScenario rounded(Rounding rounding, Amount amount, double slope = 0) {
    constexpr int exponent_min = -24;
    RoughLosses amounts;
    for_scenarios([amount, &amounts](std::size_t s) {
        const auto each = static_cast<float>(amount(s));
        amounts[s] = each > 0 ? each : 0;
    });
    const float most = largest_of(scenarios_max, [&](std::size_t s) { return amounts[s]; });
    headroom::ByScenario result{.slope = slope > 0 ? float_above(slope) : 0};
    if (most == 0) return result;
    const int exponent =
        std::max(std::ilogb(most / headroom::ByScenario::steps_max) + 1, exponent_min);
    result.step = std::ldexp(1.0F, exponent);
    const float per_step = 1 / result.step;
    const int lift = rounding == Rounding::up ? 1 : 0;
    for_scenarios([per_step, lift, &amounts, &result](std::size_t s) {
        const float steps = amounts[s] * per_step;
        const int whole = static_cast<int>(steps);
        result.steps[s] = whole + (static_cast<float>(whole) < steps ? lift : 0);
    });
    return result;
}

inline float largest(const headroom::ByScenario& amounts) {
    const std::uint16_t steps = vectorised([&] {
        std::uint16_t most = 0;
        for (const std::uint16_t each : amounts.steps) most = each > most ? each : most;
        return most;
    });
    return amounts.step * static_cast<float>(steps);
}

}  // namespace headroom::model
