// Makes `hostile`, which is aimed at the bound on orders that can't be seen.
//
// In each round one gateway fills every account with orders that net, and then goes unheard. Prices
// move against those orders, while the other gateways keep the rest of the room full. All names
// move about equally far, as one that went further would widen the bound for all.
#pragma once

#include "protocol/reference.h"
#include "workload/dice.h"
#include "workload/faults.h"
#include "workload/schedule.h"

namespace headroom::workload {

class Hostile {
public:
    // Fills `reference`, which must be empty. Both must outlive this.
    Hostile(const Recipe& recipe, Reference& reference);

    void orders(std::uint32_t gateway, const OrderSink& sink) const;
    void ticks(const TickSink& sink) const;

    static std::vector<Fault> faults(const Recipe& recipe);

private:
    struct Round;
    // Two names of one sector.
    struct Trader {
        AccountId account{};
        std::array<std::uint32_t, 2> names{};
        double room = 0;
        Quantity held = 0;  // Of the first.
    };
    struct Leg {
        InstrumentId instrument{};
        Side side = Side::buy;
        double lots = 0;
    };
    using Orders = std::vector<ScheduledOrder>;

    [[nodiscard]] InstrumentId option_on(std::uint32_t name, std::uint32_t series) const;
    [[nodiscard]] double price(const Round& round, std::uint32_t name, std::int64_t time_us) const;
    [[nodiscard]] Leg leg(InstrumentId instrument, Side side, double loss) const;
    [[nodiscard]] std::vector<Leg> legs_of(const Round& round, const Trader& trader) const;
    [[nodiscard]] double orders_each(const Round& round) const;
    void hoard(const Round& round, const Trader& trader, Orders& orders) const;
    void keep_full(const Round& round, const Trader& trader, std::uint32_t gateway,
                   Orders& orders) const;

    const Recipe& recipe_;
    const Reference& reference_;
    std::uint32_t names_ = 0;
    std::vector<Trader> traders_;
};

}  // namespace headroom::workload
