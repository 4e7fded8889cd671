// Client terms that an order from before them gets around.
#include "guest.h"
#include "protocol/terms_book.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssueInTerms = Guest;

TEST_F(KnownIssueInTerms, ACloseOnlyAccountCannotMoveItsBidToTheMarket) {
    start();
    Answer resting;
    do {
        Order bid = order(roomy, 5000);
        bid.price = price_near(50);
        resting = checker().check(bid);
        run_for(50ms);
        ASSERT_LT(world().now(), 10s) << name_of(resting.reason);
    } while (resting.reason != Reason::none);

    TermsRow row;
    row.values[Term::trading] = term::close_only;
    cluster->tool().command(
        {.kind = CommandKind::set_terms, .body = wire::encode(TermsChange{{.rows = {row}}})});
    run_for(300ms);
    const auto settled_answer = [&](Replaced replaces) {
        Reason reason = Reason::budget_elsewhere;
        for (int tries = 0; tries < 100 && reason == Reason::budget_elsewhere; ++tries) {
            reason = checker().check(order(roomy, 5000, replaces)).reason;
            run_for(5ms);
        }
        return name_of(reason);
    };
    ASSERT_EQ(settled_answer({}), "close_only");
    support::known_issue("close-only-amend-buys", settled_answer({resting.token, 5000}),
                         {.right = "close_only", .wrong = "none"});
}

}  // namespace
}  // namespace headroom::sim
