// Makes `day` and `full`: a firm of market makers, funds, futures and option traders and small
// accounts, on a market day whose shape comes from the seed.
#pragma once

#include "workload/day_orders.h"

namespace headroom::workload {

class Day {
public:
    // Fills `reference`, which must be empty. Both must outlive this.
    Day(const Recipe& recipe, Reference& reference);

    void orders(std::uint32_t gateway, const OrderSink& sink) const;
    void ticks(const TickSink& sink) const { market_.ticks(sink); }

private:
    const Recipe& recipe_;
    DayMarket market_;
    std::vector<DayTrader> traders_;          // By account.
    std::vector<std::vector<Burst>> bursts_;  // By gateway, in time order.
};

}  // namespace headroom::workload
