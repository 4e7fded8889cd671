#include "runtime/stall_meter.h"

#include <fstream>
#include <utility>

namespace headroom::runtime {
namespace {

constexpr Duration stall_min = 500us;
// A shorter rest hides too little to be worth a question to the kernel.
constexpr Duration long_rest = 2ms;

std::optional<Duration> time_queued() {
    std::ifstream file("/proc/thread-self/schedstat");
    std::int64_t running_ns = 0;
    std::int64_t queued_ns = 0;
    if (!(file >> running_ns >> queued_ns) || running_ns == 0) return std::nullopt;
    return Duration{queued_ns};
}

}  // namespace

// Only the kernel knows how long a thread that a message woke then waited for its core. If it
// doesn't say, that may have been all of the rest.
std::optional<Trace> StallMeter::end_turn(Instant time) {
    const Duration length = time - std::exchange(ended_at_, time);
    const Duration away = woke_at_ - rested_at_;
    Duration rest = std::min(away, timeout_);
    if (rest >= long_rest) {
        const Duration queued = time_queued().value_or(queued_ + away);
        rest = std::clamp(away - (queued - std::exchange(queued_, queued)), Duration{}, rest);
    }
    if (length - rest < stall_min) return std::nullopt;
    return make_trace(TraceKind::stalled, 0, length.count(), (length - rest).count());
}

}  // namespace headroom::runtime
