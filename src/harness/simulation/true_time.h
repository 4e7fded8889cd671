// The one clock of a simulated history.
#pragma once

#include "base/units.h"

namespace headroom::sim {

// A history takes zero for "no time", so the world's start is recorded as a later one.
constexpr Instant history_time(Duration world_time) { return Instant{10s + world_time}; }
constexpr std::int64_t history_ns(Duration world_time) { return nanos(history_time(world_time)); }

}  // namespace headroom::sim
