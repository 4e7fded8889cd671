// A figure that leaps without its market may be a stray print. See journal/lone-leaps.md.
#include "bad_print.h"

namespace headroom::sim {
namespace {

class LoneLeap : public BadPrint {
protected:
    // It needs about 3,750.
    bool comes_to_spend(AccountId account) {
        return insist(0, order(account, 500, delta), 3s) != nullptr;
    }
    void restart(NodeId node) {
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
        world().run_for(3s);
    }
    double bid_at_111() { return charge(order(roomy, 1), 111); }

    static constexpr double at_the_print = 13.32;
    static constexpr double at_the_truth =
        25.31;  // It needs 23, and the print spreads its scenarios.
};

// At 100 the bid needs 2,300.
TEST_F(LoneLeap, APrintThatIsNoJumpMakesNoNewOrderCheaper) {
    const AccountId bidder = add_account(blueprint.firm, 1500);
    start();
    print(alfa, 111, 100ms);
    EXPECT_EQ(reason(0, order(bidder, 100), 1s), Reason::price_move);
    confirm(0s);
    EXPECT_TRUE(insist(0, order(bidder, 100), 1s));
}

// At 100 the bid counts as 1,800, though it can lose only 1,260 once it has filled.
TEST_F(LoneLeap, ABidAtALowJumpCountsAtThePriceThatWasLeft) {
    const AccountId bidder = add_account(blueprint.firm, 1500);
    start();
    print(alfa, 70, 100ms);
    EXPECT_FALSE(insist(0, order(bidder, 150), 1s));
    EXPECT_TRUE(insist(0, order(bidder, 120), 1s));
}

// At 90 the bid needs 20,800.
TEST_F(LoneLeap, APrintThatIsNoJumpFreesNoAdoptedOrder) {
    const AccountId bidder = add_account(blueprint.firm, 21'000);
    start();
    ASSERT_TRUE(ask(1, order(bidder, 1000), 200ms).approved());
    print(alfa, 90, 100ms);
    confirm(500ms);
    cluster().apply(Fault::kill, gateway_node(1));
    world().run_for(2s);
    print(alfa, 105, 100ms);
    EXPECT_FALSE(comes_to_spend(bidder));
    confirm(0s);
    EXPECT_TRUE(comes_to_spend(bidder));
    cluster().apply(Fault::start, gateway_node(1));
}

TEST_F(LoneLeap, CountsBeforeAnyShardHasSeenIt) {
    start();
    ASSERT_TRUE(insist(0, order(roomy, 1), 1s));
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::pause, leader);
    print(alfa, 111, 30ms);
    EXPECT_NEAR(bid_at_111(), at_the_truth, 0.01);
    cluster().apply(Fault::resume, leader);
}

TEST_F(LoneLeap, CountsThroughRestartsUntilItHasLasted) {
    start();
    print(alfa, 111, 100ms);
    for (const NodeId node : {gateway_node(0), cluster().leader(0), gateway_node(0)}) {
        restart(node);
        EXPECT_NEAR(bid_at_111(), at_the_truth, 0.01);
    }
    world().run_for(gain_wait);
    EXPECT_NEAR(bid_at_111(), at_the_print, 0.01);
}

TEST_F(LoneLeap, CountsThoughItComesAndGoes) {
    start();
    for (const double price : {111, 100, 111, 100, 111}) print(alfa, price, 50ms);
    EXPECT_NEAR(bid_at_111(), at_the_truth, 0.01);
}

TEST_F(LoneLeap, IsNoneIfItsSectorFollows) {
    start();
    print(alfa, 111, 20ms);
    print(bravo, 44, 20ms);
    EXPECT_NEAR(bid_at_111(), at_the_print, 0.01);
}

TEST_F(LoneLeap, IsNoneInAGapOfTheMarket) {
    start();
    cluster().market().move(blueprint.firm.underlyings(), 1.11);
    world().run_for(30ms);
    EXPECT_NEAR(bid_at_111(), at_the_print, 0.01);
}

TEST_F(LoneLeap, OfAPriceOrAVolatilityMakesNoOptionCheaperToWrite) {
    start();
    const double usual = charge(sale(roomy, 1, alfa_put), 2);
    print(alfa, 108, 100ms);
    EXPECT_GE(charge(sale(roomy, 1, alfa_put), 2), usual - 0.01);
    print(alfa, 100, 100ms);
    print(alfa_put, 0.8 * blueprint.firm.contract(alfa_put).volatility, 100ms);
    EXPECT_GE(charge(sale(roomy, 1, alfa_put), 2), usual - 0.01);
}

TEST_F(LoneLeap, SparesOnlyTheSaleOfWhatIsHeld) {
    const AccountId holder = add_account(blueprint.firm, 1e6, {{alfa, 0, 100}});
    start();
    ASSERT_TRUE(insist(0, order(holder, 1, delta), 1s));
    print(alfa, 90, 100ms);
    EXPECT_NEAR(charge(sale(holder, 100), 90), 100 * 10.8, 0.1);
    EXPECT_NEAR(charge(sale(holder, 200), 90), 200 * 22, 0.1);
    EXPECT_NEAR(charge(sale(roomy, 1), 90), 22, 0.01);
}

}  // namespace
}  // namespace headroom::sim
