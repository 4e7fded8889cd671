#include "gateway/tally.h"

#include <gtest/gtest.h>

namespace headroom::gateway {
namespace {

TEST(Tally, GivesBackWhatItHoldsOnceItStopsCountingWhateverThePad) {
    Tally tally;
    tally.set_counting(true);
    ByScenario loan;
    loan.step = 1;
    loan.steps.fill(100);
    tally.add_loan(loan);
    Tally::Trim trim;
    EXPECT_FALSE(tally.plan_trim({}, {.pad = 1000}, trim));
    tally.set_counting(false);
    ASSERT_TRUE(tally.plan_trim({}, {.pad = 1000}, trim));
    EXPECT_EQ(std::ranges::max(trim.held), 0);
}

}  // namespace
}  // namespace headroom::gateway
