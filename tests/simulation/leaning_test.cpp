// An order that rests on slack keeps it through a move, and its account is not stopped for ever.
#include "scenario.h"

namespace headroom::sim {
namespace {

// GEARED has 3,000 for a fall and 27,000 for a rise.
class LeaningOffer : public Scenario {
protected:
    void move_to(double price) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(2s);
    }
    void offer(Quantity quantity) {
        ASSERT_EQ(reason(0, sale(geared, quantity), 1s), Reason::none);
        world().run_for(300ms);
    }
    bool buys() { return insist(0, order(geared, 1), 500ms) != nullptr; }
};

TEST_F(LeaningOffer, ThatAMoveTakesBeyondTheRoomStopsNothingOnceThePriceIsBack) {
    blueprint.run_time = 60s;
    start();
    offer(2200);
    move_to(100.6);
    EXPECT_FALSE(insist(0, sale(geared, 1), 500ms));
    EXPECT_TRUE(buys());
    move_to(100);
    EXPECT_TRUE(buys());
    EXPECT_LE(detail(geared).row.exposure, money_above(3000));
}

TEST_F(LeaningOffer, GetsTheWeightThatAMoveMakesItNeed) {
    blueprint.run_time = 60s;
    start();
    offer(1200);
    for (int turn = 0; turn < 20; ++turn) ask(1 + turn % 2, order(geared, 1), 100ms);
    world().run_for(1s);
    move_to(107);
    EXPECT_TRUE(buys());
}

TEST_F(LeaningOffer, GetsItBesideAnotherGatewaysEarmark) {
    const AccountId holder = add_account(blueprint.firm, 1000, {{alfa, 0, 1000}}, false);
    blueprint.run_time = 60s;
    start();
    for (const auto& [gateway, quantity] : {std::pair{1U, 942}, {1U, 471}, {2U, 472}}) {
        ASSERT_EQ(reason(gateway, sale(holder, quantity), 1s), Reason::none);
        world().run_for(300ms);
    }
    for (std::uint32_t turn = 0; turn < 6; ++turn) ask(turn % 3, order(holder, 1), 100ms);
    move_to(103);
    move_to(100);
    EXPECT_TRUE(insist(0, order(holder, 1), 1s));
}

using LeaningBid = Scenario;

// The fill shrinks the loan of slack, and the order on gateway 1 then has too little weight.
TEST_F(LeaningBid, ADebtThatAFillLeavesRefusesNoOrderThatFits) {
    const auto through = [](double part, Order order) {
        order.price = price_near(to_double(order.price) * (1 + part));
        return order;
    };
    const AccountId account = add_account(blueprint.firm, 100'000, {{alfa, 0, -1000}});
    blueprint.run_time = 3s;
    start();
    command({.kind = CommandKind::cap_limit, .target = raw(account), .amount = money_below(0)});
    world().run_for(1s);
    ASSERT_EQ(reason(0, through(0.02, filling(order(account, 200))), 1s), Reason::none);
    cluster().market().move({alfa}, 0.97, 100ms);
    world().run_for(300ms);
    ASSERT_EQ(reason(1, order(account, 300), 1s), Reason::none);
    world().run_for(7s);
    ASSERT_EQ(reason(2, filling(order(account, 500)), 1s), Reason::none);
    EXPECT_EQ(reason(2, through(0.05, order(account, 100)), 1s), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
