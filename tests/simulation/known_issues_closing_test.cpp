// Open bugs in getting out of a position.
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssueInClosing = Scenario;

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
