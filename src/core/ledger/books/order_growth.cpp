#include "ledger/books/order_growth.h"

#include "model/lot.h"
#include "model/underlyings.h"

namespace headroom::ledger {

double order_growth(const Contract& before, const Contract& after, bool needs_closed_day) {
    if (before.retired != 0) return 0;
    if (after.multiplier != before.multiplier ||
        (before.is_option() && after.strike != before.strike) ||
        after.delivered_part() != before.delivered_part()) {
        return needs_closed_day ? 0 : HUGE_VAL;
    }
    // Orders that shared a budget, as they lost in different scenarios, may now lose together.
    if (after.sector != before.sector) return HUGE_VAL;
    if (after.carry_rate != before.carry_rate || after.carry_yield != before.carry_yield)
        return HUGE_VAL;
    const double floor = model::price_floor(before);
    const double by_floor = floor > 0 ? std::max(model::price_floor(after) / floor, 1.0) : 1;
    const double widening = std::max(after.scan_range * by_floor - before.scan_range, 0.0);
    const double by_range = widening > 0 ? model::staleness(before.scan_range) * widening : 0;
    if (!before.is_option()) return by_range;
    const double by_volatility =
        model::volatility_stretch(model::volatility_change(before.volatility, after.volatility));
    // Days that pass do to an option what a fall of its volatility does.
    const double kept = after.retired != 0 ? 0 : model::days_left(after) / model::days_left(before);
    const double by_days = std::abs(1 - std::sqrt(kept)) / model::volatility_shock;
    // And with interest, what a move of the price does.
    const double drift = Contract::carry_unit * (before.carry_rate + before.carry_yield) *
                         model::days_left(before) / 365 * std::abs(1 - kept);
    const double by_carry = drift > 0 ? model::staleness(before.scan_range) * std::expm1(drift) : 0;
    return (1 + by_range) * (1 + by_volatility) * (1 + by_days) * (1 + by_carry) - 1;
}

}  // namespace headroom::ledger
