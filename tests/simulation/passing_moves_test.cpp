// Neither a rally that leaves a bid behind nor a print that is soon undone cancels an order.
#include "model/run.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class PassingMove : public Scenario {
protected:
    void rest(const Order& order) {
        EXPECT_TRUE(ask(0, order, 200ms).approved());
        world().run_for(20ms);
    }
    void move(InstrumentId name, double price, Duration stay) {
        cluster().market().set(name, price_near(price));
        world().run_for(stay);
    }
};

TEST_F(PassingMove, ARallyMakesNoDeficitOfABidThatItLeavesBehind) {
    const AccountId account = add_account(blueprint.firm, 1300, {});
    start();
    rest(order(account, 100));
    move(alfa, 115, 8s);
    EXPECT_EQ(open_orders(), 1);
    EXPECT_EQ(detail(account).row.deficit, 0);
}

TEST_F(PassingMove, ABidForCallsCanLoseNoMoreThanItsPremium) {
    const Contract& call = blueprint.firm.contract(alfa_call);
    const double premium = 100 * call.multiplier * model::value_of(call, call.opening_price);
    const AccountId account = add_account(blueprint.firm, 1.1 * premium, {});
    start();
    rest(order(account, 100, alfa_call));
    move(alfa, 110, 8s);
    EXPECT_EQ(open_orders(), 1);
    EXPECT_EQ(detail(account).row.deficit, 0);
}

// At the market the puts come to need 5,400, and they can never cost more than 1,400.
class LeftBehindBid : public PassingMove {
protected:
    void SetUp() override {
        start();
        bid.price = price_near(1.4);
        rest(bid);
        move(alfa, 88, 2s);
    }

    AccountId account = add_account(blueprint.firm, 3000, {});
    Order bid{.account = account, .instrument = alfa_put, .quantity = 100};
};

TEST_F(LeftBehindBid, HoldsItsPriceAndNoMore) {
    EXPECT_EQ(reason(1, sale(account, 220, delta), 200ms), Reason::no_headroom);
    EXPECT_EQ(reason(1, sale(account, 205, delta), 200ms), Reason::none);
}

TEST_F(LeftBehindBid, OfADeadGatewayStopsNoSoundAccount) {
    cluster().apply(Fault::kill, gateway_node(0));
    world().run_for(2s);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_FALSE(ask(1, sale(account, 220, delta), 200ms).approved());
    EXPECT_TRUE(ask(1, sale(account, 1, delta), 200ms).approved());
    cluster().apply(Fault::start, gateway_node(0));
}

// The run that finds the deficit is at the print, so prices have not moved since that run.
TEST_F(PassingMove, APrintOfThreeSecondsInAHoldingCancelsNothing) {
    const AccountId account = add_account(blueprint.firm, 13'500, {{alfa, 0, 1000}});
    start();
    rest(order(account, 100, delta));
    for (const double print : {10, 85}) {
        move(alfa, print, 3s);
        move(alfa, 100, 6s);
        EXPECT_EQ(open_orders(), 1) << print;
    }
    move(alfa, 85, 9s);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(PassingMove, APrintOfThreeSecondsInABidsNameCancelsNothing) {
    const AccountId account = add_account(blueprint.firm, 2500, {});
    blueprint.settings.gain_wait = Settings{}.gain_wait;
    start();
    rest(order(account, 100));
    move(alfa, 10, 3s);
    move(alfa, 100, 6s);
    EXPECT_EQ(open_orders(), 1);
}

// The old run's slack is from before the calls gained, and the offer of calls seems to overdraw it.
TEST_F(PassingMove, ADeficitCancelsNoOrderThatDeepensItOnlyByAnOldRun) {
    const AccountId account =
        add_account(blueprint.firm, -1000, {{alfa_call, 0, 100}, {alfa_put, 0, 100}});
    start();
    rest(sale(account, 10, alfa_put));
    const Ticket& calls = ask(0, sale(account, 50, alfa_call), 200ms);
    ASSERT_TRUE(calls.approved());
    world().run_for(6s);
    ASSERT_EQ(open_orders(), 2);
    for (std::uint32_t each = 0; each < blueprint.settings.topology.risk_workers; ++each)
        cluster().apply(Fault::kill, {Role::risk, each});
    move(alfa, 111, 4s);
    EXPECT_NE(calls.last_report, ReportKind::cancelled);
}

}  // namespace
}  // namespace headroom::sim
