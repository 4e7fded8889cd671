// A node without fresh prices grants nothing, lifts no stop and finds no deficit.
#include "scenario.h"

namespace headroom::sim {
namespace {

class StalePrices : public Scenario {
protected:
    StalePrices() { blueprint.run_time = 60s; }

    std::vector<NodeId> all(Role role) {
        std::vector<NodeId> nodes = world().nodes();
        std::erase_if(nodes, [&](NodeId node) { return node.role != role; });
        return nodes;
    }
    void deafen(NodeId node) {
        cluster().record(Fault::cut, node);
        for (const NodeId relay : all(Role::prices)) world().cut(relay, node);
    }
    void deafen_ledgers(std::optional<NodeId> but = {}) {
        for (const NodeId ledger : all(Role::ledger)) {
            if (ledger != but) deafen(ledger);
        }
    }
    void mend() {
        for (const NodeId ledger : all(Role::ledger)) cluster().apply(Fault::heal, ledger);
    }
    void restart(NodeId node) {
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    NodeId leader_of(AccountId account) {
        return cluster().leader(blueprint.settings.topology.shard_of(account));
    }
    void move_to(double price) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(100ms);
    }
    // What passes of a purchase that is sent each 10 ms.
    Quantity bought_during(Duration time, AccountId account, Quantity lots) {
        Quantity bought = 0;
        for (const Duration end = world().now() + time; world().now() < end;) {
            bought += ask(0, order(account, lots)).approved() ? lots : 0;
            world().run_for(10ms);
        }
        return bought;
    }
};

// The standbys' prices are still fresh at the takeover, or long stale.
class DeafSuccessor : public StalePrices, public testing::WithParamInterface<Duration> {};

TEST_P(DeafSuccessor, LeavesStoppedWhatTheFallHasStopped) {
    blueprint.settings.price_age_max = GetParam();
    start();
    const NodeId leader = leader_of(geared);
    deafen_ledgers(leader);
    move_to(92);
    ASSERT_NE(reason(0, order(geared, 1)), Reason::none);
    cluster().apply(Fault::kill, leader);
    EXPECT_EQ(bought_during(3s, geared, 1), 0);
    mend();
    cluster().apply(Fault::start, leader);
    EXPECT_NE(insist(0, order(investor, 100), 2s), nullptr);
}

INSTANTIATE_TEST_SUITE_P(, DeafSuccessor, testing::Values(250ms, 1500ms));

TEST_F(StalePrices, ANewLeaderThatHearsNoRelayOpensNoAccount) {
    start();
    const NodeId leader = leader_of(geared);
    deafen_ledgers(leader);
    move_to(92);
    world().run_for(blueprint.settings.price_age_max);
    cluster().apply(Fault::kill, leader);
    EXPECT_EQ(bought_during(1s, geared, 1), 0);
    EXPECT_EQ(name_of(detail(geared).row.stop), "prices_stale");
    mend();
    cluster().apply(Fault::start, leader);
}

TEST_F(StalePrices, ADeafLeaderHandsOverToAStandbyThatHasThem) {
    start();
    const NodeId leader = leader_of(investor);
    deafen(leader);
    move_to(99);
    world().run_for(2s);
    EXPECT_NE(leader_of(investor), leader);
    EXPECT_EQ(reason(0, order(investor, 100), 100ms), Reason::none);
    mend();
}

// Its first leader reaches the relays only after `time`. Gives the number of its leaders.
std::size_t leaders_of_a_new_shard(Blueprint blueprint, Duration time) {
    blueprint.settings.topology.shards = 1;
    Cluster cluster(1, blueprint);
    World& world = cluster.world();
    const NodeId first{Role::ledger, 0};
    for (const NodeId node : world.nodes()) {
        if (node.role == Role::prices) world.cut(node, first);
    }
    world.after(time, [&] { world.heal(first); });
    EXPECT_TRUE(cluster.wait_until_ready(10s));
    return std::ranges::count_if(
        cluster.traces(), [](const Traced& each) { return each.trace.kind == TraceKind::leading; });
}

TEST_F(StalePrices, ANewShardsLeaderIsGivenTimeToReachTheRelays) {
    EXPECT_EQ(leaders_of_a_new_shard(blueprint, 3s), 1);
    EXPECT_EQ(leaders_of_a_new_shard(blueprint, 60s), 2);
}

TEST_F(StalePrices, WithNoStallAMoveIsChargedAtTheFirstTry) {
    ASSERT_EQ(blueprint.settings.blind_max, Settings{}.blind_max);
    start();
    for (const double price : {100, 90}) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(5ms);
        for (std::uint32_t gateway = 0; gateway < blueprint.settings.topology.gateways; ++gateway) {
            const Answer answer = ask(gateway, order(roomy, 1)).answer.value_or(Answer{});
            EXPECT_EQ(name_of(answer.reason), "none") << price;
            EXPECT_NEAR(to_double(answer.charge), 0.12 * price, 0.01);
        }
    }
}

TEST_F(StalePrices, AnOutageOfTheFeedChangesNoLeaderAndTradingResumes) {
    start();
    move_to(99);
    const Duration since = world().now();
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(5s);
    cluster().apply(Fault::resume, Market::feed);
    EXPECT_NE(insist(0, order(investor, 100), 100ms), nullptr);
    EXPECT_TRUE(traced(TraceKind::leading, since).empty());
}

// The last run was at 110. The gateway comes back to the opening price, and so sees no move.
TEST_F(StalePrices, ARestartedGatewayApprovesNothingOnALookFromBeforeItsStart) {
    blueprint.run_time = 200ms;
    blueprint.settings.price_age_max = 2s;
    start();
    move_to(110);
    world().run_for(4s);
    ASSERT_GT(detail(geared).row.limit, money_below(11'000));
    deafen_ledgers();
    move_to(100);
    restart(gateway_node(0));
    EXPECT_LE(bought_during(3s, geared, 50), 250);
    mend();
    EXPECT_NE(insist(0, order(investor, 100), 2s), nullptr);
}

// The gateways hear of the new feed first, so the ledger is deaf for a while.
TEST_F(StalePrices, AFeedThatRestartsAtTheSamePricesLeavesNoAccountStopped) {
    const AccountId account = add_account(blueprint.firm, 100000, {{alfa, 0, 100}});
    start();
    deafen_ledgers();
    restart(Market::feed);
    world().run_for(blueprint.settings.price_age_max + 1s);
    mend();
    world().run_for(5s);
    for (int look = 0; look < 20; ++look) {
        ASSERT_EQ(name_of(detail(account).row.stop), "none");
        world().run_for(50ms);
    }
    EXPECT_EQ(name_of(reason(0, order(account, 7000), 1s)), "none");
}

TEST_F(StalePrices, AStartBeforeTheFeedCancelsNoOrder) {
    start();
    move_to(107);
    const Ticket& bid = ask(0, order(tight, 80), 100ms);
    ASSERT_TRUE(bid.approved());
    world().run_for(50ms);
    cluster().apply(Fault::pause, Market::feed);
    for (const Role role : {Role::prices, Role::ledger, Role::gateway}) {
        for (const NodeId node : all(role)) restart(node);
    }
    world().run_for(8s);
    EXPECT_EQ(open_orders(), 1);
    EXPECT_EQ(detail(tight).row.deficit, 0);
    cluster().apply(Fault::resume, Market::feed);
    EXPECT_NE(insist(0, order(tight, 5), 2s), nullptr);
    world().run_for(50ms);
    EXPECT_EQ(open_orders(), 2);
}

TEST_F(StalePrices, ADeafLeaderWithNoStandbyToTurnToStopsEveryAccount) {
    start();
    deafen_ledgers();
    move_to(99.9);
    world().run_for(500ms);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::price_move);
    mend();
    EXPECT_NE(insist(0, order(roomy, 1), 1s), nullptr);
}

// Sales at 96 need 16 each once the price is back at 100.
TEST_F(StalePrices, ASuccessorAllowsForOrdersThatPassedUnderADeafLeader) {
    blueprint.settings.lease_term = 5s;
    const AccountId seller = add_account(blueprint.firm, 100'000, {});
    start();
    for (const std::uint32_t gateway : {0, 1})
        ASSERT_NE(insist(gateway, sale(seller, 1), 1s), nullptr);
    world().run_for(2s);
    const NodeId leader = leader_of(seller);
    deafen_ledgers();
    move_to(96);
    const auto sell_all = [&](std::uint32_t gateway) {
        Quantity sold = 0;
        while (ask(gateway, sale(seller, 100), 20ms).approved()) sold += 100;
        return sold;
    };
    const Quantity early = sell_all(0);
    ASSERT_GT(early, 0);
    world().run_for(500ms);
    EXPECT_EQ(reason(1, order(roomy, 1)), Reason::price_move);
    cluster().apply(Fault::pause, gateway_node(0));
    world().run_for(500ms);
    move_to(100);
    cluster().apply(Fault::kill, leader);
    mend();
    world().run_for(1500ms);
    EXPECT_LE(16 * early + 12 * sell_all(1), 100'000);
    cluster().apply(Fault::resume, gateway_node(0));
    cluster().apply(Fault::start, leader);
}

// The slide has left the geared account 800, and takes that while the relays stand still.
TEST_F(StalePrices, ThatAreOnlyLateInASlideAreTakenToHaveSlidOn) {
    start();
    cluster().market().move(cluster().market().underlyings(), 0.95, 100ms);
    world().run_for(50ms);
    ASSERT_EQ(reason(0, order(geared, 1)), Reason::none);
    for (const NodeId relay : all(Role::prices)) world().pause(relay);
    world().run_for(35ms);
    EXPECT_EQ(reason(0, order(geared, 1)), Reason::price_move);
    EXPECT_EQ(reason(0, order(investor, 1)), Reason::none);
    for (const NodeId relay : all(Role::prices)) world().resume(relay);
}

}  // namespace
}  // namespace headroom::sim
