// A burst far beyond the usual ones, laid over `peak` or a workload that is built on it.
#pragma once

#include "workload/dice.h"
#include "workload/recipe.h"
#include "workload/schedule.h"

namespace headroom::workload {

// The factor on the firm's order rate.
double rush_pace(const Recipe& recipe, std::int64_t time_us);

// Changes when the order ends, and whether it fills. Without a rush it draws nothing.
void apply_rush(const Recipe& recipe, Dice& dice, ScheduledOrder& order);

}  // namespace headroom::workload
