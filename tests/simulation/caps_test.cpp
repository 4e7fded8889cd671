#include "scenario.h"

namespace headroom::sim {
namespace {

class Caps : public Scenario {
protected:
    void cap(AccountId account, double amount) {
        command({.kind = CommandKind::cap_limit,
                 .target = raw(account),
                 .amount = money_below(amount)});
        world().run_for(1s);
    }
};

// The holding needs 12,000 and the offer 3,000, in a scenario that is no probe.
TEST_F(Caps, AnAccountThatACapLeavesJustFullIsNotRecalledForEver) {
    start();
    ASSERT_TRUE(insist(1, sale(investor, 400, delta), 300ms));
    cap(investor, 15'000);
    EXPECT_EQ(reason(1, sale(investor, 10), 1s), Reason::none);
    EXPECT_EQ(reason(1, order(investor, 10), 5s), Reason::no_headroom);
}

}  // namespace
}  // namespace headroom::sim
