// Fills that come after their order's end, on the gateway's reports and the drop copy alike.
#include "scenario.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using LateFills = Scenario;

TEST_F(LateFills, CountAsTheUseOfTheGatewayThatApprovedTheirOrders) {
    start();
    cluster().tool().control(
        0, {.action = venue::ExchangeAction::set_mischief, .overtrading = {1, 1}});
    world().run_for(10ms);
    for (std::uint32_t turn = 0; turn < 30; ++turn) {
        Order each = order(investor, 10);
        each.venue_data = venue::fill_after(1000, turn % 2 == 0 ? 10 : 0);
        ASSERT_NE(insist(turn % 3, each, 1s), nullptr);
        world().run_for(30ms);
    }
    const auto exchange = cluster().tool().exchange(0);
    ASSERT_TRUE(exchange);
    EXPECT_EQ(exchange->fills, 15U + 30U);

    // What the gateways may still spend is what they hold, less the fills that no run has seen.
    world().run_for(2s);
    Money free;
    for (std::uint32_t index = 0; index < 3; ++index) {
        free += cluster().tool().gateway(index).value().accounts.at(raw(investor)).free;
    }
    const AccountRow row = detail(investor).row;
    EXPECT_EQ(free.micros, (row.held - row.unabsorbed).micros);
}

// A fill that the ledger knows only by its charge, of about 600, loses 750 in a fall of 15%.
class UnbookedFill : public Scenario {
protected:
    UnbookedFill() { blueprint.settings.topology.shards = 1; }

    void buy_and_fall() {
        world().run_for(10ms);
        ASSERT_TRUE(insist(0, filling(order(tight, 50)), 100ms));
        world().run_for(100ms);
        cluster().market().move({alfa}, 0.85, 100ms);
        world().run_for(200ms);
        ASSERT_EQ(position(tight), 0);
    }
    void expect_no_room_under_a_new_leader() {
        const NodeId leader = cluster().leader(0);
        cluster().apply(Fault::kill, leader);
        EXPECT_FALSE(insist(1, order(tight, 30), 1s));
        cluster().apply(Fault::start, leader);
        world().run_for(1s);
        EXPECT_EQ(position(tight), 50);
    }
};

TEST_F(UnbookedFill, ANewLeaderAllowsForTheFallBeforeItsTime) {
    start();
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 2s});
    buy_and_fall();
    expect_no_room_under_a_new_leader();
}

TEST_F(UnbookedFill, ANewLeaderKnowsWhatItHadLostWhileItsOrderRested) {
    start();
    Order resting = order(tight, 50);
    resting.venue_data = venue::fill_after(2'000'000, 50);
    ASSERT_TRUE(insist(0, resting, 100ms));
    cluster().market().move({alfa}, 0.87, 100ms);
    world().run_for(1800ms);
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 2s});
    world().run_for(500ms);
    ASSERT_GT(cluster().tool().exchange(0).value().drop_backlog, 0U);
    expect_no_room_under_a_new_leader();
}

// The leader hears the gateway's report of the fill, and can't save it.
TEST_F(UnbookedFill, ANewLeaderLearnsWhatItHadLostThoughTheLastDidNotSaveThat) {
    start();
    Order resting = order(tight, 50);
    resting.venue_data = venue::fill_after(2'000'000, 50);
    ASSERT_TRUE(insist(0, resting, 100ms));
    const Duration fills_at = world().now() + 2s;
    cluster().market().move({alfa}, 0.87, 100ms);
    world().run_for(1800ms);
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 2s});
    world().run_for(fills_at - 20ms - world().now());
    const NodeId leader = cluster().leader(0);
    for (std::uint32_t node = 0; node < 3; ++node) world().cut(leader, {Role::keeper, node});
    world().run_for(60ms);
    ASSERT_GT(cluster().tool().exchange(0).value().drop_backlog, 0U);
    ASSERT_EQ(cluster().leader(0), leader);
    cluster().apply(Fault::heal, leader);
    expect_no_room_under_a_new_leader();
}

// A call is charged about 75, and loses about 160 once its volatility has tripled.
TEST_F(UnbookedFill, ANewLeaderAllowsForAVolatilityThatRoseBeforeItsTime) {
    start();
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 2s});
    world().run_for(10ms);
    ASSERT_TRUE(insist(0, filling(sale(tight, 10, alfa_call)), 100ms));
    world().run_for(100ms);
    cluster().market().set(alfa_call, price_near(0.9));
    world().run_for(200ms);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_FALSE(insist(1, sale(tight, 10), 1s));
    cluster().apply(Fault::start, leader);
    world().run_for(1s);
    EXPECT_EQ(position(tight, alfa_call), -10);
}

