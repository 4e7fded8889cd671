#include "scenario.h"

namespace headroom::sim {
namespace {

using GuardedAmend = Scenario;

// The offer's token is for 12 a share, and at 90 it needs 10.80. The fall leaves a deficit, and
// the bid takes the gateway into debt.
TEST_F(GuardedAmend, AnOldChargePaysForNoWorsePriceWhileTheLedgerIsUnheard) {
    const AccountId account = add_account(blueprint.firm, 3000, {{delta, 0, 1000}});
    start();
    const Ticket* offer = insist(0, sale(account, 10), 200ms);
    ASSERT_NE(offer, nullptr);
    ASSERT_NE(insist(0, order(account, 300, delta), 200ms), nullptr);
    world().run_for(20ms);
    for (std::uint32_t index = 0; index < 3; ++index) {
        world().cut({Role::ledger, index}, gateway_node(0));
    }
    cluster().record(Fault::cut, gateway_node(0));
    cluster().market().move(cluster().market().underlyings(), 0.9);
    world().run_for(100ms);

    Order amend = sale(account, 10);
    amend.replaces = {offer->answer.value_or(Answer{}).token, 10};
    amend.price = price_near(89);
    EXPECT_EQ(reason(0, amend), Reason::price_move);
    amend.price = price_near(91);
    EXPECT_EQ(reason(0, amend), Reason::none);
    cluster().apply(Fault::heal, gateway_node(0));
}

}  // namespace
}  // namespace headroom::sim
