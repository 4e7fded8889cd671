#include "cluster/cpus.h"

#include <sched.h>

namespace headroom::cluster {

std::vector<int> allowed_cpus() {
    cpu_set_t set{};
    sched_getaffinity(0, sizeof set, &set);
    std::vector<int> cpus;
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
        if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
    }
    return cpus;
}

bool run_on(const std::vector<int>& cpus) {
    cpu_set_t set{};
    for (const int cpu : cpus) CPU_SET(cpu, &set);
    return cpus.empty() || sched_setaffinity(0, sizeof set, &set) == 0;
}

}  // namespace headroom::cluster
