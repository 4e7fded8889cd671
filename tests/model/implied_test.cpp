#include "model/implied.h"

#include <gtest/gtest.h>

#include "model/run.h"

namespace headroom::model {
namespace {

const Price stock_price = price_near(100);

double value_after_mark(double strike, double mark) {
    Contract call{.kind = InstrumentKind::call, .multiplier = 100};
    call.strike = strike;
    call.expiry_days = 180;
    call.volatility = 0.5;
    call.volatility = volatility_at_mark(call, stock_price, price_near(mark));
    return value_of(call, stock_price);
}

TEST(Mark, OneWithNoTimeValueLeavesNone) {
    EXPECT_NEAR(value_after_mark(90, 10.05), 10.05, 0.001);
    EXPECT_NEAR(value_after_mark(90, 10), 10, 0.006);
    EXPECT_NEAR(value_after_mark(90, 9.9), 10, 0.006);
    EXPECT_NEAR(value_after_mark(120, 0), 0, 0.006);
}

TEST(Mark, AWorthlessOptionKeepsAsMuchVolatilityAsItsMarkAllows) {
    EXPECT_GT(value_after_mark(120, 0), 0.004);
}

TEST(Mark, OneBeyondAnyVolatilityGivesTheHighest) { EXPECT_GT(value_after_mark(90, 150), 99); }

}  // namespace
}  // namespace headroom::model
