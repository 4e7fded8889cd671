// One account's runs and fills: the ledger's traces, checked against the exchanges and the model.
#pragma once

#include "audit/evidence.h"
#include "model/run.h"

namespace headroom::audit {

struct Run {
    std::int64_t id = 0;
    std::int64_t started_ns = never;
    std::vector<std::pair<std::int64_t, Price>> prices;  // And volatilities, by instrument.
    // What the exchanges' own fills imply, at the run's prices. Only for a completed run.
    std::vector<model::Holding> holdings;
};

// A limit that a run gave: computed, or else completed and so in force.
struct Limit {
    std::int64_t time_ns = 0;
    std::uint32_t run = 0;  // Into Story::runs.
    Money limit;
    Money cash;  // As the fills and transfers imply it. Only for a completed run.
    std::int64_t cpu_ns = 0;
    Money transferred;                // Deposits less withdrawals, so far.
    std::int64_t crossed_ns = never;  // When prices first passed the threshold while in force.
    double equity_cap = INFINITY;     // An operator's, if it lowers this limit.
    double margin = 0;                // Only by a model's arrays.
};

struct Fill {
    const history::FillRecord* record = nullptr;
    std::int64_t time_ns = 0;
    std::int64_t saved_ns = never;
    std::uint32_t first_run = UINT32_MAX;  // Into Story::runs. It and all later ones see the fill.
    Money ledger_charge;
    std::uint64_t entry = 0;  // Of its shard's journal.
};

struct Story {
    std::vector<Run> runs;  // Ids ascend.
    std::vector<Limit> computed;
    std::vector<Limit> completed;
    std::vector<Fill> fills;  // By first_run.
    std::map<InstrumentId, Quantity> final_positions;
};

// Finds fill_count, fill_late and wrong_limit.
Story read_story(const Evidence& evidence, AccountId account, Findings& findings);

}  // namespace headroom::audit
