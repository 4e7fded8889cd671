// An account can always reduce its risk.
#include "scenario.h"

namespace headroom::sim {
namespace {

class SmallHolding : public Scenario, public testing::WithParamInterface<double> {};

TEST_P(SmallHolding, CanBeSoldBesideALargeOneAndThenSoCanThat) {
    const AccountId account =
        add_account(blueprint.firm, GetParam(), {{alfa, 0, 100'000}, {delta, 0, 300}});
    start();
    EXPECT_EQ(reason(0, sale(account, 1, delta), 1s), Reason::none);
    EXPECT_EQ(reason(0, filling(sale(account, 299, delta)), 1s), Reason::none);
    EXPECT_EQ(reason(0, sale(account, 50'000), 1s), Reason::none);
}

INSTANTIATE_TEST_SUITE_P(, SmallHolding, testing::Values(0, -100'000));

using AdoptedClose = Scenario;

TEST_F(AdoptedClose, KeepsNoRightIfItEndedWithItsGateway) {
    start();
    Order close = closing(investor, 600);
    close.handling.cancel_on_disconnect = true;
    for (const Order& each : {close, closing(investor, 400), sale(investor, 1000)}) {
        ASSERT_EQ(reason(0, each, 100ms), Reason::none);
    }
    world().run_for(1s);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2s);
    ASSERT_EQ(open_orders(), 2);
    EXPECT_EQ(reason(1, closing(investor, 601), 100ms), Reason::would_open);
    EXPECT_EQ(reason(1, closing(investor, 600), 100ms), Reason::none);
}

TEST_F(AdoptedClose, GivesItsRightBackWhenItIsCancelledBesideAnOrdinarySale) {
    start();
    const Ticket& close = ask(0, closing(investor, 1000), 100ms);
    ASSERT_TRUE(close.approved());
    ASSERT_EQ(reason(0, sale(investor, 1000), 100ms), Reason::none);
    world().run_for(1s);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2s);
    ASSERT_NE(reason(1, closing(investor, 1), 100ms), Reason::none);
    cluster().gateway(1).cancel(close.answer.value_or(Answer{}).token);
    world().run_for(200ms);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_EQ(reason(1, closing(investor, 1000), 100ms), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
