// A history holds no change of reference data, so a night comes after the audit, and has a judge of
// its own.
#pragma once

#include "simulation/faults.h"

namespace headroom::sim {

// Under faults, closes the day, loads a split, new scan ranges and a statement's differences, and
// opens the next, while clients go on sending orders. None may pass at night or beyond the new
// limits, and the books must have changed exactly once. All orders must have ended.
Result<> play_night(Cluster& cluster, const Traders& traders, Faults& faults, Random& random);

}  // namespace headroom::sim
