// A person or an algorithm is stopped by itself, on all gateways and shards.
#include "scenario.h"
#include "simulation/conduct.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class Trader : public Scenario {
protected:
    void TearDown() override {
        const Result<> verdict = audit::judge_stops(conduct_since(cluster(), {}));
        EXPECT_TRUE(verdict) << verdict.error();
        Scenario::TearDown();
    }
    void give(CommandKind kind, const std::string& name, std::uint32_t number = 0) {
        const bool limits = kind == CommandKind::limit_executions;
        command({.kind = kind,
                 .scope = Scope::trader,
                 .flag = !limits && number != 0,
                 .target = limits ? number : 0,
                 .desk = name});
    }
    const Ticket& send(const std::string& name, std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = cluster().gateway(gateway).send(order, 15ms, name);
        world().run_for(20ms);
        return ticket;
    }
    Reason answer(const std::string& name, std::uint32_t gateway, const Order& order) {
        return send(name, gateway, order).answer.value_or(Answer{}).reason;
    }
    std::uint64_t executions() {
        return cluster().tool().shard(0).value_or(ShardView{}).traders.at(0).executions;
    }
};

TEST_F(Trader, AKillCancelsItsOrdersAloneAlsoOfADeadGateway) {
    start();
    for (std::uint32_t each = 0; each < 5; ++each) {
        for (const char* name : {"TWAP", "VWAP"})
            ASSERT_EQ(answer(name, each % 2, order(roomy, 1)), Reason::none);
    }
    cluster().apply(Fault::wipe, gateway_node(0));
    give(CommandKind::kill, "TWAP", 1);
    world().run_for(50ms);
    EXPECT_EQ(open_orders(), 5);
    for (const Ticket& ticket : cluster().gateway(1).tickets())
        EXPECT_EQ(ticket.last_report.has_value(), ticket.trader == "TWAP");
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::kill_switch);
    EXPECT_EQ(answer("TWAP", 2, order(roomy_too, 1)), Reason::kill_switch);
    EXPECT_EQ(answer("VWAP", 1, order(roomy, 1)), Reason::none);
    EXPECT_EQ(answer("", 2, order(roomy, 1)), Reason::none);
    give(CommandKind::revive, "TWAP");
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::none);
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 8);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(Trader, AKillCancelsWhileNothingCanBeSaved) {
    start();
    for (const char* name : {"TWAP", "VWAP"})
        ASSERT_EQ(answer(name, 0, order(roomy, 1)), Reason::none);
    for (const std::uint32_t index : {0, 1}) cluster().apply(Fault::kill, {Role::keeper, index});
    world().run_for(2s);
    cluster().tool().command({.scope = Scope::trader, .flag = 1, .desk = "TWAP"});
    world().run_for(1s);
    EXPECT_EQ(open_orders(), 1);
    for (const std::uint32_t index : {0, 1}) cluster().apply(Fault::start, {Role::keeper, index});
}

