#pragma once

#include <cstdint>

namespace headroom::history {

// Times in logs with the same clock id can be compared exactly.
struct ClockId {
    std::uint64_t id = 0;             // From the kernel's boot id.
    std::int64_t wall_offset_ns = 0;  // Wall time less elapsed time: a first guess at alignment.
};
ClockId this_machine_clock();

}  // namespace headroom::history
