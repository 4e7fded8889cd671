// The real clocks.
#pragma once

#include <ctime>

#include "base/units.h"

namespace headroom::runtime {

inline std::int64_t read_clock_ns(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// CLOCK_BOOTTIME keeps counting while the machine is suspended, so a lease runs out then too.
inline Instant now() { return Instant{Duration{read_clock_ns(CLOCK_BOOTTIME)}}; }

// Nanoseconds since 1970, for records that people read.
inline std::int64_t wall_ns() { return read_clock_ns(CLOCK_REALTIME); }

}  // namespace headroom::runtime
