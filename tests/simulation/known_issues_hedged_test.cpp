#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesHedged = BadPrint;

TEST_F(KnownIssuesHedged, APartlyHedgedHolderClosesInACrashBeforeItsNextRun) {
    const AccountId holder =
        add_account(blueprint.firm, 3000, {{alfa, 0, 1000}, {alfa_put, 0, 28}});
    blueprint.run_time = 60s;
    start();
    print(alfa, 70, 1s);
    Order whole = closing(holder, 1000);
    whole.price = price_near(70);
    const Reason answer = reason(0, whole, 500ms);
    support::known_issue("hedged-close-waits-for-a-run", [&] { EXPECT_EQ(answer, Reason::none); });
}

}  // namespace
}  // namespace headroom::sim