TEST_F(Trader, NoAmendTakesAnOrderOutOfItsKill) {
    start();
    Order amend = order(roomy, 20);
    amend.replaces = {send("TWAP", 0, order(roomy, 10)).answer.value_or(Answer{}).token, 10};
    give(CommandKind::kill, "TWAP");
    EXPECT_EQ(answer("TWAP", 0, amend), Reason::kill_switch);
    EXPECT_EQ(send("", 0, amend).last_report, ReportKind::amend_rejected);
    EXPECT_EQ(send("JSMITH", 0, amend).last_report, ReportKind::amend_rejected);
    give(CommandKind::revive, "TWAP");
    EXPECT_EQ(send("JSMITH", 0, amend).last_report, ReportKind::amended);
    give(CommandKind::kill, "TWAP", 1);
    world().run_for(50ms);
    EXPECT_EQ(open_orders(), 1);
    give(CommandKind::kill, "JSMITH", 1);
    world().run_for(50ms);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(Trader, ARejectedAmendLeavesTheOrderWithItsTrader) {
    start();
    Order amend = order(roomy, 20);
    amend.replaces = {send("TWAP", 0, order(roomy, 10)).answer.value_or(Answer{}).token, 10};
    Order doomed = amend;
    doomed.venue_data = venue::pack({.fate = venue::Fate::reject});
    ASSERT_EQ(send("VWAP", 0, doomed).last_report, ReportKind::amend_rejected);
    give(CommandKind::kill, "TWAP");
    EXPECT_EQ(send("", 0, amend).last_report, ReportKind::amend_rejected);
    give(CommandKind::revive, "TWAP");
    const Ticket& taken = send("VWAP", 0, amend);
    ASSERT_EQ(taken.last_report, ReportKind::amended);
    amend.replaces = {taken.answer.value_or(Answer{}).token, 20};
    give(CommandKind::kill, "VWAP");
    EXPECT_EQ(send("", 0, amend).last_report, ReportKind::amend_rejected);
    give(CommandKind::revive, "VWAP");
}

TEST_F(Trader, ExecutionsAddUpAcrossGatewaysShardsAndLeadersAndLatch) {
    start();
    give(CommandKind::limit_executions, "TWAP", 3);
    EXPECT_EQ(answer("TWAP", 0, filling(order(roomy, 1))), Reason::none);
    EXPECT_EQ(answer("VWAP", 0, filling(order(roomy, 1))), Reason::none);
    EXPECT_EQ(answer("TWAP", 1, filling(order(roomy_too, 1))), Reason::none);
    const std::array lost{gateway_node(0), cluster().leader(0)};
    for (const NodeId node : lost) cluster().apply(Fault::wipe, node);
    world().run_for(3s);
    for (const NodeId node : lost) cluster().apply(Fault::start, node);
    world().run_for(3s);
    EXPECT_EQ(answer("TWAP", 2, filling(order(roomy_too, 1))), Reason::none);
    EXPECT_EQ(answer("TWAP", 0, order(roomy_too, 1)), Reason::execution_limit);

    give(CommandKind::limit_executions, "TWAP", 100);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    world().run_for(1s);
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::execution_limit);
    give(CommandKind::revive, "TWAP");
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::none);
}

TEST_F(Trader, FillsCountThoughTheirGatewayHasRestarted) {
    start();
    give(CommandKind::limit_executions, "TWAP", 1);
    Order slow = order(roomy, 1);
    slow.venue_data = venue::fill_after(1'000'000, 1);
    ASSERT_EQ(answer("TWAP", 0, slow), Reason::none);
    for (const Fault fault : {Fault::kill, Fault::start}) cluster().apply(fault, gateway_node(0));
    world().run_for(2s);
    ASSERT_EQ(position(roomy), 1);
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::execution_limit);
}

TEST_F(Trader, EachFillCountsOnceWhetherItComesBeforeOrAfterItsGatewaysDeath) {
    start();
    const auto fill_in = [&](std::uint32_t us, AccountId account, const char* name = "TWAP") {
        Order slow = order(account, 1);
        slow.venue_data = venue::fill_after(us, 1);
        ASSERT_EQ(answer(name, 0, slow), Reason::none);
    };
    fill_in(6'000'000, roomy_too);  // It is older than the limit, and outlives the login.
    give(CommandKind::limit_executions, "TWAP", 100);
    fill_in(0, roomy);
    fill_in(0, roomy_too);
    fill_in(200'000, roomy, "VWAP");
    fill_in(200'000, roomy_too);  // Its login is still open, but nobody listens.
    EXPECT_EQ(executions(), 2);
    cluster().apply(Fault::wipe, gateway_node(0));
    world().run_for(3s);
    EXPECT_EQ(executions(), 3);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    world().run_for(4s);
    EXPECT_EQ(executions(), 4);
    for (const NodeId node : {leader, gateway_node(0)}) cluster().apply(Fault::start, node);
}

TEST_F(Trader, AFillCountsThatItsGatewayHeardOfButNeverReported) {
    start();
    give(CommandKind::limit_executions, "TWAP", 1);
    const Ticket& ticket = cluster().gateway(0).send(filling(order(roomy_too, 1)), 100ms, "TWAP");
    ASSERT_TRUE(world().run_until([&] { return ticket.approved(); }, 1s));
    cluster().record(Fault::cut, gateway_node(0));
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::ledger) world().cut(gateway_node(0), node);
    }
    ASSERT_TRUE(world().run_until([&] { return ticket.last_report == ReportKind::fill; }, 1s));
    cluster().apply(Fault::wipe, gateway_node(0));
    world().run_for(100ms);
    EXPECT_EQ(answer("TWAP", 1, order(roomy, 1)), Reason::execution_limit);
    for (const Fault fault : {Fault::heal, Fault::start}) cluster().apply(fault, gateway_node(0));
}

