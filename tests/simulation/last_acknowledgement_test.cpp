#include "scenario.h"

namespace headroom::sim {
namespace {

using LastAcknowledgement = Scenario;

// The keepers' word that the order is saved comes together with their word that the journal is
// sealed. The audit judges the acknowledgement.
TEST_F(LastAcknowledgement, ComesThoughTheIncarnationEndsInTheSameTurn) {
    start();
    const Incarnation before = cluster().gateway(0).incarnation();
    for (std::uint32_t index = 0; index < 3; ++index) {
        world().stall({Role::keeper, index}, gateway_node(0), 3s);
    }
    ASSERT_EQ(reason(0, order(roomy, 1)), Reason::none);
    world().run_for(20ms);
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::keeper) continue;
        world().cut(gateway_node(0), node);
        world().cut(node, gateway_node(0));
    }
    cluster().record(Fault::cut, gateway_node(0));
    world().run_for(3s);
    EXPECT_NE(cluster().gateway(0).incarnation(), before);
    cluster().apply(Fault::heal, gateway_node(0));
}

}  // namespace
}  // namespace headroom::sim
