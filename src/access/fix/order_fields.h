// Which fields an order, a replacement or a cancel may carry.
//
// Skipping a field can turn a request into another one: an option that is named by its root, strike
// and maturity becomes the stock. Nobody can list every such field, private ones least of all. So
// the list is of those that are honoured or change nothing, and any other is refused.
#pragma once

#include "base/result.h"
#include "fix/codec.h"
#include "frontend/backend.h"

namespace headroom::fix {

// `symbol` is the order's. An error names the tags.
Result<> check_fields(const Incoming& request, std::string_view symbol, frontend::Backend& backend);

}  // namespace headroom::fix
