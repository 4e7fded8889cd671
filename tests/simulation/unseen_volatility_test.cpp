// What a volatility is taken to do to the orders of a gateway that is not heard.
#include "scenario.h"

namespace headroom::sim {
namespace {

class UnseenVolatility : public Scenario {
protected:
    // Gives how many of gateway 0's small orders were denied meanwhile.
    int denials_in_a_flicker(Duration time) {
        int denials = 0;
        const Duration end = world().now() + time;
        for (int turn = 0; world().now() < end; ++turn) {
            cluster().market().set(alfa_call, price_near(turn % 2 == 0 ? 0.31 : 0.30));
            world().run_for(2ms);
            denials += ask(0, order(roomy, 1, delta)).approved() ? 0 : 1;
        }
        return denials;
    }
};

TEST_F(UnseenVolatility, ThatFlickersStopsNobodyBesideAPausedGateway) {
    start();
    cluster().apply(Fault::pause, gateway_node(2));
    EXPECT_EQ(denials_in_a_flicker(700ms), 0);
    cluster().apply(Fault::resume, gateway_node(2));
}

TEST_F(UnseenVolatility, ThatFlickersStopsNobodyOnAGatewayThatHearsNoShard) {
    start();
    cluster().record(Fault::cut, gateway_node(0));
    for (std::uint32_t node = 0; node < 3; ++node)
        world().cut(gateway_node(0), {Role::ledger, node});
    EXPECT_EQ(denials_in_a_flicker(400ms), 0);
    cluster().apply(Fault::heal, gateway_node(0));
}

// The offer is charged about 8,600, and needs 231,000 once the volatility has doubled.
TEST_F(UnseenVolatility, ThatDoublesIsAllowedForInAFarOption) {
    Contract call = blueprint.firm.contract(alfa_call);
    call.strike = 300;
    call.expiry_days = 365;
    const InstrumentId far = blueprint.firm.add(Instrument{"FAR", "metals", call}).value();
    const AccountId writer = add_account(blueprint.firm, 100'000, {}, /*cancel_on_deficit=*/false);
    start();
    ASSERT_TRUE(insist(1, sale(writer, 4000, far), 100ms));
    const Ticket* large = insist(0, order(writer, 11'500, delta), 300ms);
    ASSERT_TRUE(large);
    world().run_for(100ms);
    cluster().apply(Fault::pause, gateway_node(1));
    cluster().gateway(0).cancel(large->answer.value_or(Answer{}).token);
    world().run_for(100ms);
    cluster().market().set(far, price_near(0.6));
    world().run_for(50ms);
    EXPECT_FALSE(insist(0, sale(writer, 100), 400ms));
    cluster().apply(Fault::resume, gateway_node(1));
}

}  // namespace
}  // namespace headroom::sim