TEST_F(Trader, ALimitIsNotInForceUntilEveryExchangeCounts) {
    start();
    const NodeId exchange{Role::exchange, 1};
    cluster().record(Fault::cut, exchange);
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::ledger) world().cut(node, exchange);
    }
    const std::uint64_t id = cluster().tool().command({.kind = CommandKind::limit_executions,
                                                       .scope = Scope::trader,
                                                       .target = 5,
                                                       .desk = "TWAP"});
    const auto is_in_force = [&] { return cluster().tool().finished(id); };
    EXPECT_FALSE(world().run_until(is_in_force, 700ms));
    cluster().apply(Fault::heal, exchange);
    // A standby carries the word both ways.
    cluster().record(Fault::cut, exchange);
    world().cut(cluster().leader(0), exchange);
    world().cut(exchange, cluster().leader(0));
    EXPECT_TRUE(world().run_until(is_in_force, 3s));
    cluster().apply(Fault::heal, exchange);
}

TEST_F(Trader, ANewDayStartsTheCountAfresh) {
    start();
    give(CommandKind::limit_executions, "TWAP", 2);
    EXPECT_EQ(answer("TWAP", 0, filling(order(roomy, 1))), Reason::none);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    world().run_for(1s);
    for (const Reason wanted : {Reason::none, Reason::none, Reason::execution_limit})
        EXPECT_EQ(answer("TWAP", 0, filling(order(roomy, 1))), wanted);
}

TEST_F(Trader, OneGatewayStopsItBeforeItsClientHearsOfTheLastFill) {
    start();
    give(CommandKind::limit_executions, "TWAP", 1);
    const Ticket& ticket = cluster().gateway(0).send(filling(order(roomy, 1)), 100ms, "TWAP");
    ASSERT_TRUE(world().run_until([&] { return ticket.last_report == ReportKind::fill; }, 1s));
    EXPECT_EQ(answer("TWAP", 0, order(roomy, 1)), Reason::execution_limit);
}

TEST_F(Trader, OnlyOneWithALimitNeedsShardZero) {
    start();
    give(CommandKind::limit_executions, "TWAP", 5);
    const Topology& topology = blueprint.settings.topology;
    const NodeId leader = cluster().leader(0);
    ASSERT_NE(leader, cluster().leader(topology.shard_of(roomy_too)));
    cluster().record(Fault::cut, gateway_node(0));
    world().cut(gateway_node(0), leader);
    world().run_for(blueprint.settings.lease_term - blueprint.settings.lease_margin);
    EXPECT_EQ(answer("TWAP", 0, order(roomy_too, 1)), Reason::lease_expired);
    EXPECT_EQ(answer("VWAP", 0, order(roomy_too, 1)), Reason::none);
    world().heal(gateway_node(0), leader);
    cluster().record(Fault::heal, gateway_node(0));
}

}  // namespace
}  // namespace headroom::sim
