// A generated workload, reduced to what a central check needs, and what became of each order.
#pragma once

#include <vector>

#include "base/units.h"
#include "workload/recipe.h"

namespace headroom::redis {

inline constexpr std::int64_t unanswered = -1;

struct Trade {
    std::int64_t due_ns = 0;  // From the start.
    Money charge;
    Money freed;  // When it ends. The part that fills stays charged.
    std::int64_t answered_ns = unanswered;
    std::uint32_t life_us = 0;
    std::uint32_t account : 31 = 0;
    bool approved : 1 = false;

    [[nodiscard]] std::int64_t ends_ns() const { return answered_ns + life_us * 1000LL; }
};

struct Day {
    std::vector<Money> limits;               // By account.
    std::vector<std::vector<Trade>> trades;  // By gateway, in time order.
};

// Headroom's own model gives the limits and the charges, at opening prices.
Day generate(const workload::Recipe& recipe);

}  // namespace headroom::redis
