// One ledger node leads several shards, each on a thread of its own.
#include "prices/protocol.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class ThreadedShards : public Scenario {
protected:
    static constexpr NodeId node{Role::ledger, 0};

    // The first node leads shards 0 and 3, which have `geared` and `full`.
    ThreadedShards() {
        blueprint.settings.topology.shards = 4;
        blueprint.shard_lag_max = 200us;
    }

    void pause_shard(std::uint32_t shard, Duration length) {
        cluster().record(Fault::pause, node);
        cluster().pause_shard(node, shard, length);
        world().after(length, [this] { cluster().record(Fault::resume, node); });
    }
};

TEST_F(ThreadedShards, OneThatStandsStillIsTakenOverAndHoldsUpNoOther) {
    start();
    ASSERT_EQ(cluster().leader(0), node);
    ASSERT_EQ(cluster().leader(3), node);
    pause_shard(3, 3s);
    cluster().market().move({alfa}, 1.001, 2s);
    for (int round = 0; round < 200; ++round) {
        ASSERT_EQ(reason(round % 3, order(roomy, 1)), Reason::none);
        world().run_for(10ms);
    }
    EXPECT_EQ(cluster().leader(0), node);
    EXPECT_NE(cluster().leader(3), node);
    world().run_for(2s);
}

TEST_F(ThreadedShards, AllAreTakenOverWhenTheirNodeIsKilled) {
    start();
    cluster().apply(Fault::kill, node);
    world().run_for(1s);
    EXPECT_NE(cluster().leader(0), node);
    EXPECT_NE(cluster().leader(3), node);
    EXPECT_EQ(denials_during(2s), 0U);
    cluster().apply(Fault::start, node);
}

// Each stretch of prices comes only once, and the front has long since read it.
TEST_F(ThreadedShards, OneThatWakesVouchesForNoPriceThatItHasMissed) {
    start();
    pause_shard(0, 100ms);
    world().run_for(10ms);
    cluster().market().move({alfa}, 0.9, 1ms);
    world().run_for(300ms);
    ASSERT_EQ(cluster().leader(0), node);
    EXPECT_NE(reason(0, order(geared, 10), 100ms), Reason::none);
    EXPECT_LE(detail(geared).row.capacity, Money{});
}

TEST_F(ThreadedShards, ANodeFollowsPricesOnceForAllOfThem) {
    start();
    std::set<std::uint64_t> followers;
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from != node) return true;
        world().host(to).dispatch<prices::Ping>(
            frame, [&](const prices::Ping& ping) { followers.insert(ping.follower); });
        return true;
    };
    EXPECT_EQ(denials_during(200ms), 0U);
    world().on_send = nullptr;
    EXPECT_EQ(followers.size(), 1U);
}

}  // namespace
}  // namespace headroom::sim
