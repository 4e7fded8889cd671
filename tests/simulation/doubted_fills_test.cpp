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
    const AccountId richer = add_account(blueprint.firm, 32'000);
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

// At the true prices 6,400 are left.
TEST_F(DoubtedFills, AGainHidesNoLossThroughAFailover) {
    start();
    trade(order(richer, 1000));
    trade(order(richer, 1000, bravo));
    print(bravo, 80, 100ms);
    print(alfa, 90, 100ms);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    world().run_for(1500ms);
    EXPECT_FALSE(may_spend(richer));
    print(alfa, 100, 100ms);
    EXPECT_TRUE(insist(0, order(richer, 100, delta), 100ms));
    cluster().apply(Fault::start, leader);
}

TEST_F(DoubtedFills, NorIfAnotherAccountHasTradedAtThePrint) {
    start();
    trade(order(richer, 1000));
    trade(order(richer, 1000, bravo));
    print(bravo, 80, 100ms);
    trade(order(roomy, 1, bravo));
    print(alfa, 90, 100ms);
    EXPECT_FALSE(may_spend(richer));
}

// If the print is bad, the shares have lost 18,500 and need 4,440.
TEST_F(DoubtedFills, ThoseAtAJumpKeepTheirChargeUntilItHasLasted) {
    start();
    print(alfa, 150, 100ms);
    trade(order(trader, 370));
    for (int turn = 0; turn < 6; ++turn) {
        EXPECT_FALSE(may_spend(trader)) << turn;
        world().run_for(1s);
    }
    world().run_for(gain_wait - 5s);
    EXPECT_TRUE(may_spend(trader));
}

}  // namespace
}  // namespace headroom::sim
