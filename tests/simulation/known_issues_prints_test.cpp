#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesPrints = BadPrint;

// Each alone is within its holding, and so passes as a sale in a real crash must.
TEST_F(KnownIssuesPrints, SalesAtALowPrintThatTogetherExceedAHoldingPayForTheExcess) {
    start();
    print(alfa, 50, 50ms);
    ASSERT_FALSE(std::isnan(charge(sale(investor, 1000), 50)));
    const double charged = charge(sale(investor, 100), 50);
    support::known_issue("sales-beyond-a-holding", [&] { EXPECT_GE(charged, 100 * 62); });
}

}  // namespace
}  // namespace headroom::sim
