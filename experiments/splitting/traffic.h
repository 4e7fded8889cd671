// The orders that every policy is tried on. Accounts fall into classes, which are scored apart.
#pragma once

#include <string>
#include <vector>

#include "protocol/reference.h"
#include "workload/schedule.h"

namespace headroom::splitting {

inline constexpr std::uint32_t gateways = 60;

struct Arrival {
    workload::ScheduledOrder order;  // With `retries`, it is sent again when the refusal says.
    std::uint32_t gateway = 0;
};

struct AccountClass {
    std::string name;
    std::int64_t steady_us = INT64_MAX;  // Its flow stays on the same gateways for this long.
};

struct Traffic {
    Reference reference;
    std::vector<AccountClass> classes;
    std::vector<std::uint32_t> class_of;  // By account.
    std::vector<Arrival> arrivals;        // In time order.
    std::vector<workload::ScheduledTick> ticks;
    int run_slowdown = 1;  // A part of the firm gets only its part of the risk cores.
};

// Empty if there is no such scenario.
Traffic make_traffic(const std::string& scenario, std::uint64_t seed);

}  // namespace headroom::splitting
