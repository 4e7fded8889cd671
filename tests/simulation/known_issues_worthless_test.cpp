#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssueInDeficit = Scenario;

TEST_F(KnownIssueInDeficit, AHolderSellsWorthlessOptionsForACent) {
    const AccountId broke = add_account(blueprint.firm, -1000, {{alfa_put, 0, 300}});
    start();
    cluster().market().move(cluster().market().underlyings(), 3.6);
    world().run_for(3s);
    cluster().tool().confirm_doubted_prices();
    world().run_for(2s);
    ASSERT_EQ(detail(broke).row.deficit, 1);
    const Reason marked = reason(0, closing(broke, 100, alfa_put), 1s);
    const Reason plain = reason(0, sale(broke, 100, alfa_put), 1s);
    support::known_issue("worthless-sale-in-deficit", [&] {
        EXPECT_EQ(name_of(marked), "none");
        EXPECT_EQ(name_of(plain), "none");
    });
}

}  // namespace
}  // namespace headroom::sim
