#include "scenario.h"

namespace headroom::sim {
namespace {

class WorthlessOptions : public Scenario {
protected:
    void SetUp() override {
        broke = add_account(blueprint.firm, -1000, {{alfa_put, 0, 300}});
        start();
        cluster().market().move(cluster().market().underlyings(), 3.6);
        world().run_for(3s);
        cluster().tool().confirm_doubted_prices();
        world().run_for(2s);
        ASSERT_EQ(detail(broke).row.deficit, 1);
    }

    AccountId broke{};
};

TEST_F(WorthlessOptions, AHolderInDeficitSellsThemReduceOnlyForACent) {
    Order giveaway = closing(broke, 100, alfa_put);
    giveaway.price = price_near(-0.01);
    EXPECT_EQ(reason(0, giveaway, 1s), Reason::deficit);
    EXPECT_EQ(reason(0, closing(broke, 100, alfa_put), 1s), Reason::none);
    EXPECT_EQ(reason(1, filling(closing(broke, 200, alfa_put)), 1s), Reason::none);
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 1U);
    EXPECT_EQ(reason(2, closing(broke, 1, alfa_put), 1s), Reason::would_open);
    EXPECT_EQ(reason(2, sale(broke, 1000, alfa_put), 1s), Reason::budget_elsewhere);
}

// A gateway can't tell it from a short sale. But all that it seems to lose is the quote's rounding.
TEST_F(WorthlessOptions, AnUnmarkedSaleIsRefusedAndNotBlocked) {
    EXPECT_EQ(reason(0, sale(broke, 100, alfa_put), 1s), Reason::budget_elsewhere);
}

}  // namespace
}  // namespace headroom::sim
