// An amount of money in each scenario, and a slope, as they are lent and returned.
#pragma once

#include "protocol/slack.h"

namespace headroom {

// The step is a power of two, so every amount is a float, and sums of them in doubles are exact.
struct ByScenario {
    static constexpr double steps_max = UINT16_MAX;

    float step = 0;
    float slope = 0;
    std::array<std::uint16_t, scenarios_max> steps{};

    [[nodiscard]] float operator[](std::size_t scenario) const {
        return step * static_cast<float>(steps[scenario]);
    }
    [[nodiscard]] bool empty() const { return step == 0 && slope == 0; }
    friend bool operator==(const ByScenario&, const ByScenario&) = default;
};

}  // namespace headroom
