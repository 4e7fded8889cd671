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

TEST_F(KnownIssuesPrints, AnotherOptionsVolatilityCostsAHolderNothing) {
    const AccountId writer = add_account(blueprint.firm, 20'000, {{alfa_call, 0, -500}});
    start();
    ASSERT_TRUE(insist(0, order(writer, 1, delta), 100ms));
    const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(writer));
    world().pause(leader);  // Its word is late, but for less than `blind_max`.
    int denials = 0;
    for (int turn = 0; turn < 10; ++turn) {
        cluster().market().set(alfa_put, price_near(turn % 2 == 0 ? 3 : 0.3));
        world().run_for(1500us);
        denials += ask(0, order(writer, 1, delta)).approved() ? 0 : 1;
    }
    world().resume(leader);
    support::known_issue("others-volatility-refuses-holders", [&] { EXPECT_EQ(denials, 0); });
}

}  // namespace
}  // namespace headroom::sim
