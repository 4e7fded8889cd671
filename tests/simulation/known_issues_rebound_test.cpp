#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssuesRebound = BadPrint;

// It ends with no position, and 22,000 in cash.
TEST_F(KnownIssuesRebound, AHolderThatSoldAtTheBottomTradesOnBeforeItsNextRun) {
    const AccountId holder = add_account(blueprint.firm, 60'000, {{alfa, 0, 1000}});
    start();
    print(alfa, 50);
    const auto set_workers = [&](Fault fault) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::risk) cluster().apply(fault, node);
        }
    };
    set_workers(Fault::pause);
    ASSERT_EQ(reason(0, filling(closing(holder, 1000)), 500ms), Reason::none);
    world().run_for(100ms);
    print(alfa, 100, 1s);
    const bool spends = insist(0, order(holder, 1, delta), 500ms) != nullptr;
    set_workers(Fault::resume);
    EXPECT_TRUE(insist(0, order(holder, 1, delta), 5s));
    support::known_issue("rebound-after-a-sale", [&] { EXPECT_TRUE(spends); });
}

}  // namespace
}  // namespace headroom::sim
