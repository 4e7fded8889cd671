// Fills that no run has seen make no room by a price in doubt.
#include "bad_print.h"

namespace headroom::sim {
namespace {

class DoubtedFills : public BadPrint {
protected:
    DoubtedFills() { blueprint.run_time = 5s; }

    void trade(const Order& order) {
        ASSERT_TRUE(insist(0, filling(order), 100ms));
        world().run_for(50ms);
    }

    const AccountId trader = add_account(blueprint.firm, 28'000);
};

// The fills need 18,000, and the fall takes 8,800 more.
TEST_F(DoubtedFills, AGainOnOneHidesNoLossOnAnother) {
    start();
    trade(order(trader, 1000));
    trade(order(trader, 1000, bravo));
    print(bravo, 80, 100ms);
    print(alfa, 90, 100ms);
    EXPECT_FALSE(may_spend(trader));
}

TEST_F(DoubtedFills, AShortKeepsItsMargin) {
    start();
    trade(sale(trader, 2000));
    print(alfa, 10, 100ms);
    EXPECT_NE(reason(0, sale(trader, 1000, delta), 20ms), Reason::none);
}

TEST_F(DoubtedFills, ThoseAfterARealJumpHaveGainedNothingToWithhold) {
    start();
    print(alfa, 150, 100ms);
    trade(order(trader, 1000));
    world().run_for(300ms);
    EXPECT_TRUE(may_spend(trader));
}

}  // namespace
}  // namespace headroom::sim
