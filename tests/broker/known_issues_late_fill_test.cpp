#include "broker/broker_fixture.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

using KnownIssue = BrokerTest;

// Without the token, no inquiry and no FIX client can hear of the fill.
TEST_F(KnownIssue, ALateFillOfAReclaimedGatewaysOrderNamesIt) {
    ask(order(1, 10));
    hear({News::accepted, "1"});
    ask(cancel(1));
    hear({News::ended, "1"});
    close_login();
    new_drops();
    fill("1", "a", 4);
    support::known_issue("late-fill-after-reclaim",
                         [&] { EXPECT_EQ(new_drops(), Lines{"fill 1 x4"}); });
}

}  // namespace
}  // namespace headroom::broker
