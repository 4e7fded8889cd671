// Reads who is behind a request, and what else of it goes on to the venue.
#pragma once

#include "base/result.h"
#include "fix_codec/codec.h"
#include "headroom/labels.h"

namespace headroom::fix {

// For an order or a replacement. It fails on a value that would reach the venue cut short.
Result<> read_order_labels(const Incoming& request, Labels& labels);
// For a cancel or a mass cancel, which nothing may hold up.
Labels cancel_labels(const Incoming& request);
// See protocol/instructions.h.
bool has_instructions(const Labels& labels);

}  // namespace headroom::fix