TEST_F(UnbookedFill, ANewLeaderAllowsForAVolatilityThatRoseBehindASilentGateway) {
    const AccountId writer = add_account(blueprint.firm, 100'000);
    start();
    for (int turn = 0; turn < 70; ++turn)
        ASSERT_TRUE(insist(0, sale(writer, 10, alfa_call), 100ms));
    ASSERT_TRUE(insist(1, sale(writer, 10), 100ms));
    world().run_for(100ms);
    cluster().apply(Fault::pause, gateway_node(0));
    cluster().market().set(alfa_call, price_near(0.9));
    world().run_for(300ms);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_FALSE(insist(1, sale(writer, 1), 700ms));
    cluster().apply(Fault::start, leader);
    cluster().apply(Fault::resume, gateway_node(0));
}

// Counted from the contract's, the paused gateway's order of 24,000 would be taken to lose eight
// times that.
TEST_F(UnbookedFill, ANewLeaderIsNotHeldBackByAVolatilityThatEveryGatewayHadAllowedFor) {
    start();
    cluster().market().set(alfa_call, price_near(0.9));
    world().run_for(1s);
    ASSERT_TRUE(insist(0, order(investor, 2000), 100ms));
    world().run_for(100ms);
    cluster().apply(Fault::pause, gateway_node(0));
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    world().run_for(500ms);
    EXPECT_TRUE(insist(1, order(investor, 10), 100ms));
    cluster().apply(Fault::start, leader);
    cluster().apply(Fault::resume, gateway_node(0));
}

TEST_F(UnbookedFill, IsAllowedForThoughItsExchangeIsHeard) {
    start();
    cluster().tool().control(0, {.action = venue::ExchangeAction::set_mischief,
                                 .mischief = {.late_chance = 1, .delay = 1500ms}});
    buy_and_fall();
    EXPECT_FALSE(insist(1, order(tight, 30), 1s));
    world().run_for(1s);
}

// By their sums, the later fills make up for it. It is charged 3,600, and needs 7,560 after the
// fall.
class OvertakenFill : public UnbookedFill {
protected:
    void delay_fills(double chance) {
        cluster().tool().control(0, {.action = venue::ExchangeAction::set_mischief,
                                     .mischief = {.late_chance = chance, .delay = 1800ms}});
        world().run_for(10ms);
    }
    void overtake_and_expect_no_room() {
        delay_fills(0);
        for (int turn = 0; turn < 10; ++turn) {
            const Order each = turn % 2 == 0 ? order(buyer, 400) : sale(buyer, 400);
            ASSERT_TRUE(insist(0, filling(each), 100ms)) << turn;
            world().run_for(20ms);
        }
        ASSERT_EQ(position(buyer), 0);
        EXPECT_FALSE(insist(1, order(buyer, 1300), 500ms));
        world().run_for(2s);
        EXPECT_EQ(position(buyer), 300);
    }

    const AccountId buyer = add_account(blueprint.firm, 20'000);
};

TEST_F(OvertakenFill, IsStillAllowedForInAFall) {
    start();
    delay_fills(1);
    ASSERT_TRUE(insist(0, filling(order(buyer, 300)), 100ms));
    world().run_for(50ms);
    cluster().market().move({alfa}, 0.85, 100ms);
    world().run_for(150ms);
    overtake_and_expect_no_room();
}

class KnownIssueOfAnOvertakenFill : public OvertakenFill {
    void TearDown() override {}  // The audit finds it too.
};

// After a fall of 20% it needs 8,880, which leaves room for 1,158 more.
TEST_F(KnownIssueOfAnOvertakenFill, ItCountsThoughItsGatewayHasNotHeardOfTheLaterOnes) {
    start();
    delay_fills(1);
    ASSERT_TRUE(insist(0, filling(order(buyer, 300)), 100ms));
    world().run_for(50ms);
    delay_fills(0);
    cluster().market().move({alfa}, 0.8, 100ms);
    world().run_for(150ms);
    for (Order each : {order(buyer, 190), sale(buyer, 190)}) {
        each.venue_data = venue::fill_after(100'000, 190);
        ASSERT_TRUE(insist(0, each, 100ms));
    }
    world().run_for(20ms);
    world().cut({Role::exchange, 0}, gateway_node(0));
    world().run_for(120ms);
    support::known_issue("fills-on-their-way", insist(1, order(buyer, 1300), 200ms) != nullptr,
                         {.right = false, .wrong = true});
}

TEST_F(OvertakenFill, KeepsWhatItHadLostWhileItsOrderRested) {
    start();
    delay_fills(1);
    Order resting = order(buyer, 300);
    resting.venue_data = venue::fill_after(500'000, 300);
    ASSERT_TRUE(insist(0, resting, 100ms));
    cluster().market().move({alfa}, 0.85, 100ms);
    world().run_for(600ms);
    overtake_and_expect_no_room();
}

TEST_F(UnbookedFill, MayHaveBeenAtAPriceThatCameAfterItsExchangeFellSilent) {
    start();
    cluster().market().move({alfa}, 0.85, 100ms);
    world().run_for(1s);
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 2s});
    world().run_for(100ms);
    cluster().market().move({alfa}, 1 / 0.85, 100ms);
    world().run_for(200ms);
    buy_and_fall();
    EXPECT_FALSE(insist(1, order(tight, 30), 1s));
    world().run_for(1s);
}

// The shard does not hear of the order at all.
TEST_F(UnbookedFill, AnOrderMayBeAtAPriceThatCameAfterItsGatewayFellSilent) {
    start();
    cluster().market().move({alfa}, 0.85, 100ms);
    world().run_for(1s);
    cluster().record(Fault::cut, gateway_node(0));
    for (std::uint32_t node = 0; node < 3; ++node)
        world().cut(gateway_node(0), {Role::ledger, node});
    world().run_for(300ms);
    cluster().market().move({alfa}, 1 / 0.85, 50ms);
    world().run_for(100ms);
    EXPECT_EQ(reason(0, order(tight, 30)), Reason::none);
    cluster().market().move({alfa}, 0.85, 50ms);
    world().run_for(120ms);
    EXPECT_FALSE(insist(1, order(tight, 65), 200ms));
    cluster().apply(Fault::heal, gateway_node(0));
}

}  // namespace
}  // namespace headroom::sim
