// Which of the cluster's instruments each of a statement's is.
//
// A symbol won't do. Stocks are renamed, and clearers name an option by its strike, so after a
// split it has a new symbol, which may be the one that another had the day before. An option's
// terms prove which it is. Nothing but the files' word does that for a stock: see former_names.h.
#pragma once

#include "csv/reference_files.h"
#include "operate/plan.h"

namespace headroom::operate {

// By the stated instrument's index, and none for a new one. The plan's days pass before the
// statement's day. It objects wherever a stock may have changed its symbol.
std::vector<std::optional<InstrumentId>> match_instruments(const Firm& firm,
                                                           const csv::Statement& statement,
                                                           Plan& plan);

}  // namespace headroom::operate
