// Who runs where. An answer is late if its thread is off the core for 50 us, and one scheduler
// slice is far longer, so check threads share cores with nothing but each other.
#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "cluster/cpus.h"

namespace headroom::bench {

// What a check thread does until its next order is due. journal/sharing-cores.md compares them.
enum class Waiting : std::uint32_t { spin, yield, sleep };
const std::map<std::string, Waiting>& waitings_by_name();

inline constexpr int any_cpu = -1;

struct CorePlan {
    std::uint32_t cores = 0;
    Waiting waiting = Waiting::sleep;
    std::vector<int> check_cpu;  // By gateway.
    std::uint32_t check_cores = 0;
    std::optional<int> floor_cpu = any_cpu;  // None if the check threads leave no core to spare.
    std::uint32_t risk_cores = 0;
    // Empty on a machine too small to divide.
    std::vector<int> risk_cpus;
    std::vector<int> service_cpus;       // All the others. Risk runs yield to the services.
    std::uint32_t shared_cores_min = 0;  // So many of those are never set aside.
};

// Zero lets the plan choose.
struct CoreWishes {
    std::uint32_t check_cores = 0;
    std::uint32_t risk_cores = 0;
    std::uint32_t agent_cores = 0;  // Shared with the risk runs.
    std::uint32_t exchange_cores = 0;
    std::uint32_t centre_cores = 0;  // For ledgers, keepers, relays and the feed.
    std::uint32_t lender_cores = 0;
};

// Check threads get the last of `cpus`, and the floor the one before. If the agents' cores are
// given and theirs are not, they get all that the wishes leave.
CorePlan plan_cores(const std::vector<int>& cpus, std::span<const std::uint64_t> orders_by_gateway,
                    CoreWishes wishes = {});

// For one machine of several, which has the gateways that are `here`, or else central roles. Each
// check thread gets a core if that leaves one for its agent.
CorePlan plan_host(const std::vector<int>& cpus, std::span<const std::uint64_t> orders_by_gateway,
                   const std::vector<bool>& here, std::uint32_t check_cores);

std::uint32_t usual_risk_cores(std::uint32_t cores);
inline std::uint32_t risk_slots_for(std::uint32_t cores, std::uint32_t workers) {
    return (cores + workers - 1) / workers;
}

// Takes up to `count` cores from the services, for threads that all gateways wait for. Among 60
// agent threads each would get no more time than one of those. Empty if not even half can be
// spared.
std::vector<int> set_aside_cores(CorePlan& plan, std::uint32_t count);

// Puts the cores that take most device interrupts first, away from the check threads. The kernel
// finishes a disk write on the interrupted core, so a busy thread there delays every sync.
void sort_by_interrupts(std::vector<int>& cpus, std::istream& proc_interrupts);

// Moves up to `count` cores that no other run has claimed to the end of `cpus`, where plan_cores
// puts the check threads. They are this run's until the descriptors close.
std::vector<Descriptor> claim_cores(std::vector<int>& cpus, std::uint32_t count);

// Where the kernel refuses run_on, a run is still valid, and its floor shows the cost.
using cluster::allowed_cpus;
using cluster::run_on;

}  // namespace headroom::bench
