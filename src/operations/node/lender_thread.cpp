#include "node/lender_thread.h"

#include <sched.h>

#include "cluster/cpus.h"
#include "runtime/clock.h"
#include "runtime/quiet_thread.h"

namespace headroom::node {
namespace {

// Asks come in bursts, so even one that sleeps stays awake for a moment.
constexpr Duration awake_time = 100us;
// It notices a stop or a new term this soon, if no ask wakes it first.
constexpr Duration sleep_max = 50ms;
// The lenders of several nodes may share a core, and a busy one would keep it for milliseconds.
constexpr int asks_per_turn_max = 8;

}  // namespace

std::jthread start_lender(ledger::Lender& lender, runtime::Datagrams& datagrams,
                          const std::vector<int>& cpus) {
    return runtime::start_quiet_thread([&lender, &datagrams, cpus](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "hr-lender");
        cluster::run_on(cpus);
        int served = 0;
        for (Instant asked_at; !stop.stop_requested();) {
            const bool spins = lender.spins && lender.leads();
            if (spins) datagrams.attend();
            if (lender.serve(datagrams)) {
                if (!spins) asked_at = runtime::now();
                if (spins && ++served % asks_per_turn_max == 0) sched_yield();
            } else if (spins || runtime::now() - asked_at < awake_time) {
                served = 0;
                sched_yield();
            } else {
                datagrams.wait(sleep_max);
            }
        }
    });
}

}  // namespace headroom::node
