#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesOfTheNight = Scenario;

TEST_F(KnownIssuesOfTheNight, ANewLeaderTakesNoSlideForASplit) {
    blueprint.settings.topology.shards = 1;
    start();
    command({.kind = CommandKind::close_day});
    world().run_for(100ms);
    command({.kind = CommandKind::open_day});
    for (int step = 1; step <= 67; ++step) {
        cluster().market().set(alfa, price_near(100 - 0.5 * step));
        world().run_for(20ms);
    }
    ASSERT_TRUE(insist(0, order(roomy, 1), 1s));
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    world().run_for(2s);
    cluster().apply(Fault::start, leader);
    support::known_issue("failover-takes-slide-for-split",
                         [&] { EXPECT_TRUE(insist(0, order(roomy, 1), 1s)); });
}

}  // namespace
}  // namespace headroom::sim
