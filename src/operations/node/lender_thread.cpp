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

}  // namespace

std::jthread start_lender(ledger::Lender& lender, runtime::Datagrams& datagrams,
                          const std::vector<int>& cpus) {
    return runtime::start_quiet_thread([&lender, &datagrams, cpus](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "hr-lender");
        cluster::run_on(cpus);
        for (Instant asked_at; !stop.stop_requested();) {
            const bool spins = lender.spins && lender.leads();
            if (spins) datagrams.attend();
            if (lender.serve(datagrams)) {
                asked_at = runtime::now();
            } else if (spins || runtime::now() - asked_at < awake_time) {
                sched_yield();  // The lenders of several nodes may share a core.
            } else {
                datagrams.wait(sleep_max);
            }
        }
    });
}

}  // namespace headroom::node
