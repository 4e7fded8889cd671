// One absent exchange stops only what it touches. ALFA trades at exchange 0, and DELTA at
// exchange 1.
#include "base/meter.h"
#include "protocol/absence.h"
#include "protocol/deficit.h"
#include "scenario.h"
#include "venue/script.h"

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

// Each list is a pass over all open orders.
TEST_F(AbsentExchange, ExchangesThatGoOneByOneCostFewPassesForAllShardsTogether) {
    struct : meter::Sink {
        void enter(const char* /*job*/) override {}
        void leave() override {}
        void count(const char* name, std::uint64_t amount) override {
            if (std::string_view(name) == "orders_listed") listed += amount;
        }
        void wait(const char* /*name*/, Duration /*length*/) override {}
        std::uint64_t listed = 0;
    } counts;
    constexpr std::uint64_t orders = 20'000;
    const AccountId rich = add_account(blueprint.firm, 1e9);
    blueprint.settings.topology.gateways = 1;
    blueprint.settings.topology.exchanges = 6;
    blueprint.settings.open_orders_max = 2 * orders;
    start();
    for (std::uint64_t each = 0; each < orders; ++each) {
        ASSERT_TRUE(insist(0, order(rich, 1), 1s));
        if (each % 50 == 0) world().run_for(1ms);
    }
    std::map<std::uint32_t, std::uint32_t> told;  // The exchanges, by shard.
    world().on_send = [&](NodeId, NodeId, Frame frame) {
        AbsenceReport report;
        if (frame.type == AbsenceReport::type && wire::take(frame.body, report))
            told[report.shard] = report.exchanges;
        return true;
    };
    meter::sink = &counts;
    for (std::uint32_t index = 1; index < 6; ++index, world().run_for(15ms))
        cluster().apply(Fault::pause, {Role::exchange, index});
    world().run_for(1s);
    meter::sink = nullptr;
    world().on_send = nullptr;
    EXPECT_EQ(counts.listed, 2 * orders);
    for (std::uint32_t shard = 0; shard < blueprint.settings.topology.shards; ++shard)
        EXPECT_EQ(told[shard], 0b111110) << shard;
}

// These end with an audit.
class LongAbsence : public Scenario {
protected:
    void lose_exchange() {
        world().run_for(50ms);
        cluster().apply(Fault::cut, absent);
        world().run_for(1s);
    }
    void restart(std::uint32_t gateway) {
        cluster().apply(Fault::power_loss, gateway_node(gateway));
        cluster().apply(Fault::start, gateway_node(gateway));
        world().run_for(2500ms);
    }
    void restart_ledgers() {
        for (const Fault fault : {Fault::kill, Fault::start}) {
            for (const NodeId node : world().nodes()) {
                if (node.role == Role::ledger) cluster().apply(fault, node);
            }
        }
        world().run_for(4s);
    }
    void bring_it_back() {
        cluster().apply(Fault::heal, absent);
        world().run_for(2s);
    }
    double room() { return to_double(detail(tight).row.room); }
    Quantity adopted() {
        const std::vector<AdoptedRow> rows = detail(tight).adopted;
        return rows.empty() ? 0 : rows.front().open;
    }
};

// The 100 shares need 750 of the 1,300.
TEST_F(LongAbsence, HoldsOnlyWhatCouldRestThere) {
    start();
    Order slow = order(tight, 100, delta);
    slow.venue_data = venue::fill_after(300'000, 60);
    ASSERT_NE(insist(0, slow, 200ms), nullptr);
    lose_exchange();
    for (const std::uint32_t gateway : {0, 1, 0}) restart(gateway);
    EXPECT_NEAR(room(), 550, 30);
    restart_ledgers();
    EXPECT_EQ(adopted(), 100);
    EXPECT_EQ(insist(1, order(tight, 50), 200ms), nullptr);
    EXPECT_NE(insist(1, order(tight, 35), 200ms), nullptr);
    EXPECT_NE(insist(0, order(investor, 7000), 200ms), nullptr);

    bring_it_back();
    EXPECT_EQ(position(tight, delta), 60);
    EXPECT_EQ(adopted(), 0);
}

TEST_F(LongAbsence, FreesAnOrderThatNeverReachedAnotherExchange) {
    start();
    lose_exchange();
    world().cut(gateway_node(0), {Role::exchange, 0});
    ASSERT_EQ(reason(0, order(tight, 100), 100ms), Reason::none);
    cluster().apply(Fault::power_loss, gateway_node(0));
    world().run_for(2500ms);
    EXPECT_NE(insist(1, order(tight, 100), 200ms), nullptr);
    world().heal(gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    bring_it_back();
}

TEST_F(LongAbsence, AnOrderThatStillRestsIsThenCountedOnce) {
    start();
    ASSERT_NE(insist(0, order(tight, 100, delta), 200ms), nullptr);
    ASSERT_EQ(reason(0, closing(farmer, 600, delta), 300ms), Reason::none);
    lose_exchange();
    restart(0);
    bring_it_back();
    EXPECT_EQ(adopted(), 100);
    EXPECT_NE(reason(1, closing(farmer, 401, delta), 300ms), Reason::none);
    EXPECT_EQ(reason(1, closing(farmer, 400, delta), 300ms), Reason::none);
}

TEST_F(LongAbsence, APendingAmendHoldsTheLargerQuantity) {
    start();
    const Ticket* first = insist(0, order(tight, 40, delta), 200ms);
    ASSERT_NE(first, nullptr);
    world().run_for(50ms);
    cluster().apply(Fault::cut, absent);
    Order amend = order(tight, 41, delta);
    amend.replaces = {first->answer.value_or(Answer{}).token, 40};
    ASSERT_EQ(reason(0, amend, 200ms), Reason::none);
    world().run_for(1s);
    restart(0);
    EXPECT_EQ(adopted(), 41);
    bring_it_back();
}

TEST_F(LongAbsence, AFillThatOnlyTheGatewayHeardOfStaysHeld) {
    start();
    cluster().record(Fault::cut, absent);
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::ledger) world().cut(absent, node);
    }
    ASSERT_NE(insist(0, filling(order(tight, 100, delta)), 200ms), nullptr);
    lose_exchange();
    restart(0);
    EXPECT_EQ(insist(1, order(tight, 50), 200ms), nullptr);
    EXPECT_NE(insist(1, order(tight, 35), 200ms), nullptr);
    bring_it_back();
    EXPECT_EQ(position(tight, delta), 100);
}

