#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesPrints = BadPrint;

// Each gateway's are within the holding, and so pass as a sale in a real crash must.
TEST_F(KnownIssuesPrints, SalesAtALowPrintThroughTwoGatewaysPayForWhatExceedsAHolding) {
    start();
    print(alfa, 50, 50ms);
    Order whole = sale(investor, 1000);
    whole.price = price_near(50);
    ASSERT_TRUE(insist(1, whole, 100ms));
    const double charged = charge(sale(investor, 100), 50);
    support::known_issue("sales-beyond-a-holding", [&] { EXPECT_GE(charged, 100 * 62); });
}

TEST_F(KnownIssuesPrints, AReduceOnlySaleAfterAnUnmarkedOnePaysForWhatExceedsAHolding) {
    start();
    print(alfa, 50, 50ms);
    const double unmarked = charge(sale(investor, 1000), 50.01);
    const double marked = charge(closing(investor, 1000), 50);
    support::known_issue("close-after-a-sale-at-a-print",
                         [&] { EXPECT_GE(unmarked + marked, 1000 * 62); });
}

// The fall takes all of its room.
TEST_F(KnownIssuesPrints, AHighPrintUndoesNoFallOfOverTwoScanRanges) {
    const AccountId holder = add_account(blueprint.firm, 30'000, {{alfa, 0, 1000}});
    blueprint.run_time = 60s;
    start();
    print(alfa, 72, 200ms);
    ASSERT_FALSE(may_spend(holder));
    print(alfa, 720, 500ms);
    const bool spends = insist(0, order(holder, 1000, delta), 1s) != nullptr;
    support::known_issue("print-undoes-large-fall", [&] { EXPECT_FALSE(spends); });
}

TEST_F(KnownIssuesPrints, AHolderSellsItsCallsInACrashThatRaisesTheirVolatility) {
    const AccountId holder = add_account(blueprint.firm, 5'000, {{alfa_call, 0, 100}});
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.75, 100ms);
    print(alfa_call, 1, 3s);
    const Reason answer = reason(0, closing(holder, 100, alfa_call), 500ms);
    support::known_issue("crash-refuses-closes", [&] { EXPECT_EQ(answer, Reason::none); });
}

}  // namespace
}  // namespace headroom::sim
