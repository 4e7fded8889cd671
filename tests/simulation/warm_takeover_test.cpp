// A successor hears only what its books may lack, and opens the busiest accounts first.
#include "scenario.h"

namespace headroom::sim {
namespace {

// Only two accounts are in its first updates.
class WarmTakeover : public Scenario {
protected:
    WarmTakeover() {
        blueprint.post.emplace();
        blueprint.settings.topology.shards = 1;
        blueprint.policies.slice_max = 2;
        blueprint.policies.reopening_delay = 600ms;
        blueprint.run_time = 60s;
    }
    void TearDown() override {
        world().on_send = {};
        for (const NodeId node : killed_) cluster().apply(Fault::start, node);
        Scenario::TearDown();
    }

    // Returns once the gateways have their first updates.
    void fail_over() {
        const NodeId leader = killed_.emplace_back(cluster().leader(0));
        cluster().apply(Fault::kill, leader);
        ASSERT_TRUE(world().run_until([&] { return cluster().leader(0) != leader; }, 2s));
        world().run_for(50ms);
    }
    template <class Message>
    void listen_to_first(std::function<void(const Message&)> hear) {
        world().on_send = [this, hear](NodeId /*from*/, NodeId to, Frame frame) {
            world().host(to).dispatch<Message>(frame, [&](const Message& message) {
                if (message.sequence == 0) hear(message);
            });
            return true;
        };
    }

private:
    std::vector<NodeId> killed_;
};

TEST_F(WarmTakeover, AFirstReportLeavesOutTheAccountsWhoseUseIsSaved) {
    std::vector<AccountId> accounts;
    while (accounts.size() < 40) accounts.push_back(add_account(blueprint.firm, 1e5));
    start();
    for (const AccountId account : accounts) ASSERT_TRUE(insist(0, order(account, 10), 1s));
    world().run_for(2s);
    int reports = 0;
    listen_to_first<BudgetReport>([&](const BudgetReport& report) {
        ++reports;
        for (const Usage& usage : report.usage) EXPECT_LT(usage.account, accounts.front());
    });
    fail_over();
    EXPECT_EQ(reports, 3);
    world().run_for(2s);
    for (const AccountId account : accounts) EXPECT_GT(detail(account).row.exposure, Money{});
}

// The last leader lent it on at once, and its borrower is not heard.
TEST_F(WarmTakeover, AReturnThatWasNotSavedIsNotFreedTwice) {
    const AccountId account = add_account(blueprint.firm, 120'000);  // For 10,000 lots.
    start();
    const Ticket* first = insist(0, order(account, 4000), 1s);
    ASSERT_NE(first, nullptr);
    world().run_for(500ms);
    const NodeId leader = cluster().leader(0);
    cluster().record(Fault::cut, leader);
    for (const std::uint32_t keeper : {0, 1, 2}) world().cut(leader, {Role::keeper, keeper});
    cluster().gateway(0).cancel(first->answer.value_or(Answer{}).token);
    world().run_for(20ms);
    for (int more = 0; more < 30; ++more) ask(1, order(account, 300));
    cluster().apply(Fault::pause, gateway_node(1));
    std::ptrdiff_t named = 0;
    listen_to_first<BudgetReport>([&](const BudgetReport& report) {
        if (gateway_of(report.incarnation) == 0)
            named += std::ranges::count(report.usage, account, &Usage::account);
    });
    fail_over();
    EXPECT_EQ(named, 1) << "the return is left out";
    for (int more = 0; more < 20; ++more) ask(2, order(account, 300), 30ms);
    cluster().apply(Fault::resume, gateway_node(1));
    cluster().apply(Fault::heal, leader);
}

TEST_F(WarmTakeover, TheBusiestAccountsTradeAtOnceAndAnOrderOpensAnyOther) {
    start();
    for (int fills = 0; fills < 5; ++fills) {
        ASSERT_TRUE(insist(0, filling(order(investor, 1)), 1s));
        ASSERT_TRUE(insist(0, filling(order(farmer, 1, delta)), 1s));
    }
    world().run_for(100ms);
    std::set<AccountId> told;
    listen_to_first<BudgetUpdate>([&](const BudgetUpdate& update) {
        for (const AccountTerms& each : update.terms) told.insert(each.account);
    });
    fail_over();
    EXPECT_EQ(told, (std::set{farmer, investor}));
    EXPECT_EQ(reason(0, order(investor, 1)), Reason::none);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::recalled);
    EXPECT_TRUE(insist(0, order(roomy, 1), 50ms));
    world().run_for(700ms);
    EXPECT_EQ(reason(1, order(roomy_too, 1)), Reason::none);
}

// The new leader's word is at the new prices, so the last leader's terms would see no loss.
TEST_F(WarmTakeover, AnAccountThatWaitsDoesNotTradeByItsOldTerms) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 1), 1s));
    world().run_for(100ms);
    cluster().market().move({alfa}, 0.95, 20ms, 10ms);
    fail_over();
    world().run_for(100ms);
    EXPECT_NE(reason(0, order(geared, 1)), Reason::none);
}

