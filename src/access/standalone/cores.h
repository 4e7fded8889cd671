// How a standalone gateway's threads share the cores that the cluster file gives to it alone.
#pragma once

#include <pthread.h>

#include <algorithm>
#include <span>

#include "config/cluster_file.h"

namespace headroom::standalone {

// None if another node of its machine is given any of them.
inline std::vector<int> own_cpus(const config::ClusterFile& file, const std::string& name) {
    const auto own = file.placements.find(name);
    if (own == file.placements.end()) return {};
    const auto host_of = [&](const config::Placement& node) {
        return node.host.empty() ? file.host : node.host;
    };
    for (const auto& [other, node] : file.placements) {
        if (other == name || host_of(node) != host_of(own->second)) continue;
        if (std::ranges::find_first_of(node.cpus, own->second.cpus) != node.cpus.end()) return {};
    }
    return own->second.cpus;
}

// The calling thread gets the first, and all later threads the others. Or the kernel would often
// wake those on the core of the thread that wakes them. Gives one for the agent, if there are
// three.
inline std::optional<int> keep_first_cpu(std::span<const int> cpus) {
    const auto set_of = [](std::span<const int> some) {
        cpu_set_t set;
        CPU_ZERO(&set);
        for (const int cpu : some) CPU_SET(cpu, &set);
        return set;
    };
    pthread_attr_t later;
    if (cpus.size() < 2 || pthread_getattr_default_np(&later) != 0) return std::nullopt;
    const bool has_spare = cpus.size() > 2;
    const cpu_set_t first = set_of(cpus.first(1));
    const cpu_set_t others = set_of(cpus.subspan(has_spare ? 2 : 1));
    cpu_set_t allowed;
    const bool is_done =
        sched_getaffinity(0, sizeof allowed, &allowed) == 0 &&
        std::ranges::all_of(cpus, [&](int cpu) { return CPU_ISSET(cpu, &allowed); }) &&
        pthread_attr_setaffinity_np(&later, sizeof others, &others) == 0 &&
        pthread_setattr_default_np(&later) == 0 && sched_setaffinity(0, sizeof first, &first) == 0;
    pthread_attr_destroy(&later);
    return is_done && has_spare ? std::optional(cpus[1]) : std::nullopt;
}

}  // namespace headroom::standalone
