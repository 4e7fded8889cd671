// The audit goes by the tape, so a false print that makes room passes it. This drill knows the true
// prices behind the print.
#pragma once

#include "simulation/traders.h"

namespace headroom::sim {

// Prints false prices or volatilities for less than `gain_wait`, perhaps restarts a node meanwhile,
// and has an account take all the room that it is given, at those prints. At the true prices, no
// order may make or deepen a deficit. All orders must have ended, and prices must stand still.
Result<> require_false_prints_to_make_no_room(Cluster& cluster, const Traders& traders,
                                              Random& random);

}  // namespace headroom::sim
