// Open bugs in getting out of a position.
#include "scenario.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using KnownIssueInClosing = Scenario;

TEST_F(KnownIssueInClosing, AReduceOnlyOrderOpensNoShortRightAfterAnOrdinarySale) {
    start();
    for (Order each : {sale(investor, 1000), closing(investor, 1000)}) {
        each.venue_data = venue::fill_after(500'000, 1000);
        cluster().gateway(0).send(each, 100ms);
    }
    // Both are due when it wakes, as if one buyer had taken them in turn.
    const NodeId exchange{Role::exchange, 0};
    world().run_for(450ms);
    cluster().apply(Fault::pause, exchange);
    world().run_for(100ms);
    cluster().apply(Fault::resume, exchange);
    world().run_for(2s);
    support::known_issue("reduce_only_opens_a_short", [&] { EXPECT_EQ(position(investor), 0); });
}

TEST_F(KnownIssueInClosing, AFullAccountSellsTwoHoldingsThroughTwoGateways) {
    const AccountId account = add_account(blueprint.firm, 0, {{alfa, 0, 1000}, {delta, 0, 1000}});
    start();
    ASSERT_EQ(reason(0, sale(account, 1000), 1s), Reason::none);
    support::known_issue("second_sale_on_another_gateway", [&] {
        EXPECT_EQ(reason(1, sale(account, 1000, delta), 2s), Reason::none);
    });
}

}  // namespace
}  // namespace headroom::sim
