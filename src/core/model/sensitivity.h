// The part of a run that bound_at() reads later.
#pragma once

#include "model/run.h"
#include "model/scenarios.h"

namespace headroom::model {

// The grid is one of ratios of a new price to the run's.
inline constexpr double grid_step = 2 * grid_reach / (grid_points - 1);
constexpr double ratio_at(std::size_t point) {
    return 1 - grid_reach + grid_step * static_cast<double>(point);
}

// Fills in the sensitivities, in the order of their ids, the curves and the common values. `losses`
// are the whole portfolio's.
void add_sensitivities(const Portfolio& portfolio, const Scenarios& scenarios,
                       const ByScenario& losses, Outcome& outcome);

}  // namespace headroom::model
