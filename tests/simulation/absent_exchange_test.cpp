// One absent exchange stops only what it touches. ALFA trades at exchange 0, and DELTA at
// exchange 1.
#include "protocol/deficit.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

constexpr NodeId absent{Role::exchange, 1};

class AbsentExchange : public Scenario {
protected:
    // The audit knows only the first edition of the contracts.
    void TearDown() override {}

    // Its old incarnation can't be reclaimed until the exchange is back.
    void lose_exchange_and_restart_gateway() {
        cluster().apply(Fault::pause, absent);
        cluster().apply(Fault::kill, gateway_node(0));
        cluster().apply(Fault::start, gateway_node(0));
        world().run_for(2s);
    }
    // The gateway hears of it, and no ledger does.
    void lose_exchange_with_a_fill(AccountId account) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::ledger) world().cut(absent, node);
        }
        ASSERT_EQ(reason(0, filling(order(account, 1, delta)), 100ms), Reason::none);
        world().run_for(50ms);
        cluster().apply(Fault::pause, absent);
        world().run_for(1s);
    }
    void set_scan_range(InstrumentId id, double range, Duration then = 2s) {
        Contract contract = blueprint.firm.contract(id);
        contract.scan_range = range;
        command(
            {.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(), .contracts = {{id, 0, contract}}}}});
        world().run_for(then);
    }
};

TEST_F(AbsentExchange, ADeficitOutlastsAFewLostQuestionsButNotAnOutage) {
    blueprint.run_time = 60s;
    start();
    ASSERT_TRUE(ask(0, order(tight, 100), 200ms).approved());
    bool loses_questions = false;
    world().on_send = [&](NodeId, NodeId, Frame frame) {
        return frame.type != CancelForDeficit::type &&
               !(loses_questions && frame.type == OrdersQuery::type);
    };
    command({.kind = CommandKind::transfer, .target = raw(tight), .amount = money_below(-700)});
    world().run_for(1s);
    loses_questions = true;
    for (int turn = 0; turn < 10; ++turn) {
        EXPECT_EQ(detail(tight).row.deficit, 1) << turn;
        world().run_for(50ms);
    }
    world().run_for(1s);
    EXPECT_EQ(detail(tight).row.deficit, 0);
    EXPECT_FALSE(insist(0, order(tight, 1), 100ms));
    world().on_send = nullptr;
}

TEST_F(AbsentExchange, ADeadGatewaysFreeBudgetStarvesNoLiveOne) {
    start();
    lose_exchange_and_restart_gateway();
    for (std::uint32_t turn = 0; turn < 60; ++turn) {
        ASSERT_EQ(reason(turn % 2, order(roomy, 1), 100ms), Reason::none) << turn;
        world().run_for(50ms);
    }
}

TEST_F(AbsentExchange, ANewScanRangeStopsNoAccountThatHasRoomForIt) {
    start();
    lose_exchange_and_restart_gateway();
    set_scan_range(delta, 0.11);
    EXPECT_NE(insist(1, order(investor, 10), 200ms), nullptr);
    EXPECT_NE(insist(0, order(roomy_too, 10), 200ms), nullptr);
}

// The 100 shares needed 750, and need 1,350 by the new range.
TEST_F(AbsentExchange, ADeadGatewaysOrdersThereCountByTheNewScanRange) {
    start();
    ASSERT_NE(insist(0, order(tight, 100, delta), 200ms), nullptr);
    world().run_for(50ms);
    lose_exchange_and_restart_gateway();
    set_scan_range(delta, 0.18);
    EXPECT_EQ(insist(1, order(tight, 1), 1s), nullptr);
    cluster().apply(Fault::kill, cluster().leader(0));
    EXPECT_EQ(insist(1, order(tight, 1), 3s), nullptr);
}

TEST_F(AbsentExchange, ANewDayStopsNoAccountThatHasRoomForIt) {
    start();
    command({.kind = CommandKind::close_day});
    lose_exchange_and_restart_gateway();
    command({.kind = CommandKind::open_day,
             .revision = {{.extent = blueprint.firm.extent(), .starts_day = 1, .days = 3}}});
    world().run_for(2s);
    EXPECT_NE(insist(1, order(investor, 10), 200ms), nullptr);
    EXPECT_NE(insist(0, order(roomy_too, 10), 200ms), nullptr);
}

TEST_F(AbsentExchange, ALeaderThatBeginsJustAfterANewScanRangeDoesNotWaitForIt) {
    start();
    lose_exchange_and_restart_gateway();
    set_scan_range(delta, 0.11, 0s);
    cluster().apply(Fault::kill, cluster().leader(0));
    world().run_for(3s);
    EXPECT_NE(insist(1, order(investor, 10), 200ms), nullptr);
}

TEST_F(AbsentExchange, AFillThatIsStuckThereHoldsUpNoNewScanRange) {
    start();
    lose_exchange_with_a_fill(roomy);
    set_scan_range(delta, 0.11);
    EXPECT_NE(insist(1, order(investor, 10), 200ms), nullptr);
}

TEST_F(AbsentExchange, AFillThatIsStuckThereHoldsUpNoCloseElsewhere) {
    start();
    lose_exchange_with_a_fill(investor);
    EXPECT_EQ(reason(1, closing(investor, 1000), 300ms), Reason::none);
}

TEST_F(AbsentExchange, APositionLimitHoldsElsewhereThroughAFailover) {
    start();
    ASSERT_NE(insist(0, order(investor, 300), 200ms), nullptr);
    world().run_for(50ms);
    lose_exchange_and_restart_gateway();
    command({.kind = CommandKind::set_own_controls,
             .target = raw(investor),
             .controls = {.quantity_max = 0, .position_max = 1500}});
    cluster().apply(Fault::kill, cluster().leader(0));
    world().run_for(3s);
    EXPECT_EQ(reason(1, closing(investor, 10), 300ms), Reason::none);
    EXPECT_EQ(reason(1, order(investor, 201), 300ms), Reason::position_limit);
    EXPECT_EQ(reason(1, order(investor, 200), 300ms), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
