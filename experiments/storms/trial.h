// Plays a generated workload through the shipped nodes on simulated time, and audits it.
#pragma once

#include <filesystem>

#include "audit/findings.h"
#include "ledger/policies.h"
#include "protocol/price_cause.h"
#include "workload/recipe.h"

namespace headroom::storms {

struct Trial {
    workload::Recipe recipe;
    std::filesystem::path folder;  // If set, it is played for the recipe's length.
    std::uint32_t one_in = 1;  // Only one account in so many trades, in the whole firm's market.
    ledger::Policies policies = ledger::best_policies;
    std::uint32_t risk_cores = 8;
    Duration round_trip = 400us;  // Of the network alone.
    Duration centre_trip{};       // More, on the ledgers' links.
    Duration tick = Settings{}.tick;
    double jitter = 0;           // Each tick also moves its name by up to this fraction, for good.
    Duration loan_round_trip{};  // With zero there are no lenders.
    bool lenders_spin = true;
    Duration step = 10us;  // Orders and ticks come in batches this far apart.
    // Cuts a gateway off 50 ms before the shock, and kills a leader 50 ms into it, each for 2 s.
    bool faults = false;
    // Each ledger node, or each gateway's agent, is held up for this long about every 100 ms.
    Duration ledger_stall{};
    Duration agent_stall{};
    Duration relay_stall{};
    // Each agent, or each ledger node, gets its core only at gaps between these two.
    std::array<int, 2> agent_turn_ms{};
    std::array<int, 2> leader_turn_ms{};
    std::array<double, 2> long_waits{};  // This part of the gaps has so many ms more, on average.
    int late_ms_a_second = 1000;  // With less, all are late together in one spell each second.
    Duration blind_max = Settings{}.blind_max;
    Duration price_grace = Settings{}.price_grace;
};

// Between ledgers and gateways, while the workload plays.
struct Chatter {
    std::uint64_t messages_in = 0;
    std::uint64_t messages_out = 0;
    std::uint64_t asks = 0;    // Datagrams to lenders, but for pings.
    std::uint64_t usages = 0;  // These are entries in those messages.
    std::uint64_t budgets = 0;
    std::uint64_t recalls = 0;
    std::uint64_t stocks = 0;
    std::uint64_t terms = 0;                              // And sheets.
    std::map<std::string_view, std::uint64_t> bytes_out;  // By the part of a message.
    Duration ledger_time{};  // Real time in all ledger nodes, standbys too.
};

struct Observed {
    audit::Findings findings;
    // The CPU time of a ledger node's turns in the 100 ms of the fall, ascending.
    std::vector<Duration> storm_turns;
    Chatter chatter;
    PriceCauseCounts price_moves{};
    Duration one_round{};  // What the risk cores need to run every account once.
};

Result<Observed> play(const Trial& trial);

}  // namespace headroom::storms
