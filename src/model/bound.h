// The part of a run that bound_at() reads later.
#pragma once

#include "model/run.h"

namespace headroom::model {

// Adds a sensitivity to `outcome` for each underlying of the portfolio, in the order of their ids.
void add_sensitivities(const Portfolio& portfolio, Outcome& outcome);

}  // namespace headroom::model
