// The report's `turns`: where the time of each kind of node went.
#pragma once

#include "bench/hosts.h"
#include "runtime/turn_meter.h"

namespace headroom::bench {

// Of the windows that lie between the two instants, to within half of one.
Json summarise_turns(std::span<const runtime::TurnWindow> windows, Instant start, Instant end);

}  // namespace headroom::bench
