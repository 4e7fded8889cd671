// Loans by scenario, and the ceiling under which they need no sync. The audit judges each approval.
#include "scenario.h"

namespace headroom::sim {
namespace {

// The tight account has room for 108 lots either way, and the full one for a sale of 200.
class ScenarioLoans : public Scenario {
protected:
    ScenarioLoans() {
        blueprint.post.emplace();
        blueprint.settings.topology.shards = 1;
        blueprint.run_time = 60s;
    }

    Token rest(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order, 100ms);
        EXPECT_TRUE(ticket.approved());
        world().run_for(600ms);
        return ticket.answer.value_or(Answer{}).token;
    }
    void stall_the_journal() {
        leader_ = cluster().leader(0);
        cluster().record(Fault::cut, leader_);
        for (const std::uint32_t keeper : {0, 1, 2}) world().cut(leader_, {Role::keeper, keeper});
    }
    // The next leader can neither hear nor reclaim gateway 1, while gateway 2 tries this order.
    void fail_over_and_try(const Order& order) {
        cluster().apply(Fault::kill, leader_);
        cluster().apply(Fault::pause, gateway_node(1));
        cluster().apply(Fault::pause, other_exchange);
        EXPECT_FALSE(insist(2, order, 1500ms));
        cluster().apply(Fault::resume, other_exchange);
        cluster().apply(Fault::resume, gateway_node(1));
        cluster().apply(Fault::heal, leader_);
        cluster().apply(Fault::start, leader_);
    }

private:
    static constexpr NodeId other_exchange{Role::exchange, 1};

    NodeId leader_;
};

TEST_F(ScenarioLoans, ABidAndAnOfferOnTwoGatewaysEachGetAllOfTheRoom) {
    start();
    rest(0, order(tight, 100));
    EXPECT_EQ(reason(1, sale(tight, 70)), Reason::none);
    world().run_for(50ms);
    EXPECT_EQ(reason(2, sale(tight, 38), 100ms), Reason::none);
    EXPECT_NE(reason(2, order(tight, 9), 100ms), Reason::none);
}

TEST_F(ScenarioLoans, AFullAccountSellsAllOfAHoldingAtTheFirstTry) {
    start();
    EXPECT_EQ(reason(1, sale(full, 100)), Reason::none);
}

TEST_F(ScenarioLoans, WhatComesBackIsLentWithNoSyncAndTheNextLeaderAllowsForIt) {
    start();
    const Token first = rest(0, order(tight, 50));
    rest(0, order(tight, 55));
    stall_the_journal();
    cluster().gateway(0).cancel(first);
    world().run_for(5ms);
    EXPECT_EQ(reason(1, order(tight, 12)), Reason::none);
    fail_over_and_try(order(tight, 43));
}

TEST_F(ScenarioLoans, ADepositIsNotLentBeforeItIsSaved) {
    start();
    rest(0, order(tight, 108));
    stall_the_journal();
    cluster().tool().command(
        {.kind = CommandKind::transfer, .target = raw(tight), .amount = money_above(400)});
    EXPECT_FALSE(insist(1, order(tight, 2), 25ms));
    fail_over_and_try(order(tight, 40));
}

TEST_F(ScenarioLoans, OneCountsBeforeItsGatewayHasReportedIt) {
    start();
    rest(0, order(tight, 108));
    cluster().gateway(1).set_agent_only_pause(true);
    world().pause(gateway_node(1));
    EXPECT_EQ(reason(1, sale(tight, 70)), Reason::none);
    world().run_for(3ms);
    EXPECT_NE(reason(2, sale(tight, 70)), Reason::none);
    world().resume(gateway_node(1));
}

}  // namespace
}  // namespace headroom::sim
