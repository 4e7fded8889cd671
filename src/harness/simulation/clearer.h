// Firms' own models that give arrays, and the seeds' drill under them.
#pragma once

#include "simulation/traders.h"

namespace headroom::sim {

enum class Clearer : std::uint8_t {
    span,  // Each sector is scanned, with a charge for spreads and a minimum for short options.
    tims,  // Ranges are uneven, gains offset in part, and every option has a minimum.
    var,   // The third worst of many days, in which each name moves by itself.
};

void set_clearer(Blueprint& blueprint, Clearer clearer);

// In a still market, an order that surely fits must pass. Then all gateways rush at what is left.
Result<> rush_under_a_clearer(Cluster& cluster, const Traders& traders, Random& random);

}  // namespace headroom::sim
