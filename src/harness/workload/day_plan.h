// When, and through which gateways, one account of a day sends its orders.
#pragma once

#include "workload/day_orders.h"

namespace headroom::workload {

struct Plan {
    AccountId account{};
    double orders = 0;        // In the whole run.
    double burst_orders = 1;  // The mean.
    double gateways = 1;      // How many it uses at a time, at most.
    bool everywhere = false;  // It uses all of them in turn instead, and is never quiet.
};

// In time order.
std::vector<Burst> draw_bursts(Dice& dice, const Plan& plan, const DayMarket& market,
                               const Weights& by_gateway, double seconds);

// Chooses the order of each of a small account's bursts. It takes them all to be approved.
void choose_trades(Dice& dice, const DayMarket& market, const DayTrader& trader,
                   std::span<const Position> positions, std::span<Burst> bursts);

}  // namespace headroom::workload
