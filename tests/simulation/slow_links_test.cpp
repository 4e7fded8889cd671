// A cluster whose nodes are all far apart.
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

}  // namespace
}  // namespace headroom::sim
