// The adapter's requests as FIX messages, and the venue's messages as its events. It keeps no
// state.
#pragma once

#include "base/result.h"
#include "fix/codec.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

fix::Outgoing message_for(const adapter::Request& request, Price price_step, std::int64_t wall_us);

// Of an ExecutionReport or an OrderCancelReject, with its trade first. Fails if it can't be read.
Result<std::vector<adapter::Event>> events_in(const fix::Incoming& message);

}  // namespace headroom::fix_venue
