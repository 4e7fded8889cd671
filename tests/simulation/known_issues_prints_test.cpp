#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesPrints = BadPrint;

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
