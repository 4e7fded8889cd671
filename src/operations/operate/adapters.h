// Operators' requests to a venue's adapter: venue-list, venue-end and venue-dismiss.
#pragma once

#include "operate/changes.h"

namespace headroom::operate {

// All of them, unless `name` is given. It fails if there is none.
Result<std::vector<NodeId>> find_adapters(const config::ClusterFile& file, const std::string& name);
[[nodiscard]] bool is_for_adapter(std::string_view action);
// Ending an order frees its charge, and dismissing a report lifts a stop. Only their record needs a
// ledger. The receipt has no state if the adapter didn't answer.
Result<ChangeReport> ask_adapters(const config::ClusterFile& file, runtime::Client& client,
                                  const Request& request);

}  // namespace headroom::operate
