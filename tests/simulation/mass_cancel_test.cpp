// A mass cancel takes what other gateways have approved and not yet delivered.
#include "scenario.h"

namespace headroom::sim {
namespace {

class MassCancelInTransit : public Scenario {
protected:
    void SetUp() override {
        start();
        world().run_for(1s);
        exchange = {Role::exchange, blueprint.settings.topology.exchange_of(alfa)};
    }
    void approve_behind_a_stall(Duration stall) {
        world().stall(gateway_node(1), exchange, stall);
        ASSERT_TRUE(ask(1, order(roomy, 1)).approved());
        world().run_for(5ms);
    }

    NodeId exchange;
};

TEST_F(MassCancelInTransit, TakesAnOrderThatArrivesAfterIt) {
    approve_behind_a_stall(200ms);
    cluster().gateway(0).cancel_all(roomy, any_instrument);
    world().run_for(250ms);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(MassCancelInTransit, WaitsOutAGatewayThatSaysNothing) {
    world().cut(gateway_node(1), gateway_node(0));
    approve_behind_a_stall(400ms);
    cluster().gateway(0).cancel_all(roomy, any_instrument);
    world().run_for(1s);
    EXPECT_EQ(open_orders(), 0U);
    world().heal_all();
}

TEST_F(MassCancelInTransit, SparesTheOrdersThatFollowIt) {
    approve_behind_a_stall(200ms);
    cluster().gateway(0).cancel_all(roomy, any_instrument);
    ASSERT_TRUE(ask(0, order(roomy, 1)).approved());
    world().run_for(10ms);
    for (const std::uint32_t gateway : {1, 2})
        ASSERT_TRUE(ask(gateway, order(roomy, 1)).approved());
    world().run_for(1s);
    EXPECT_EQ(open_orders(), 3U);
}

TEST_F(MassCancelInTransit, HeldUpByACutItSparesWhatHasComeSince) {
    ASSERT_TRUE(ask(1, order(roomy, 1)).approved());
    world().run_for(10ms);
    world().cut(gateway_node(0), exchange);
    cluster().gateway(0).cancel_all(roomy, any_instrument);
    world().run_for(3s);
    for (const std::uint32_t gateway : {1, 2})
        ASSERT_TRUE(ask(gateway, order(roomy, 1)).approved());
    world().run_for(10ms);
    ASSERT_EQ(open_orders(), 3U);
    world().heal_all();
    world().run_for(2s);
    EXPECT_EQ(open_orders(), 2U);
}

}  // namespace
}  // namespace headroom::sim
