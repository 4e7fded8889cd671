// Open bugs in getting out of a position.
#include "bad_print.h"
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

using KnownIssueInAPrint = BadPrint;

TEST_F(KnownIssueInAPrint, AReduceOnlySaleOfOneLegOfAPairIsChargedForTheTruePrice) {
    const AccountId paired = add_account(blueprint.firm, 1e6, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    start();
    print(alfa, 10);
    const double charged = charge(closing(paired, 1), 100);
    support::known_issue("print-sells-the-hedge", [&] { EXPECT_NEAR(charged, 12, 0.01); });
}

}  // namespace
}  // namespace headroom::sim
