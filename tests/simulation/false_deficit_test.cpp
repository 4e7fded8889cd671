// What an account trades under a bad print fits its limit at the true price.
#include "bad_print.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

// At the true price it has 26,000 for a fall of ALFA's sector, and a share of BRAVO loses 6 in it.
// The print leaves none, and would claim 40,800 as a deficit's slack.
TEST_F(BadPrint, AFalseLossLendsNoSlackUntilItIsOver) {
    const AccountId seller = add_account(blueprint.firm, 2000, {{alfa, 0, -1000}});
    start();
    print(alfa, 170, 4s);
    EXPECT_EQ(reason(0, order(seller, 100, bravo), 500ms), Reason::price_move);
    print(alfa, 100, 100ms);
    Quantity bought = 0;
    while (ask(0, order(seller, 100, bravo), 200ms).approved()) bought += 100;
    EXPECT_LE(bought * 6, 26'000);
    EXPECT_GE(bought * 6, 13'000);
}

// An account closes the ALFA leg of a pair under a print, and then adds to its BRAVO leg. Every
// order fills at the true price, either at once or only after the last was approved.
class FilledLeg : public BadPrint, public testing::WithParamInterface<Duration> {
protected:
    Quantity trade(Order slice, double price) {
        slice.price = price_near(price);
        slice.venue_data = venue::fill_after(GetParam() / 1us, slice.quantity);
        Quantity traded = 0;
        while (insist(0, slice, 600ms)) traded += slice.quantity;
        return traded;
    }
    double true_limit(AccountId account) {
        world().run_for(GetParam() + 1s);
        print(alfa, 100, gain_wait + 5s);
        return to_double(detail(account).row.limit);
    }
};

TEST_P(FilledLeg, SoldAtALowPrintLeavesThePairWithinItsLimit) {
    const AccountId paired =
        add_account(blueprint.firm, 130'000, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    start();
    print(alfa, 10);
    ASSERT_EQ(trade(closing(paired, 1000), 100), 1000);
    const Quantity sold = trade(sale(paired, 100, bravo), 40);
    EXPECT_GT(sold, 0);
    EXPECT_GE(true_limit(paired), 0);
    EXPECT_EQ(position(paired), 0);
    EXPECT_EQ(position(paired, bravo), -2500 - sold);
}

// In truth each share that it buys back adds 6 to its margin.
TEST_P(FilledLeg, BoughtAtAHighPrintLeavesThePairWithinItsLimit) {
    const AccountId paired =
        add_account(blueprint.firm, 125'000, {{alfa, 0, -1000}, {bravo, 0, 2000}});
    start();
    print(alfa, 200);
    Order close = order(paired, 50);
    close.closes = true;
    const Quantity closed = trade(close, 100);
    const Quantity bought = trade(order(paired, 50, bravo), 40);
    EXPECT_GE(closed, 400);
    EXPECT_GE(true_limit(paired), 0);
    EXPECT_EQ(position(paired), closed - 1000);
    EXPECT_EQ(position(paired, bravo), 2000 + bought);
}

INSTANTIATE_TEST_SUITE_P(, FilledLeg, testing::Values(1ms, 2s));

}  // namespace
}  // namespace headroom::sim
