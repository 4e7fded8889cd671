// The cluster's records as CSV files. A name that ends in .zst is compressed.
//
// Each function gives the number of rows, and its file appears only once it is whole.
#pragma once

#include "operate/session.h"
#include "operate/table.h"

namespace headroom::operate {

// Fails for a file that the cluster needs.
Result<> check_export_path(const Session& session, const config::Path& file);
// As write_table(), but it refuses to replace a file that the cluster starts from.
Result<std::uint64_t> write_export(const Session& session, const config::Path& file,
                                   const Header& header,
                                   const std::function<Result<>(Table&)>& fill);

// One row for each token, wherever its record turned up: in its own journal, in a later
// incarnation's that salvaged the ring, or only at an exchange.
Result<std::uint64_t> export_approvals(Session& session, const config::Path& file);
// One row for each fill, however often the exchange sent it.
Result<std::uint64_t> export_fills(Session& session, const config::Path& file);
// In the format of positions.csv.
Result<std::uint64_t> export_positions(Session& session, const config::Path& file);

}  // namespace headroom::operate
