// Operators' requests to a venue's adapter: venue-list, venue-end and venue-dismiss.
#pragma once

#include "operate/changes.h"

namespace headroom::operate {

[[nodiscard]] bool is_for_adapter(std::string_view action);
// It needs no ledger. Ending an order frees its charge, and dismissing a report lifts a stop.
Result<ChangeReport> ask_adapters(const config::ClusterFile& file, runtime::Client& client,
                                  const Request& request);

}  // namespace headroom::operate
