#include "workload/spreads.h"

namespace headroom::workload {
namespace {

constexpr double spreads_share_of_options = 0.25;
constexpr double four_legs_share = 0.5;
constexpr double net_price_away = 0.002;  // Of the legs' values, and never through the market.

}  // namespace

// A name's calls and puts are listed in turn. The legs are two of a kind, or two of each.
ByLeg<ScheduledOrder> draw_legs(Dice& dice, const Market& market, const ScheduledOrder& order) {
    ByLeg<ScheduledOrder> legs;
    if (!market.contract(order.instrument).is_option() || order.price == market_price ||
        !dice.chance(spreads_share_of_options)) {
        return legs;
    }
    const std::uint32_t count = dice.chance(four_legs_share) ? 4 : 2;
    const double away = net_price_away * dice.exponential();
    double net = 0;
    for (std::uint32_t index = 0; index < count; ++index) {
        ScheduledOrder& leg = legs.emplace_back(order);
        leg.instrument = market.option_after(order.instrument, index % 2 * 2 + index / 2);
        if (index % 2 != 0) leg.side = order.side == Side::buy ? Side::sell : Side::buy;
        leg.legs_before = index;
        leg.legs_after = count - 1 - index;
        net += (sign_of(leg.side) - away) * market.value(leg.instrument, order.time_us);
    }
    for (ScheduledOrder& leg : legs) leg.price = price_near(std::floor(net * 100) / 100);
    return legs;
}

}  // namespace headroom::workload
