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

}  // namespace
}  // namespace headroom::sim
