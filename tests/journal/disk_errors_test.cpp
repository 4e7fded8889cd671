// Disk errors that pass, on every disk at once, as when the nodes share one.
#include "journal/messages.h"
#include "journal/record.h"
#include "journal/site.h"

namespace headroom::journal {
namespace {

using enum DiskAction;

class DiskErrors : public testing::Test {
protected:
    DiskErrors() { world.run_for(2s); }

    // Every job of this kind but the first few.
    void fail(NodeId node, DiskAction action, int spared, Duration time) {
        site.disk(node).fail_when(
            [=, this, until = world.now() + time, seen = 0](const DiskRequest& job) mutable {
                return job.action == action && seen++ >= spared && world.now() < until;
            });
    }

    void drop_up_to(Index last) {
        const Dropper& dropper = site.run_tool([&](Host& host) {
            return make_dropper(host, site.settings, incarnation_of(journal), last);
        });
        ASSERT_TRUE(world.run_until([&] { return dropper.done(); }, 5s));
        site.witness.give_up(journal, last);
    }

    void read_for(Duration time) {
        Reader& reader =
            site.run_tool([&](Host& host) { return make_reader(host, site.settings, journal); });
        const auto drain = [&] {
            while (reader.next()) continue;
            return false;
        };
        std::ignore = world.run_until(drain, time);
        world.kill(site.last_tool());
    }

    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 0}};
    sim::World& world = site.world;
    JournalId journal = site.incarnations.front();
};

TEST_F(DiskErrors, KeepersLoseNothingWhicheverOperationFails) {
    Index dropped = 0;
    for (const DiskAction action : {list, read, gather, write, reserve, replace, remove}) {
        for (const int spared : {0, 1, 5, 12}) {
            for (std::uint32_t index = 0; index < 3; ++index) {
                fail(keeper(index), action, spared, 500ms);
                site.restart(keeper(index));
            }
            read_for(300ms);
            drop_up_to(dropped += 100);
            ASSERT_TRUE(site.advances(journal, 2s)) << raw(action) << " " << spared;
            ASSERT_TRUE(site.has_three_copies(journal)) << raw(action) << " " << spared;
        }
    }
}

TEST_F(DiskErrors, ASegmentThatNoKeeperCanReadIsNotDeleted) {
    for (std::uint32_t index = 0; index < 3; ++index) fail(keeper(index), read, 0, 3s);
    read_for(500ms);
    drop_up_to(1);
    world.run_for(3s);
    EXPECT_TRUE(site.logged("Input/output error"));
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(DiskErrors, NoKeeperStartsWithoutASegmentThatNoneCanRead) {
    for (std::uint32_t index = 0; index < 3; ++index) {
        fail(keeper(index), read, 0, 20s);
        site.restart(keeper(index));
    }
    world.run_for(10ms);
    EXPECT_FALSE(site.advances(journal, 19s));
    EXPECT_TRUE(site.advances(journal, 2s));
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(DiskErrors, ASegmentThatStaysUnreadableIsCopiedFromThePeers) {
    site.disk(keeper(0)).fail_when(
        [](const DiskRequest& job) { return job.file == "bulk-0000000001.log"; });
    EXPECT_TRUE(site.has_three_copies(journal));

    site.disk(keeper(1)).fail_when(
        [](const DiskRequest& job) { return job.file.starts_with("bulk-0000000002."); });
    site.restart(keeper(1));
    world.run_for(11s);
    EXPECT_TRUE(site.has_three_copies(journal));
}

class Checkpointed : public testing::Test {
protected:
    Checkpointed() {
        world.run_for(3s);
        for (std::uint32_t index = 0; index < 3; ++index) site.crash(ledger(index));
    }

    Site site{1, {.gateways = 0, .shards = 1}};
    sim::World& world = site.world;
};

TEST_F(Checkpointed, AFailedReadIsRepeated) {
    for (std::uint32_t index = 0; index < 3; ++index) world.cut(ledger(1), keeper(index));
    int failures = 3;
    site.disk(ledger(1)).fail_when([&](const DiskRequest&) { return failures-- > 0; });
    world.start(ledger(1));
    world.run_for(1s);
    EXPECT_NE(site.ledger_node(1)->shard(0).digest(), 0);
}

TEST_F(Checkpointed, TheBooksAndTheirCheckpointsOutlastWhicheverOperationFails) {
    const JournalId shard = journal_of_shard(0);
    for (const DiskAction action : {read, replace}) {
        for (const int spared : {0, 1}) {
            for (std::uint32_t index = 0; index < 3; ++index) {
                site.disk(ledger(index))
                    .fail_when([=, this, until = world.now() + 2s,
                                seen = 0](const DiskRequest& job) mutable {
                        return job.action == action && seen++ >= spared && world.now() < until;
                    });
                site.restart(ledger(index));
            }
            // Each replica checks that every entry follows from its state.
            world.run_for(4s);
            ASSERT_TRUE(site.advances(shard, 2s)) << raw(action) << " " << spared;
            for (const std::uint32_t index : {1, 2}) {
                const auto files = site.disk(ledger(index)).snapshot();
                ASSERT_TRUE(parse_record(files.at("shard-0.checkpoint").written, 0));
            }
        }
    }
    EXPECT_TRUE(site.logged("Can't save a checkpoint"));
    EXPECT_TRUE(site.reads_back(shard));
}

TEST_F(Checkpointed, OneThatIsAheadOfTheKeepersForAMomentRaisesNoAlert) {
    // As if the keepers' answers were from before the checkpoint.
    const Duration until = world.now() + 1s;
    world.on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (frame.type != Vote::type || world.now() >= until) return true;
        Vote vote = wire::decode<Vote>(frame.body).value_or(Vote{});
        if (vote.state.saved <= 1) return true;
        vote.state.saved = 1;
        vote.state.lineage.truncate(1);
        world.host(from).send(to, vote);
        return false;
    };
    for (std::uint32_t index = 0; index < 3; ++index) world.start(ledger(index));
    world.run_for(5s);
    EXPECT_TRUE(site.leader(0));
    EXPECT_FALSE(site.logged("Refusing to lead"));
}

TEST_F(Checkpointed, AnotherClustersIsIgnored) {
    site.disk(ledger(1)).wipe();
    for (const std::uint32_t index : {0, 1}) site.disk(ledger(index)).set_cluster(1);
    // It must follow, as a leader takes no checkpoints.
    world.start(ledger(0));
    ASSERT_TRUE(site.advances(journal_of_shard(0), 2s));
    world.start(ledger(1));
    world.run_for(3s);
    for (std::uint32_t index = 0; index < 3; ++index) world.cut(ledger(1), keeper(index));
    site.crash(ledger(0));
    for (const std::uint64_t cluster : {1, 2}) {
        site.disk(ledger(1)).set_cluster(cluster);
        site.restart(ledger(1));
        world.run_for(1s);
        EXPECT_EQ(site.ledger_node(1)->shard(0).digest() != 0, cluster == 1);
    }
}

}  // namespace
}  // namespace headroom::journal
