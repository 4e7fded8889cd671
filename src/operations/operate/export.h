// The cluster's records as CSV files. A name that ends in .zst is compressed.
//
// Each function gives the number of rows, and its file appears only once it is whole.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// One row for each token, wherever its record turned up: in its own journal, in a later
// incarnation's that salvaged the ring, or only at an exchange.
Result<std::uint64_t> export_approvals(Session& session, const config::Path& file);
// One row for each fill, however often the exchange sent it.
Result<std::uint64_t> export_fills(Session& session, const config::Path& file);
// In the format of positions.csv.
Result<std::uint64_t> export_positions(Session& session, const config::Path& file);

}  // namespace headroom::operate
