// Tells a world's narration what gateways and ledgers say to each other about budgets.
#pragma once

#include "world/world.h"

namespace headroom::sim {

void narrate_budgets(World& world, NodeId from, NodeId to, Frame frame);

}  // namespace headroom::sim
