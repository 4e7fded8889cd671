// Which of the cluster's instruments each of a statement's is.
//
// A symbol won't do. Stocks are renamed, and clearers name an option by its strike, so after a
// split it has a new symbol, which may be the one that another had the day before.
#pragma once

#include "csv/reference_files.h"
#include "operate/plan.h"

namespace headroom::operate {

// By the stated instrument's index, and none for a new one. The plan's days pass before the
// statement's day.
std::vector<std::optional<InstrumentId>> match_instruments(const Firm& firm,
                                                           const csv::Statement& statement,
                                                           const Plan& plan);

}  // namespace headroom::operate
