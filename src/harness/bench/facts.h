// The report's keys that only the driver knows.
#pragma once

#include "bench/prepare.h"
#include "config/cluster_file.h"

namespace headroom::bench {

// What a run on one machine adds.
struct LocalFacts {
    CorePlan plan;
    std::optional<double> floor_late_ppm;
    Duration set_up{};  // From the command to time 0.
};

// A JSON object for Recorder::write_facts.
std::string facts_json(const Source& source, const config::ClusterFile& file, std::uint64_t orders,
                       std::uint64_t journal_bytes, const std::optional<LocalFacts>& local);

}  // namespace headroom::bench
