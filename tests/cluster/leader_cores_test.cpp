#include "node/leader_cores.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace headroom::node
