// Leaders and standbys. The times here are simulated, so they are exact.
#include "journal/site.h"
#include "journal/unrest.h"

namespace headroom::journal {
namespace {

class Replicas : public testing::Test {
protected:
    Replicas() { world.run_for(2s); }

    bool leader_becomes(std::uint32_t node, Duration timeout) {
        return world.run_until([&] { return site.ledger_node(node)->shard(0).leading(); }, timeout);
    }

    void expect_all_agree() {
        site.load.running = false;
        world.run_for(300ms);
        EXPECT_EQ(site.ledger_node(0)->shard(0).digest(), site.ledger_node(1)->shard(0).digest());
        EXPECT_EQ(site.ledger_node(0)->shard(0).digest(), site.ledger_node(2)->shard(0).digest());
    }

    Site site{1, {.gateways = 0}};
    sim::World& world = site.world;
    JournalId journal = journal_of_shard(0);
};

TEST_F(Replicas, RankZeroLeadsAtFirstAndStaysWhenIdle) {
    site.load.running = false;
    world.run_for(10s);
    for (std::uint32_t shard = 0; shard < 3; ++shard) EXPECT_EQ(site.leader(shard), shard);
    EXPECT_EQ(site.witness.elections(), 3U);
}

TEST_F(Replicas, TheNextRankTakesOverEvenIfAKeeperDiesToo) {
    site.crash(ledger(0));
    site.crash(keeper(1));
    EXPECT_TRUE(leader_becomes(1, 260ms));
    EXPECT_TRUE(site.advances(journal, 10ms));
    EXPECT_TRUE(site.reads_back(journal));
}

TEST_F(Replicas, ALostLeaderIsGivenNoTurnToBid) {
    world.pause(ledger(0));
    EXPECT_FALSE(leader_becomes(1, 195ms));
    EXPECT_TRUE(leader_becomes(1, 23ms));
    world.resume(ledger(0));
}

TEST_F(Replicas, AStandbyThatComesBackLeavesTheLeaderAlone) {
    const auto elections_of_its_own_shard = 1U;
    world.cut(ledger(1), keeper(0));
    world.cut(keeper(1), ledger(1));
    world.run_for(2s);
    world.heal_all();
    world.pause(ledger(1));
    world.run_for(2s);
    world.resume(ledger(1));
    world.run_for(1s);
    site.restart(ledger(1));
    world.run_for(1s);
    EXPECT_EQ(site.witness.elections(), 3 + elections_of_its_own_shard);
    expect_all_agree();
}

TEST_F(Replicas, ALeaderThatHearsNoKeeperStepsDown) {
    for (std::uint32_t index = 0; index < 3; ++index) world.cut(keeper(index), ledger(0));
    EXPECT_TRUE(leader_becomes(1, 300ms));
    world.run_for(200ms);
    EXPECT_FALSE(site.ledger_node(0)->shard(0).leading());
    world.heal_all();
    expect_all_agree();
}

TEST_F(Replicas, AResigningLeaderHandsOverToWhicheverStandbyIsThere) {
    const auto resign = [&](std::uint32_t node) {
        site.ledger_node(node)->shard(0).replica().resign(world.clock(ledger(node)));
    };
    resign(0);
    EXPECT_TRUE(leader_becomes(1, 30ms));
    site.crash(ledger(2));
    world.run_for(1s);
    resign(1);
    world.run_for(1s);
    EXPECT_EQ(site.leader(0), 1U) << "node 0 has only just resigned";
    world.run_for(4s);
    resign(1);
    EXPECT_TRUE(leader_becomes(0, 130ms));
    world.start(ledger(2));
    expect_all_agree();
}

TEST_F(Replicas, ALeaderThatIsSlowToTakeOfficeIsLeftToServeInTheEnd) {
    std::optional<std::uint32_t> newest = 0;
    std::array<bool, 3> leads{true};
    std::size_t terms = 0;
    const auto someone_takes_office = [&] {
        for (std::uint32_t node = 0; node < 3; ++node) {
            const bool leading = site.ledger_node(node)->shard(0).leading();
            if (!std::exchange(leads[node], leading) && leading) return (newest = node).has_value();
        }
        return false;
    };
    do {
        const NodeId slow = ledger(*newest);
        world.pause(slow);
        world.after(700ms, [this, slow] { world.resume(slow); });
    } while (world.run_until(someone_takes_office, 5s) && ++terms < 20);
    EXPECT_LE(terms, 4U);
    EXPECT_TRUE(site.advances(journal, 10ms));

    world.run_for(30s);
    world.isolate(ledger(*newest));
    EXPECT_TRUE(world.run_until(someone_takes_office, 300ms)) << "the grace has ended";
}

// Each candidate's first entries, which hold the unsaved tail, fill its links for a second.
TEST_F(Replicas, ATakeoverWhoseTailFillsItsLinksWinsInTheEnd) {
    site.crash(ledger(0));
    std::set<std::pair<ClientId, NodeId>> filled;
    const auto passed_on = world.on_send;
    world.on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (frame.type == Append::type) {
            const AppendHeader header = wire::decode<Append>(frame.body).value().header;
            if (header.journal == journal && filled.emplace(header.client, to).second)
                world.stall(from, to, 1s);
        }
        return !passed_on || passed_on(from, to, frame);
    };
    const auto leads = [&](std::uint32_t node) {
        return site.ledger_node(node)->shard(0).leading();
    };
    EXPECT_TRUE(world.run_until([&] { return leads(1) || leads(2); }, 20s));
    world.on_send = passed_on;
    EXPECT_TRUE(site.advances(journal, 1s));
}

TEST_F(Replicas, LeadersThatEachServeForASecondAreReplacedAtTheUsualSpeed) {
    const auto leads = [&](std::uint32_t node) {
        return site.ledger_node(node)->shard(0).leading();
    };
    std::uint32_t leader = 0;
    for (int fault = 0; fault < 6; ++fault) {
        const std::uint32_t paused = leader;
        world.pause(ledger(paused));
        const auto has_successor = [&] {
            leader = leads((paused + 1) % 3) ? (paused + 1) % 3 : (paused + 2) % 3;
            return leads(leader);
        };
        ASSERT_TRUE(world.run_until(has_successor, 260ms)) << fault;
        world.resume(ledger(paused));
        world.run_for(1s);
    }
}

TEST(Unrest, RivalBidsAreOneTerm) {
    Unrest unrest(200ms);
    Instant now{10s};
    unrest.on_promise(now, 0, 0);
    for (Epoch takeovers = 1; takeovers < 8; takeovers += 2) {
        unrest.on_promise(now += 30ms, takeovers << 32, 0);
    }
    EXPECT_EQ(unrest.grace(now), 0ms);
    unrest.on_promise(now += 500ms, Epoch{9} << 32, 0);
    EXPECT_EQ(unrest.grace(now), 600ms);
}

TEST(Unrest, LongTermsCountOnlyIfTheySavedNextToNothing) {
    for (const auto& [entries, grace] : {std::pair<Index, Duration>{5, 3s}, {500, 0s}}) {
        Unrest unrest(200ms);
        Instant now{10s};
        for (Epoch term = 1; term <= 3; ++term) {
            unrest.on_promise(now += 3s, term << 32, term * entries);
        }
        EXPECT_EQ(unrest.grace(now), grace);
    }
}

TEST_F(Replicas, SlowDisksUnseatNobody) {
    for (std::uint32_t index = 0; index < 3; ++index) site.disk(keeper(index)).set_latency(500ms);
    world.run_for(5s);
    EXPECT_TRUE(site.advances(journal, 3s));
    EXPECT_EQ(site.witness.elections(), 3U);
}

TEST_F(Replicas, StuckDisksAreNamedAndWaitedForWhileAllKeepersAnswer) {
    for (std::uint32_t index = 0; index < 2; ++index) site.disk(keeper(index)).set_latency(6s);
    world.run_for(15s);
    EXPECT_TRUE(site.logged("ms to save to the ledger log"));
    EXPECT_FALSE(site.logged("No longer leading"));
}

TEST_F(Replicas, ALeaderWhoseOnlyQuorumHasAStuckDiskMakesWay) {
    site.disk(keeper(0)).set_latency(60s);
    world.cut(ledger(0), keeper(2));
    world.cut(keeper(2), ledger(0));
    EXPECT_TRUE(world.run_until([&] { return site.logged("No longer leading shard 0"); }, 6s));
}

TEST_F(Replicas, ADeposedLeadersUnsavedTailIsDropped) {
    world.isolate(ledger(0));
    world.isolate(keeper(0));
    world.heal(ledger(0), keeper(0));
    ASSERT_TRUE(leader_becomes(1, 300ms));
    world.run_for(50ms);
    world.heal_all();
    expect_all_agree();
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Replicas, AWipedNodeStartsFromAPeersCheckpoint) {
    world.run_for(40s);  // One checkpoint in 16 is large, and the next then comes after 4 s.
    site.crash(ledger(2));
    site.disk(ledger(2)).wipe();
    world.start(ledger(2));
    expect_all_agree();
    EXPECT_LT(site.ledger_node(2)->shard(0).entries_applied(),
              site.witness.last_saved(journal) / 10);
}

TEST_F(Replicas, NobodyLeadsFromACheckpointThatTheKeepersKnowNothingOf) {
    for (const NodeId node : world.nodes()) site.crash(node);
    for (std::uint32_t index = 0; index < 3; ++index) {
        site.disk(keeper(index)).wipe();
        auto files = site.disk(ledger(index)).snapshot();
        std::erase_if(files, [](const auto& file) { return !file.first.ends_with("checkpoint"); });
        site.disk(ledger(index)).rollback(files);
    }
    for (const NodeId node : world.nodes()) world.start(node);
    world.run_for(5s);
    EXPECT_EQ(site.leader(0), std::nullopt);
    EXPECT_TRUE(site.logged("Refusing to lead shard 0"));
}

}  // namespace
}  // namespace headroom::journal
