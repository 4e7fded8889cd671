#include "gateway/jump_charge.h"

#include <gtest/gtest.h>

namespace headroom::gateway {
namespace {

// An open order counts in each cell as its charge less the risks at the mark.
TEST(JumpCharge, LeavesAPassiveOrderWhatItNeedsAtTheTruePriceWhereverItLoses) {
    const model::Specification call(Contract{.kind = InstrumentKind::call,
                                             .scan_range = 0.12,
                                             .strike = 100,
                                             .expiry_days = 30,
                                             .volatility = 0.3});
    const model::Mark truth{100, 0.3};
    const model::Mark print{150, 0.3};
    model::RiskArray at_truth;
    model::RiskArray at_print;
    const auto [value, needed] = model::quote_of(call, truth, Side::buy, at_truth);
    const double below_market = 0.5;
    const double charge = std::max<double>(
        model::quote_of(call, print, Side::buy, at_print).loss,
        loss_within(call, print, {truth, print}, Side::buy, price_near(value - below_market)));
    for (int cell = 0; cell < model::cell_count; ++cell) {
        if (needed - at_truth[cell] <= below_market) continue;
        EXPECT_GE(charge - at_print[cell], needed - at_truth[cell] - 1e-3) << cell;
    }
}

}  // namespace
}  // namespace headroom::gateway
