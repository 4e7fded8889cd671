// One account's habits: what it trades, how much at a time, and what becomes of its orders.
#pragma once

#include "workload/market.h"

namespace headroom::workload {

inline constexpr double fill_share = 0.05;  // Of all the firm's orders.

// Log-normal. The default gives about 3M open orders after 20 s at 2M orders/s.
struct Lifetime {
    double median_s = 0.3;
    double sigma = 2;

    // The mean of min(life, seconds). Times the order rate, it is how many are open by then.
    [[nodiscard]] double mean_open_s(double seconds) const;
};

struct Trader {
    AccountId account{};
    double order_risk = 0;  // Its mean order's value x scan range, before rounding to whole lots.
    double fill_chance = fill_share;
    Lifetime lifetime;
    std::vector<InstrumentId> names;  // What it mostly trades, the favourites first.

    [[nodiscard]] ScheduledOrder draw_order(Dice& dice, const Market& market,
                                            std::int64_t time_us) const;
};

// What one lot's underlying loses over the whole scan range, at the opening price.
inline double lot_risk(const Contract& contract) {
    return contract.multiplier * to_double(contract.opening_price) * contract.scan_range;
}

}  // namespace headroom::workload
