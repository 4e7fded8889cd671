// A file of positions that is cut short turns them into cash, which no equity shows.
#pragma once

#include "csv/reference_files.h"
#include "operate/plan.h"

namespace headroom::operate {

// Call it once the plan has its adjustments. `after` is the reference data that the plan gives.
void check_positions_are_whole(Plan& plan, const Firm& firm, const csv::Statement& statement,
                               const Reference& after);

}  // namespace headroom::operate
