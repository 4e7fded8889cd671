// In a large shard only holders are told and waited for, and a first order borrows its terms too.
#include "scenario.h"

namespace headroom::sim {
namespace {

class Holders : public Scenario {
protected:
    Holders() {
        blueprint.post.emplace();
        blueprint.policies.small_shard_max = 0;
        blueprint.settings.topology.shards = 1;
    }

    bool passes_in_time(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order);
        return ticket.approved() && ticket.decided_at - ticket.sent_at < 50us;
    }
    void cancel_all(std::uint32_t gateway, AccountId account, Duration rest = 400ms) {
        cluster().gateway(gateway).cancel_all(account, any_instrument);
        world().run_for(rest);
    }
    void withdraw(AccountId account, double amount) {
        command({.kind = CommandKind::transfer,
                 .target = raw(account),
                 .amount = money_below(-amount)});
    }
    // From now on it hears no update and no word, but still reaches the lender.
    void deafen(std::uint32_t gateway) {
        cluster().record(Fault::cut, gateway_node(gateway));
        world().on_send = [gateway](NodeId /*from*/, NodeId to, Frame frame) {
            return to != gateway_node(gateway) ||
                   (frame.type != BudgetUpdate::type && frame.type != PriceWord::type);
        };
    }
    void let_hear(std::uint32_t gateway) {
        world().on_send = {};
        cluster().apply(Fault::heal, gateway_node(gateway));
    }
    // Notes the gateways that are sent any terms, sheet or budget.
    void listen() {
        world().on_send = [this](NodeId /*from*/, NodeId to, Frame frame) {
            world().host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
                if (!update.terms.empty() || !update.sheets.empty() || !update.budgets.empty())
                    told.insert(to.index);
            });
            return true;
        };
    }

    std::set<std::uint32_t> told;
};

// The tight account has room for 108 lots.
TEST_F(Holders, AFirstOrderForNearlyAllOfTheRoomPassesAtAnyGateway) {
    start();
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_TRUE(passes_in_time(gateway, order(tight, 105))) << gateway;
        cancel_all(gateway, tight);
    }
}

// The fall leaves 1,200 of the 10,000.
TEST_F(Holders, ASmallPrintUndoesNoLossOnACard) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}});
    blueprint.settings.gain_wait = 10s;
    blueprint.settings.topology.risk_workers = 1;
    start();
    cluster().apply(Fault::kill, {Role::risk, 0});
    world().run_for(5s);
    cluster().market().set(alfa, price_near(90), prices::Remark::of(/*is_confirmed=*/true, 0));
    world().run_for(500ms);
    cluster().market().set(alfa, price_near(96));
    world().run_for(500ms);
    EXPECT_FALSE(ask(0, order(holder, 600, delta), 100ms).approved());
    EXPECT_TRUE(passes_in_time(0, order(investor, 600, delta)));
    cluster().apply(Fault::start, {Role::risk, 0});
}

TEST_F(Holders, FirstOrdersAtEveryGatewayShareTheRoom) {
    start();
    EXPECT_EQ(approved_of_rivals(order(tight, 60), {}), 60);
    EXPECT_EQ(approved_of_rivals(order(investor, 60), {}), 180);
}

