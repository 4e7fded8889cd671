// The report's keys that only the driver knows.
#pragma once

#include "bench/hosts.h"
#include "bench/mock_network.h"
#include "bench/prepare.h"
#include "bench/settle.h"
#include "config/cluster_file.h"

namespace headroom::bench {

// What `bench` knows, and `settle` does not.
struct RunFacts {
    CorePlan plan;                          // Of the first machine.
    Duration set_up{};                      // From the command to time 0.
    std::vector<Hosts::Lead> leads_before;  // Of the other machines' clocks, with idle links.
    std::vector<Hosts::Lead> leads_after;
    MockOptions mock;
    Duration mock_delay{};
    std::vector<Json> machines;  // What each measured.
};

Json workload_of(const Source& source);

// A JSON object for Recorder::write_facts.
std::string facts_json(const Source& source, const config::ClusterFile& file, std::uint64_t orders,
                       const GatewayTotals& totals, const std::optional<RunFacts>& run);

}  // namespace headroom::bench
