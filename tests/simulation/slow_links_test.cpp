// Nodes that are far apart.
#include <gmock/gmock.h>

#include "scenario.h"

namespace headroom::sim {
namespace {

using SlowLinks = Scenario;

TEST_F(SlowLinks, WithTwentyMillisecondsOnEveryLinkItTradesUntilPricesStop) {
    blueprint.network = {.delay_min = 10ms, .delay_max = 10ms};
    start();
    world().run_for(1s);
    for (int step = 0; step < 500; ++step) {
        world().after(step * 2ms, [this, step] {
            cluster().market().set(alfa, price_near(100 + 0.01 * (step % 3)));
        });
    }
    EXPECT_EQ(denials_during(2s), 0);
    world().isolate({Role::feed, 0});
    world().run_for(blueprint.settings.blind_max);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::prices_stale);
    world().heal_all();
    world().set_network({});
}

// Its prices go stale a moment before its gateways count as silent.
TEST_F(SlowLinks, ALeaderThatHearsNobodyStopsNoAccount) {
    blueprint.settings.leader_timeout = 400ms;
    start();
    for (int step = 0; step < 500; ++step) cluster().market().move({alfa}, 1.00001, {}, step * 2ms);
    const NodeId leader = cluster().leader(0);
    cluster().record(Fault::cut, leader);
    for (const NodeId node : world().nodes()) {
        world().after(node.role == Role::prices ? 0ms : 30ms,
                      [this, node, leader] { world().cut(node, leader); });
    }
    EXPECT_EQ(denials_during(1s), 0);
    cluster().apply(Fault::heal, leader);
}

class SlowLeader : public Scenario {
protected:
    static NodeId ledger(std::uint32_t index) { return {Role::ledger, index}; }
    void slow_down(NodeId node, Duration delay) {
        cluster().record(delay != Duration{} ? Fault::degrade : Fault::heal, node);
        world().slow_down(node, delay);
    }
    std::size_t new_terms_in(Duration time) {
        const Duration from = world().now();
        world().run_for(time);
        return traced(TraceKind::leading, from).size();
    }
};

// Its successor leads both shards, and would give one back.
TEST_F(SlowLeader, HandsOverWithinASecondAndGetsItsShardBackOnlyOnceItIsWell) {
    start();
    ASSERT_EQ(cluster().leader(0), ledger(0));
    slow_down(ledger(2), 60ms);
    slow_down(ledger(0), 60ms);
    EXPECT_EQ(new_terms_in(700ms), 1);
    EXPECT_EQ(cluster().leader(0), ledger(1));
    EXPECT_THAT(cluster().alerts(), testing::Contains(testing::HasSubstr("link is slow")));
    EXPECT_EQ(new_terms_in(15s), 0);
    for (const std::uint32_t index : {0, 2}) slow_down(ledger(index), {});
    EXPECT_EQ(new_terms_in(5s), 1);
    EXPECT_EQ(cluster().leader(0), ledger(0));
}

TEST_F(SlowLeader, StaysWhileAllAreSlowAndWhenAllRecover) {
    start();
    for (const Duration delay : {60ms, 0ms, 30ms, 90ms, 0ms}) {
        for (const std::uint32_t index : {0, 1, 2}) slow_down(ledger(index), delay);
        EXPECT_EQ(new_terms_in(delay == 60ms ? 15s : 1s), 0) << delay / 1ms;
    }
}

// As a link does that its own traffic fills.
TEST_F(SlowLeader, StaysWhileItsLinkIsSlowOnlyInSpells) {
    start();
    for (int round = 1; round <= 20; ++round) {
        slow_down(ledger(0), 35ms);
        EXPECT_EQ(new_terms_in(300ms), 0) << round;
        slow_down(ledger(0), {});
        EXPECT_EQ(new_terms_in(150ms), 0) << round;
    }
}

TEST_F(SlowLeader, StaysWhileItsGatewaysAreSlowNowAndThen) {
    start();
    for (int round = 1; round <= 40; ++round) {
        for (const std::uint32_t index : {0, 1, 2})
            slow_down(gateway_node(index), round % 2 * 60ms);
        EXPECT_EQ(new_terms_in(round * 15ms), 0) << round;
    }
}

}  // namespace
}  // namespace headroom::sim
