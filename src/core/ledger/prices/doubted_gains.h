// The room that prices in doubt would make for an account, by raising equity or lowering margin.
//
// A price is right or wrong for all that is held on its underlying, so a hedge nets there. It nets
// against another name only if most of the market has gone the same way.
#pragma once

#include "ledger/prices/marks.h"

namespace headroom::ledger {

// What a valuation has found since the run.
struct SinceRun {
    const model::Losses& costs;  // Of prices, with all of them believed. A gain is negative.
    double largest_move = 0;     // As in Room.
    bool has_fills = false;
    double over_cap = 0;  // The equity now, less the cap.
};

// Takes from `room` the real losses that doubted gains hide in `costs` or among the fills, and the
// margin that fills are spared. Gives the most that it took from any scenario.
double withhold_doubted_gains(const Basis& basis, const Marks& marks, const SinceRun& since,
                              model::Losses& room);

struct RunInDoubt {
    double gain = 0;   // The most that a run at `ticks` would add to any scenario's room by them.
    double worth = 0;  // The equity that counts, without that.
};
RunInDoubt run_in_doubt(const Basis& basis, const Marks& marks, std::span<const Price> ticks,
                        bool has_valid_run);

}  // namespace headroom::ledger
