// How many answers the machine alone makes late: the players' loop, with an empty check.
#pragma once

#include <optional>

#include "base/result.h"
#include "bench/stage.h"

namespace headroom::bench {

// Plays the schedules' first `length`, in one process for each gateway on its planned core. Returns
// late answers per million, or nothing if no order falls due. No other thread may be running.
Result<std::optional<double>> measure_floor(const Stage& stage, const CorePlan& plan,
                                            Duration length);

// Writes the plan's seats and waiting policy on the board.
void seat_players(Board& board, const CorePlan& plan);

}  // namespace headroom::bench
