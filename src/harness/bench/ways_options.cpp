#include "bench/ways_options.h"

#include <set>

namespace headroom::bench {
namespace {

// For the centre and the risk runs.
constexpr std::size_t cores_left_min = 6;
constexpr std::size_t cores_left_to_spare = 2;
// With the agents on their gateways' cores, only risk runs and etcd share these.
constexpr std::uint32_t shared_cores = 3;

std::vector<int> take(std::vector<int>& cpus, std::size_t count) {
    std::vector<int> taken(cpus.end() - std::ptrdiff_t(count), cpus.end());
    cpus.resize(cpus.size() - count);
    return taken;
}

}  // namespace

WaysPlan plan_ways(const WaysOptions& options, config::ClusterFile& file, CoreWishes& wishes,
                   CorePlan& plan) {
    const std::uint32_t gateways = options.via ? file.count(Role::gateway) : 0;
    const std::uint32_t venues = options.has_venues ? file.count(Role::exchange) : 0;
    WaysPlan ways{std::vector(gateways, any_cpu), std::vector(venues, any_cpu)};
    std::vector<int>& free = plan.service_cpus;
    if (options.via) {
        // The echo takes the place of the empty check, and the gateways' cores are dealt anew.
        const std::set<int> returned(plan.check_cpu.begin(), plan.check_cpu.end());
        if (plan.floor_cpu.value_or(any_cpu) != any_cpu) free.push_back(*plan.floor_cpu);
        if (plan.check_cores != 0) free.insert(free.end(), returned.begin(), returned.end());
        plan.floor_cpu.reset();
        plan.check_cpu.assign(gateways, any_cpu);
        plan.check_cores = 0;
        plan.waiting = Waiting::sleep;
    }
    std::size_t needed = 3 * gateways + 2 * venues + cores_left_min;
    if (!options.is_used() || free.size() < needed) return ways;
    // For the threads that write their journals, which would wait behind one that spins.
    const auto one_more_each = [&](std::size_t nodes) {
        if (free.size() < needed + nodes + cores_left_to_spare) return 0;
        needed += nodes;
        return 1;
    };
    const std::size_t adapter_cores = 1 + one_more_each(venues);
    const std::size_t gateway_cores = 2 + one_more_each(gateways);

    for (std::uint32_t index = 0; index < venues; ++index) {
        file.placements[node_name({Role::exchange, index})].cpus = take(free, adapter_cores);
    }
    for (std::uint32_t index = 0; index < gateways; ++index) {
        const std::vector<int> own = take(free, gateway_cores);
        file.placements[node_name({Role::gateway, index})].cpus = own;
        plan.check_cpu[index] = own.front();
    }
    ways = {take(free, gateways), take(free, venues)};
    if (venues != 0) wishes.exchange_cores = 0;
    if (options.via) {
        file.gateway_spin = true;
        plan.waiting = Waiting::spin;
        plan.check_cores = gateway_cores * gateways;
        plan.shared_cores_min = shared_cores;
        plan.risk_cores = std::min(plan.risk_cores, shared_cores);
    }
    plan.risk_cores = std::min<std::uint32_t>(plan.risk_cores, free.size());
    plan.risk_cpus.assign(free.begin(), free.begin() + plan.risk_cores);
    return ways;
}

}  // namespace headroom::bench
