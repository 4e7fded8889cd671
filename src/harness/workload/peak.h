// Makes `peak`, and the workloads that are built on it.
#pragma once

#include "workload/firm.h"

namespace headroom::workload {

class Peak {
public:
    // Fills `reference`, which must be empty. Both must outlive this.
    Peak(const Recipe& recipe, Reference& reference);

    void orders(std::uint32_t gateway, const OrderSink& sink) const;
    void ticks(const TickSink& sink) const { market_.ticks(sink); }

private:
    using Orders = std::vector<ScheduledOrder>;

    [[nodiscard]] std::vector<double> pace_of(Dice& dice) const;
    [[nodiscard]] double shifting_share(std::uint32_t gateway, std::int64_t time_us) const;
    [[nodiscard]] std::vector<Orders> orders_of(Room room) const;
    void tighten(const Reference& reference);
    void fill_hot_account(const Reference& reference);

    const Recipe& recipe_;
    Market market_;
    Firm firm_;
    std::vector<double> firm_pace_;  // The bursts that all gateways share, by millisecond.
};

}  // namespace headroom::workload
