#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class KnownIssuesCaps : public Scenario {
protected:
    void cap(AccountId account, double amount) {
        command({.kind = CommandKind::cap_limit,
                 .target = raw(account),
                 .amount = money_below(amount)});
        world().run_for(1s);
    }
    static Order through(double part, Order order) {
        order.price = price_near(to_double(order.price) * (1 + part));
        return order;
    }
};

// The fill shrinks the loan of slack, and the order on gateway 1 then has too little weight.
TEST_F(KnownIssuesCaps, ADebtThatAFillLeavesRefusesNoOrderThatFits) {
    const AccountId account = add_account(blueprint.firm, 100'000, {{alfa, 0, -1000}});
    blueprint.run_time = 3s;
    start();
    cap(account, 0);
    ASSERT_EQ(reason(0, through(0.02, filling(order(account, 200))), 1s), Reason::none);
    cluster().market().move({alfa}, 0.97, 100ms);
    world().run_for(300ms);
    ASSERT_EQ(reason(1, order(account, 300), 1s), Reason::none);
    world().run_for(7s);
    ASSERT_EQ(reason(2, filling(order(account, 500)), 1s), Reason::none);
    const Reason answer = reason(2, through(0.05, order(account, 100)), 1s);
    support::known_issue("debt-after-a-fill", [&] { EXPECT_EQ(name_of(answer), "none"); });
}

// The holding needs 12,000 and the offer 3,000, in a scenario that is no probe.
TEST_F(KnownIssuesCaps, AnAccountThatACapLeavesJustFullIsNotRecalledForEver) {
    start();
    ASSERT_TRUE(insist(1, sale(investor, 400, delta), 300ms));
    cap(investor, 15'000);
    EXPECT_EQ(reason(1, sale(investor, 10), 1s), Reason::none);
    const Reason answer = reason(1, order(investor, 10), 5s);
    support::known_issue("recalled-for-ever", [&] { EXPECT_NE(name_of(answer), "recalled"); });
}

}  // namespace
}  // namespace headroom::sim
