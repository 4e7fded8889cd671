#include "node/leader_cores.h"

#include <gtest/gtest.h>

#include <numeric>

#include "node/shard_threads.h"
#include "runtime/loop.h"

namespace headroom::node {
namespace {

struct PlayedLedger : Node {
    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
    Instant on_tick(Instant now) override { return now; }
    [[nodiscard]] bool is_standing_by() const override { return !leads; }

    bool leads = false;
};

TEST(LeaderCores, ALedgerMovesThereWhileItLeadsAndThenGoesBack) {
    const auto loop = runtime::Loop::open({});
    ASSERT_TRUE(loop.has_value());
    const std::vector<int> all = cluster::allowed_cpus();
    PlayedLedger ledger;
    OnLeaderCores node(**loop, ledger, {all.back()});
    for (const bool leads : {false, true, true, false}) {
        ledger.leads = leads;
        node.on_tick({});
        EXPECT_EQ(cluster::allowed_cpus(), leads ? std::vector{all.back()} : all);
    }
}

TEST(LeaderCores, ShardsGetThreadsForSocketsOrForTheirNumberIfThereAreCores) {
    config::ClusterFile file;
    const auto has_threads_on = [&](int cores) {
        std::vector<int> cpus(cores);
        std::iota(cpus.begin(), cpus.end(), 0);
        return wants_shard_threads(file, 0, cpus);
    };
    EXPECT_FALSE(has_threads_on(32));
    file.settings.topology.shards = 8;
    EXPECT_TRUE(has_threads_on(8));
    EXPECT_FALSE(has_threads_on(7));
    file.cpus["leader"] = {6, 7};
    EXPECT_TRUE(has_threads_on(7));

    file = {};
    file.placements["ledger:0"].host = "other";
    EXPECT_TRUE(has_threads_on(3));
    EXPECT_FALSE(has_threads_on(2));
}

}  // namespace
}  // namespace headroom::node
