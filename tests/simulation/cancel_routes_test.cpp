// A ledger's cancels reach the exchanges by any route that is left.
#include "scenario.h"

namespace headroom::sim {
namespace {

class CancelRoutes : public Scenario {
protected:
    Order fleeting() {
        Order each = order(roomy, 1);
        each.handling.cancel_on_disconnect = true;
        return each;
    }
    NodeId cut_leader_from_exchange() {
        const NodeId leader = cluster().leader(0);
        const NodeId exchange{Role::exchange, blueprint.settings.topology.exchange_of(alfa)};
        world().cut(leader, exchange);
        world().cut(exchange, leader);
        cluster().record(Fault::cut, leader);
        world().run_for(1s);
        return leader;
    }
};

TEST_F(CancelRoutes, AKillTakesTheDetour) {
    start();
    const NodeId leader = cut_leader_from_exchange();
    ASSERT_TRUE(insist(0, order(roomy, 1), 100ms));
    command({.kind = CommandKind::kill, .scope = Scope::account, .flag = 1, .target = raw(roomy)});
    world().run_for(300ms);
    EXPECT_EQ(open_orders(), 0U);
    cluster().apply(Fault::heal, leader);
}

TEST_F(CancelRoutes, ADeadGatewaysLoginIsClosedByTheDetour) {
    start();
    const NodeId leader = cut_leader_from_exchange();
    const Duration died = world().now();
    cluster().apply(Fault::power_loss, gateway_node(0));
    world().run_for(blueprint.settings.lease_term + 1s);
    EXPECT_TRUE(std::ranges::any_of(traced(TraceKind::reclaimed, died),
                                    [](const Traced& each) { return each.trace.subject == 0; }));
    cluster().apply(Fault::heal, leader);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(CancelRoutes, TheLastGatewaysDeathCancelsOnDisconnect) {
    start();
    ASSERT_TRUE(insist(0, order(roomy, 1), 100ms));
    ASSERT_TRUE(insist(0, fleeting(), 100ms));
    world().run_for(50ms);
    for (const std::uint32_t index : {0, 1, 2}) cluster().apply(Fault::kill, gateway_node(index));
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 1U);
    for (const std::uint32_t index : {0, 1, 2}) cluster().apply(Fault::start, gateway_node(index));
}

}  // namespace
}  // namespace headroom::sim
