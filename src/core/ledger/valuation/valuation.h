// How much an account's gateways may hold between them, in each scenario.
//
//   room[s] = limit + slack[s] - unabsorbed fills[s] - adopted orders[s] - what prices have cost[s]
//
// The first two come from a completed run and nothing else, and prices can only take room away.
#pragma once

#include "ledger/valuation/run_moves.h"

namespace headroom::ledger {

// A room without what prices have cost.
struct ByRun {
    double least = 0;
    double least_without_adopted = 0;
    std::array<double, probe_count> probes{};
};

// A room with no open order in it.
struct Unloaded {
    model::Losses by_run{};
    model::Losses present{};   // As a new run would find it, at the best of all jumps.
    double lost_on_fills = 0;  // The most that prices can have taken through the fills.
    model::GroupSums groups;   // With the fills,
    model::GroupSums loaded;   // and with the ledger's own open orders too.
};

struct Valuation {
    ByRun by_run;
    // How much of a deficit orders may use. What adopted orders add to one can end with a cancel
    // that no gateway hears of, so it is left out.
    double depth_max = 0;
    double prospect = 0;  // About the least room that a new run would find.
    double hope = 0;      // The most room that jumps hide in any scenario, if they are false,
    double deficit_at_best = HUGE_VAL;  // and the positions' deficit then.
    double rebound = 0;                 // What closed lots seem to have lost.
    double unseen = 0;                  // Room that a later valuation may find,
    double overstated = 0;              // and what none can take out of an upper bound.
    double withheld = 0;                // The part of that which fills have gained.
    double let_pass = 0;                // What prices have cost, if they are inside the threshold.
    double largest_move = 0;            // As in Moved.
    // In deficit the room has been cut to fit that deficit, so only a valuation can take in a fill.
    bool is_cut = false;
    bool has_doubts = false;  // Something has a wide span.
    bool has_guesses = false;
    model::Losses room{};
};

// The `exposure` and `moves` must be those of the account's last valuation, or new.
void value(const Basis& basis, Marks& marks, RunMoves& moves, Exposure& exposure,
           Valuation& valuation, Unloaded* unloaded);

// What lots that the run did not see lose in each cell, had they cost nothing. It adds them to the
// exposure.
model::CellLosses value_lots(InstrumentId id, const Contract& contract, double lots, bool is_capped,
                             Marks& marks, Exposure& exposure, bool is_exact = false);

// Exactly. A cap turns a lower bound on equity into too much room.
double worth_of(const Contract& contract, double lots, const Marks& marks);

}  // namespace headroom::ledger
