// A gateway that has lost the relays, but not the ledgers, reports its orders at old prices.
#include "scenario.h"

namespace headroom::sim {
namespace {

using DeafGateway = Scenario;

// The offers need 6,000 at 100, and 11,600 at 110.
TEST_F(DeafGateway, ASuccessorAllowsForTheMoveThatItsReportsLack) {
    const AccountId seller = add_account(blueprint.firm, 10'000);
    blueprint.run_time = 60s;
    start();
    ASSERT_NE(insist(0, sale(seller, 500), 1s), nullptr);
    world().run_for(1s);
    cluster().record(Fault::cut, gateway_node(0));
    for (const std::uint32_t relay : {0, 1}) world().cut({Role::prices, relay}, gateway_node(0));
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(seller));
    cluster().apply(Fault::kill, leader);
    cluster().market().move(cluster().market().underlyings(), 1.1);
    world().run_for(300ms);
    EXPECT_EQ(insist(1, sale(seller, 1), 500ms), nullptr);
    EXPECT_NE(insist(1, order(investor, 1), 100ms), nullptr);
    cluster().apply(Fault::heal, gateway_node(0));
    cluster().apply(Fault::start, leader);
}

}  // namespace
}  // namespace headroom::sim
