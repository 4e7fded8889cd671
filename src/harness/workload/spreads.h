// The legs of `spreads`, which takes them in place of a part of `peak`'s orders for options.
#pragma once

#include "protocol/spread.h"
#include "workload/market.h"

namespace headroom::workload {

// Empty if the order stays as it is.
ByLeg<ScheduledOrder> draw_legs(Dice& dice, const Market& market, const ScheduledOrder& order);

}  // namespace headroom::workload