// The third leader does not wait for a gateway that the second has barred from loans.
TEST_F(WarmTakeover, TheDebtOfAnAccountThatWaitsOutlivesASecondLeader) {
    start();
    ASSERT_EQ(reason(0, order(tight, 80)), Reason::none);
    fail_over();
    cluster().apply(Fault::pause, gateway_node(0));
    world().run_for(250ms);
    fail_over();
    EXPECT_FALSE(insist(1, order(tight, 40), 400ms));
    cluster().apply(Fault::resume, gateway_node(0));
}

// There is room for 108 lots each way. The bid has the money, so offers are lent by scenario, and
// the journal has only the ceiling of such loans.
TEST_F(WarmTakeover, AGatewayThatIsAwayKeepsWhatItHeldByScenarioAndNoMore) {
    start();
    const Ticket* bid = insist(0, order(tight, 100), 1s);
    ASSERT_NE(bid, nullptr);
    world().run_for(600ms);
    ASSERT_TRUE(insist(2, sale(tight, 50), 1s));
    world().run_for(600ms);
    cluster().apply(Fault::pause, gateway_node(2));
    world().run_for(200ms);
    fail_over();
    cluster().gateway(0).cancel(bid->answer.value_or(Answer{}).token);
    EXPECT_TRUE(insist(1, sale(tight, 30), 400ms));
    EXPECT_FALSE(insist(1, sale(tight, 45), 200ms));
    cluster().apply(Fault::resume, gateway_node(2));
}

TEST_F(WarmTakeover, AKillDoesNotWaitForItsAccountToBeOpened) {
    start();
    fail_over();
    command({.kind = CommandKind::kill, .scope = Scope::account, .target = raw(investor)});
    EXPECT_EQ(reason(0, order(investor, 1)), Reason::kill_switch);
}

TEST_F(WarmTakeover, ANewGatewayIsReadyOnlyOnceEveryAccountIsOpen) {
    start();
    cluster().apply(Fault::kill, gateway_node(0));
    fail_over();
    cluster().apply(Fault::start, gateway_node(0));
    ASSERT_TRUE(cluster().wait_until_ready());
    EXPECT_EQ(reason(0, order(investor, 1)), Reason::none);
}

TEST_F(WarmTakeover, ALeaderThatHangsUpOnAllIsReplacedWithinAHeartbeat) {
    start();
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_TRUE(
        world().run_until([&] { return !traced(TraceKind::leading, world().now()).empty(); },
                          blueprint.settings.leader_heartbeat * 3 / 2));
    cluster().apply(Fault::start, leader);
}

TEST_F(WarmTakeover, ALeaderThatHangsUpOnlyOnItsStandbysStays) {
    start();
    const Duration began = world().now();
    for (int turn = 0; turn < 100; ++turn) {
        for (const std::uint32_t index : {1, 2})
            world().hang_up(cluster().leader(0), {Role::ledger, index});
        world().run_for(7ms);
    }
    EXPECT_TRUE(traced(TraceKind::leading, began).empty());
}

// The leader shares the keepers' host, and is the last to get a core again.
TEST_F(WarmTakeover, AStallOfTheKeepersTooUnseatsNobody) {
    start();
    const Duration began = world().now();
    const NodeId leader = cluster().leader(0);
    const std::array keepers{NodeId{Role::keeper, 0}, NodeId{Role::keeper, 1},
                             NodeId{Role::keeper, 2}};
    cluster().apply(Fault::pause, leader);
    for (const NodeId keeper : keepers) cluster().apply(Fault::pause, keeper);
    world().run_for(300ms);
    for (const NodeId keeper : keepers) cluster().apply(Fault::resume, keeper);
    world().run_for(50ms);
    cluster().apply(Fault::resume, leader);
    world().run_for(1s);
    EXPECT_TRUE(traced(TraceKind::leading, began).empty());
}

TEST_F(WarmTakeover, AStallOf150MsUnseatsNobody) {
    start();
    const Duration began = world().now();
    for (int stalls = 0; stalls < 20; ++stalls) {
        cluster().apply(Fault::pause, cluster().leader(0));
        world().run_for(150ms);
        cluster().apply(Fault::resume, cluster().leader(0));
        world().run_for(103ms);
    }
    EXPECT_TRUE(traced(TraceKind::leading, began).empty());
}

}  // namespace
}  // namespace headroom::sim