TEST_F(LongAbsence, NoOrderGoesThereAgainUntilTheLeaderKnowsThatTheListIsVoid) {
    start();
    lose_exchange();
    world().on_send = [](NodeId, NodeId, Frame frame) { return frame.type != AbsenceReport::type; };
    bring_it_back();
    EXPECT_EQ(reason(0, order(roomy, 1, delta)), Reason::exchange_unreachable);
    world().on_send = nullptr;
    EXPECT_NE(insist(0, order(roomy, 1, delta), 100ms), nullptr);
}

TEST_F(AbsentExchange, OnceRetiredItHoldsNothingUp) {
    start();
    const Command retirement{.kind = CommandKind::retire_exchange, .target = 1};
    ASSERT_NE(insist(0, order(tight, 60, delta), 200ms), nullptr);
    ASSERT_NE(insist(1, order(tight, 60, delta), 200ms), nullptr);
    lose_exchange_with_a_fill(tight);
    lose_exchange_and_restart_gateway();
    ASSERT_EQ(insist(1, order(tight, 95), 200ms), nullptr);

    command(retirement);
    world().run_for(500ms);
    EXPECT_EQ(reason(1, order(roomy, 1, delta)), Reason::exchange_unreachable);
    for (const HolderRow& each : detail(tight).holders)
        EXPECT_NE(each.state, HolderState::closing_logins);
    ASSERT_NE(insist(1, order(tight, 95), 500ms), nullptr);
    command({.kind = CommandKind::transfer, .target = raw(tight), .amount = money_below(-700)});
    world().run_for(2s);
    EXPECT_EQ(cluster().tool().gateway(1).value_or(GatewayView{.open_orders = 1}).open_orders, 0)
        << "a deficit is proved without it";
    command({.kind = CommandKind::close_day});
    world().run_for(2s);
    EXPECT_EQ(cluster().tool().shard(0, {.with_market = 1}).value_or(ShardView{}).at_rest, 1);
}

TEST_F(AbsentExchange, ANewLeaderRetiresOneThatItHasNeverHeard) {
    blueprint.settings.topology.shards = blueprint.settings.topology.ledgers = 1;
    start();
    cluster().apply(Fault::pause, absent);
    cluster().apply(Fault::kill, {Role::ledger, 0});
    world().run_for(1s);
    cluster().apply(Fault::start, {Role::ledger, 0});
    command({.kind = CommandKind::retire_exchange, .target = 1});
    EXPECT_FALSE(cluster().tool().given().back().is_rejected);
}

TEST_F(AbsentExchange, OneThatIsHeardIsNotRetired) {
    blueprint.settings.topology.shards = 1;
    start();
    cluster().tool().command({.kind = CommandKind::retire_exchange, .target = 1});
    world().run_for(100ms);
    EXPECT_TRUE(cluster().tool().given().back().is_rejected);
    EXPECT_EQ(reason(1, order(roomy, 1, delta)), Reason::none);
}

class Correction : public Scenario {
protected:
    // `roomy_too` and `farmer` are in shard 1.
    Command move() {
        return {
            .kind = CommandKind::revise,
            .revision = {{.extent = blueprint.firm.extent(), .adjustments = {{geared}, {farmer}}}}};
    }
};

TEST_F(Correction, MakesOnlyItsAccountsWaitThoughAShardLacksIt) {
    start();
    world().on_send = [&](NodeId, NodeId, Frame frame) {
        return frame.type != CommandRequest::type || frame.body.front() == 0;
    };
    cluster().tool().command(move());
    EXPECT_EQ(denials_during(1s), 0);
    EXPECT_EQ(reason(0, order(farmer, 1, delta)), Reason::lease_expired);
    world().on_send = nullptr;
    EXPECT_EQ(denials_during(1s), 0);
    EXPECT_NE(insist(0, order(farmer, 1, delta), 1s), nullptr);
}

TEST_F(Correction, OvertakesAChangeThatWasWorkedOutBeforeIt) {
    blueprint.settings.topology.shards = 1;
    start();
    command({.kind = CommandKind::note});
    Command planned = move();
    planned.revision.front().commands_seen = 1;
    command(planned);
    cluster().tool().command(planned);
    world().run_for(100ms);
    EXPECT_TRUE(cluster().tool().given().back().is_rejected);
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
