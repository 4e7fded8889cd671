// Folders that name no cluster, as an earlier release left them.
#include "journal/site.h"

namespace headroom::journal {
namespace {

class Unnamed : public testing::Test {
protected:
    Unnamed() {
        world.run_for(2s);
        other.world.run_for(3s);
        for (const NodeId node : world.nodes()) site.crash(node);
    }

    void start_all(bool predates_ids = true) {
        for (const NodeId node : world.nodes()) {
            site.disk(node).set_cluster(0x1d, predates_ids);
            world.start(node);
        }
    }
    bool is_named(NodeId node) { return site.disk(node).snapshot().contains("cluster-id"); }
    // What ledger 1 makes of its checkpoint, with nobody else to ask.
    std::uint64_t digest_alone(bool predates_ids) {
        for (const NodeId node : world.nodes()) site.crash(node);
        site.disk(ledger(1)).set_cluster(0x1d, predates_ids);
        world.start(ledger(1));
        world.run_for(1s);
        return site.ledger_node(1)->shard(0).digest();
    }

    Site site{1, {.gateways = 0, .shards = 1}};
    Site other{2, {.gateways = 0, .shards = 1}};
    sim::World& world = site.world;
    JournalId shard = journal_of_shard(0);
};

TEST_F(Unnamed, OurOwnKeepersGoOnAndNameTheirFolders) {
    start_all();
    EXPECT_TRUE(site.advances(shard, 2s));
    EXPECT_TRUE(site.has_three_copies(shard));
    const Buffer name = site.disk(keeper(0)).snapshot()["cluster-id"].written;
    EXPECT_EQ(std::string(name.begin(), name.end()), "000000000000001d\n");
}

TEST_F(Unnamed, AnotherClustersKeeperServesNothingAndChangesNoPeer) {
    site.disk(keeper(2)).rollback(other.disk(keeper(2)).snapshot());
    start_all();
    world.run_for(3s);
    EXPECT_TRUE(site.logged("are of different clusters"));
    EXPECT_FALSE(is_named(keeper(2)));

    world.kill(keeper(2));
    site.disk(keeper(2)).wipe();
    world.start(keeper(2));
    EXPECT_TRUE(site.advances(shard, 2s));
    world.run_for(2s);
    EXPECT_TRUE(site.has_three_copies(shard));
}

TEST_F(Unnamed, RunningKeepersGoOnWithoutOneThatReturnsAsAStranger) {
    start_all();
    ASSERT_TRUE(site.advances(shard, 2s));
    world.kill(keeper(2));
    site.disk(keeper(2)).rollback(other.disk(keeper(2)).snapshot());
    world.start(keeper(2));
    world.run_for(2s);
    EXPECT_TRUE(site.advances(shard, 1s));
    EXPECT_TRUE(site.reads_back(shard));
    EXPECT_FALSE(is_named(keeper(2)));
}

TEST_F(Unnamed, ANewClusterTakesNoKeepersFolder) {
    for (const std::uint32_t index : {0, 1}) site.disk(keeper(index)).wipe();
    start_all(false);
    world.run_for(2s);
    EXPECT_TRUE(site.logged("the folder names no cluster"));
    EXPECT_FALSE(site.leader(0));
}

TEST_F(Unnamed, AnUpgradedClusterIgnoresAStrangersOldCheckpoint) {
    site.disk(ledger(1)).rollback(other.disk(ledger(1)).snapshot());
    EXPECT_EQ(digest_alone(true), 0);
    site.crash(ledger(1));
    start_all();
    // Each replica checks that every entry follows from its state.
    EXPECT_TRUE(site.advances(shard, 2s));
    world.run_for(5s);
    EXPECT_NE(digest_alone(true), 0) << "it has a checkpoint of its own by now";
}

TEST_F(Unnamed, AnOldCheckpointIsKeptUntilAnOperatorVouchesForIt) {
    auto files = site.disk(ledger(1)).snapshot();
    EXPECT_EQ(digest_alone(true), 0);
    site.crash(ledger(1));
    auto old = files.extract("shard-0.checkpoint");
    EXPECT_EQ(site.disk(ledger(1)).snapshot()[old.key()].written, old.mapped().written);
    old.key() = "shard-0.vouched";
    files.insert(std::move(old));
    site.disk(ledger(1)).rollback(files);
    EXPECT_EQ(digest_alone(false), 0);
    const std::uint64_t digest = digest_alone(true);
    EXPECT_NE(digest, 0);

    site.disk(ledger(2)).wipe();
    site.disk(ledger(2)).set_cluster(0x1d, false);
    world.start(ledger(2));
    world.run_for(1s);
    EXPECT_EQ(site.ledger_node(2)->shard(0).digest(), digest);
}

}  // namespace
}  // namespace headroom::journal