TEST_F(Holders, ARetryOfAFirstOrderThatCanNeverFitIsBlocked) {
    start();
    EXPECT_EQ(reason(0, order(tight, 1000)), Reason::budget_elsewhere);
    world().run_for(20ms);
    EXPECT_EQ(reason(0, order(tight, 1000)), Reason::no_headroom);
    world().run_for(4s);
    withdraw(tight, -20'000);
    world().run_for(400ms);
    EXPECT_TRUE(passes_in_time(0, order(tight, 1000)));
}

TEST_F(Holders, WithNoLenderAFirstOrderPassesIfItCanWait) {
    blueprint.post.reset();
    start();
    EXPECT_EQ(reason(0, order(tight, 100), 100ms), Reason::none);
}

TEST_F(Holders, OnlyTheyAreToldEvenByANewLeader) {
    start();
    listen();
    ASSERT_TRUE(passes_in_time(1, filling(order(investor, 1000, delta))));
    ASSERT_TRUE(passes_in_time(2, order(geared, 10)));
    world().run_for(400ms);
    EXPECT_EQ(std::exchange(told, {}), (std::set{1U, 2U}));

    withdraw(investor, 50'000);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    world().run_for(1s);
    EXPECT_EQ(told, std::set{2U});
    EXPECT_TRUE(passes_in_time(0, order(tight, 105)));
    cluster().apply(Fault::start, leader);
}

TEST_F(Holders, OnlyTheyAreWaitedFor) {
    start();
    ASSERT_TRUE(passes_in_time(0, order(investor, 100)));
    ASSERT_TRUE(passes_in_time(1, order(geared, 10)));
    cluster().apply(Fault::cut, gateway_node(1));
    cluster().market().move({alfa}, 0.97);
    world().run_for(20ms);
    const Duration began = world().now();
    withdraw(investor, 95'000);
    EXPECT_LT(world().now() - began, 300ms);
    cluster().apply(Fault::heal, gateway_node(1));
}

// A fall of 2% leaves the geared account room for 105 lots.
TEST_F(Holders, ADormantAccountIsLentOnlyWhatAFallHasLeft) {
    const AccountId twin = add_account(blueprint.firm, 3000, {{alfa, 0, 1000}});
    blueprint.run_time = 10s;
    start();
    cluster().market().move({alfa}, 0.98);
    world().run_for(100ms);
    EXPECT_FALSE(ask(0, order(geared, 200)).approved());
    EXPECT_TRUE(passes_in_time(1, order(twin, 60)));
}

TEST_F(Holders, AKillOfTheFirmReachesHoldersAndFirstOrders) {
    start();
    ASSERT_TRUE(passes_in_time(0, order(investor, 1)));
    command({.kind = CommandKind::kill, .scope = Scope::firm});
    for (const AccountId account : {investor, tight}) {
        for (const std::uint32_t gateway : {0, 1})
            EXPECT_EQ(reason(gateway, order(account, 1)), Reason::kill_switch);
    }
    command({.kind = CommandKind::revive, .scope = Scope::firm});
    EXPECT_TRUE(passes_in_time(1, order(tight, 100)));
}

// Its old terms would bear the fall.
TEST_F(Holders, OneThatWasDismissedGoesByTheTermsOfItsNextLoan) {
    start();
    ASSERT_TRUE(passes_in_time(0, order(investor, 1)));
    cancel_all(0, investor);
    withdraw(investor, 99'800);
    world().run_for(400ms);
    deafen(0);
    ASSERT_TRUE(passes_in_time(0, order(investor, 10, delta)));
    cluster().market().move({alfa}, 0.994);
    world().run_for(100ms);
    EXPECT_EQ(reason(0, order(investor, 1, delta)), Reason::price_move);
    let_hear(0);
}

// The deaf gateway takes its allowance to be nobody's.
TEST_F(Holders, TermsFromTheLenderBindTheLeader) {
    start();
    deafen(0);
    ASSERT_TRUE(passes_in_time(0, order(tight, 1)));
    EXPECT_NE(reason(1, order(tight, 100), 200ms), Reason::none);
    let_hear(0);
    EXPECT_TRUE(insist(1, order(tight, 100), 1s));
}

TEST_F(Holders, ALostLeadersLastFirstOrderKeepsItsRoom) {
    start();
    const NodeId leader = cluster().leader(0);
    ASSERT_TRUE(passes_in_time(0, order(tight, 80)));
    cluster().apply(Fault::kill, leader);
    cluster().record(Fault::cut, gateway_node(0));
    for (const std::uint32_t node : {0, 1, 2}) world().cut(gateway_node(0), {Role::ledger, node});
    world().run_for(700ms);
    EXPECT_FALSE(ask(1, order(tight, 80)).approved());
    cluster().apply(Fault::heal, gateway_node(0));
    cluster().apply(Fault::start, leader);
    EXPECT_TRUE(insist(1, order(tight, 20), 3s));
}

class FloodOfFirstOrders : public Holders {
protected:
    static constexpr std::size_t slice = 4;

    FloodOfFirstOrders() {
        blueprint.policies.slice_max = slice;
        while (accounts.size() < 60) accounts.push_back(add_account(blueprint.firm, 1300, {}));
    }

    // Each account sends one within a millisecond. The result is how many the leader then takes on.
    std::size_t woken_by(Quantity lots) {
        std::set<AccountId> woken;
        world().on_send = [&](NodeId /*from*/, NodeId to, Frame frame) {
            world().host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
                for (const auto& budget : update.budgets) woken.insert(budget.account);
            });
            return true;
        };
        for (const AccountId id : accounts) {
            cluster().gateway(raw(id) % 3).send(order(id, lots));
            world().run_for(15us);
        }
        world().run_for(50ms);
        world().on_send = {};
        return woken.size();
    }

    std::vector<AccountId> accounts;
};

TEST_F(FloodOfFirstOrders, WakesOnlyASliceInOneLookAndTheRestPassLater) {
    start();
    const std::size_t woken = woken_by(10);
    EXPECT_GE(woken, slice);
    EXPECT_LE(woken, 4 * slice);
    for (const AccountId id : accounts) {
        ASSERT_TRUE(passes_in_time(0, order(id, 10)));
        world().run_for(1ms);
    }
}

TEST_F(FloodOfFirstOrders, ThatAreRefusedWakesOnlyASliceAndARetryIsHeard) {
    start();
    const std::size_t woken = woken_by(1000);
    EXPECT_GE(woken, slice);
    EXPECT_LE(woken, 2 * slice);
    for (const AccountId id : accounts)
        ASSERT_EQ(reason(raw(id) % 3, order(id, 1000), 100ms), Reason::no_headroom);
}

}  // namespace
}  // namespace headroom::sim
