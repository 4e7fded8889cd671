#include "bench/crew.h"

#include <poll.h>
#include <sys/prctl.h>

#include "runtime/clock.h"

namespace headroom::bench {
namespace {

constexpr std::int64_t sleep_ns_max = 1'000'000;

void sleep_for_any(const std::vector<Chore>& chores, std::vector<pollfd>& watched) {
    const std::int64_t now_ns = nanos(runtime::now());
    std::int64_t until_ns = now_ns + sleep_ns_max;
    watched.clear();
    for (const Chore& chore : chores) {
        watched.push_back({chore.descriptor(), POLLIN, 0});
        until_ns = std::min(until_ns, chore.due_ns());
    }
    const timespec length{0, until_ns - now_ns};
    if (until_ns > now_ns) ppoll(watched.data(), watched.size(), &length, nullptr);
}

}  // namespace

void Crew::start(std::vector<Chore> chores, int cpu) {
    threads_.emplace_back([this, cpu, chores = std::move(chores)](const std::stop_token& stop) {
        if (cpu != any_cpu) run_on({cpu});
        prctl(PR_SET_NAME, name_);
        prctl(PR_SET_TIMERSLACK, 1);
        try {
            for (std::vector<pollfd> watched; !stop.stop_requested();) {
                for (const Chore& chore : chores) chore.turn();
                if (cpu == any_cpu) sleep_for_any(chores, watched);
            }
        } catch (const std::exception& error) {
            const std::lock_guard lock(mutex_);
            outcome_ = failure("{}", error.what());
        }
    });
}

Result<> Crew::check() {
    const std::lock_guard lock(mutex_);
    return outcome_;
}

}  // namespace headroom::bench
