#include "cluster/status.h"

#include <gtest/gtest.h>

#include "cluster/probes.h"
#include "cluster/sample.h"
#include "support/temporary_folder.h"

namespace headroom::cluster {
namespace {

// At peak load, a node that already leads a shard needs over 500 ms to take another.
TEST(SampleCluster, EachShardHasAStandbyThatLeadsNoOther) {
    const support::TemporaryFolder folder;
    ASSERT_TRUE(write_sample_cluster(folder / "cluster.toml"));
    const Topology topology = config::load(folder / "cluster.toml").value().settings.topology;
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        for (std::uint32_t other = 0; other < topology.shards; ++other)
            EXPECT_NE(topology.ledger_of(shard, 1), topology.ledger_of(other, 0));
    }
}

TEST(Status, ANodeWhoseDiskIsFullIsNotUp) {
    constexpr std::uint64_t gib = 1 << 30;
    EXPECT_EQ(state_of({.disk = {0, 100 * gib}}, nullptr, true), "disk full");
    EXPECT_EQ(state_of({.disk = {4096, gib / 64}}, nullptr, true), "disk full");
    EXPECT_EQ(state_of({.disk = {gib, 100 * gib}}, nullptr, true), "up") << "it is only low";
    EXPECT_EQ(state_of({}, nullptr, true), "up") << "it has no disk";
    EXPECT_EQ(state_of({}, nullptr, false), "not ready");
}

TEST(Status, NorIsAKeeperThatCannotSaveOrRefusesToCount) {
    journal::KeeperView keeper{.can_save = 1};
    EXPECT_EQ(state_of({}, &keeper, true), "up");
    keeper.is_copying = 1;
    EXPECT_EQ(state_of({}, &keeper, true), "not ready");
    keeper.awaited = {2};
    EXPECT_EQ(state_of({}, &keeper, true), "waits");
    keeper.can_save = 0;
    EXPECT_EQ(state_of({}, &keeper, true), "can't save");
    keeper.loss = "two keepers have lost their records";
    EXPECT_EQ(state_of({}, &keeper, true), "refuses");
}

TEST(Status, ASlowLinkToTheFeedIsNamed) {
    const auto says = [](PriceView prices, std::string_view words) {
        return trouble_with(prices).find(words) != std::string::npos;
    };
    EXPECT_TRUE(says({.age = 61ms, .late_for = 2s, .late_age = 65ms},
                     "too slow, as its prices keep getting 65 ms old"));
    EXPECT_TRUE(says({.age = 3s}, "stopped 3 s ago"));
    EXPECT_TRUE(says({}, "has had no prices"));
    EXPECT_EQ(trouble_with({.age = 60ms, .late_for = 10ms}), "");
}

}  // namespace
}  // namespace headroom::cluster
