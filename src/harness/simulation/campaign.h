// Runs many seeds, in child processes, so that a broken invariant costs only its own seed.
#pragma once

#include "base/result.h"

namespace headroom::sim {

struct Campaign {
    std::uint64_t first_seed = 1;
    std::uint64_t seeds = 1;
    unsigned jobs = 1;
    std::uint64_t failures_max = 20;  // No more seeds are started after so many.
};

struct Tally {
    std::uint64_t seeds = 0;
    std::uint64_t failures = 0;
    std::uint64_t orders = 0;
    std::uint64_t approved = 0;
    std::uint64_t faults = 0;
    std::uint64_t reclaims = 0;
    std::uint64_t takeovers = 0;
    std::uint64_t moves = 0;
    std::uint64_t simulated_ms = 0;
};

// Prints each failure, with its seed, to standard output. Call it while there is only one thread.
Result<Tally> run_campaign(const Campaign& campaign);

}  // namespace headroom::sim
