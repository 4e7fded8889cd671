// Plays a generated workload through the shipped nodes on simulated time, and audits it.
#pragma once

#include "audit/findings.h"
#include "ledger/policies.h"
#include "workload/recipe.h"

namespace headroom::storms {

struct Trial {
    workload::Recipe recipe;
    ledger::Policies policies = ledger::best_policies;
    std::uint32_t risk_cores = 8;
    Duration round_trip = 400us;  // Of the network alone.
    Duration tick = Settings{}.tick;
    double jitter = 0;  // Each tick also moves its name by up to this fraction, for good.
    // Cuts a gateway off 50 ms before the shock, and kills a leader 50 ms into it, each for 2 s.
    Duration loan_round_trip{};  // With zero there are no lenders.
    Duration step = 10us;        // Orders and ticks come in batches this far apart.
    bool faults = false;
    // Each ledger node, or each gateway's agent, is held up for this long about every 100 ms.
    Duration ledger_stall{};
    Duration agent_stall{};
    Duration price_grace = Settings{}.price_grace;
};

struct Observed {
    audit::Findings findings;
    // The CPU time of a ledger node's turns in the 100 ms of the fall, ascending.
    std::vector<Duration> storm_turns;
};

Result<Observed> play(const Trial& trial);

}  // namespace headroom::storms
