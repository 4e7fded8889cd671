#include "runtime/own_core.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <utility>

namespace headroom::runtime {
namespace {

constexpr Duration look_every = 100ms;
constexpr Duration wait_max = look_every / 4;
// A thread that finds its core shared tries again ever less often.
constexpr Duration pause_max = 30s;

}  // namespace

void OwnCore::look(Instant now) {
    look_at_ = now + look_every;
    cpu_set_t allowed;
    std::int64_t ran_ns = 0;
    std::int64_t waited_ns = 0;
    const bool is_confined = sched_getaffinity(0, sizeof allowed, &allowed) == 0 &&
                             CPU_COUNT(&allowed) <= cores_max_ &&
                             std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
    const Duration wait = Duration{waited_ns} - std::exchange(waited_, Duration{waited_ns});
    const bool is_shared = is_had_ && wait > wait_max;
    if (is_had_) pause_ = is_shared ? std::clamp(4 * pause_, look_every, pause_max) : pause_ / 2;
    if (is_shared) look_at_ = now + pause_;
    is_had_ = is_confined && !is_shared;
}

}  // namespace headroom::runtime
