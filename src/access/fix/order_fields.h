// Which fields an order, a replacement or a cancel may carry.
//
// Skipping a field can turn a request into another one: a pegged order becomes a market order.
// Nobody can list every such field, private ones least of all. So
// the list is of those that are honoured or change nothing, and any other is refused.
#pragma once

#include "base/result.h"
#include "fix_codec/codec.h"

namespace headroom::fix {

// An error names the tags.
Result<> check_fields(const Incoming& request);

}  // namespace headroom::fix
