// A spell of trading under client terms that keep changing, with faults. The audit judges it.
#pragma once

#include "simulation/faults.h"
#include "simulation/traders.h"

namespace headroom::sim {

// It leaves no terms behind.
Result<> trade_under_terms(Cluster& cluster, const Traders& traders, Faults& faults, Random random);

// The firm's last account must hold nothing. It spends its cash at all gateways, with faults.
Result<> spend_cash(Cluster& cluster, const Traders& traders, Faults& faults, Random& random);

}  // namespace headroom::sim
