// A sale at a false low print goes on costing its account the jump, whatever becomes of it.
#include "bad_print.h"

namespace headroom::sim {
namespace {

// The parameter is the account's holding. At the true price of 100, each lot that is sold at the
// print loses 50, and each that is beyond the holding needs 12 more.
class LowPrintSale : public BadPrint, public testing::WithParamInterface<Quantity> {
protected:
    static constexpr Quantity first_lots = 1000;

    void SetUp() override {
        start();
        print(alfa, 50, 50ms);
    }

    Order offer(Quantity lots, double price = 50) {
        Order one = sale(seller, lots);
        one.price = price_near(price);
        return one;
    }
    void expect_further_sales_to_fit_at_the_true_price() {
        Quantity sold = first_lots;
        while (sold < 5000 && insist(1 + sold / 50 % 2, offer(50), 300ms)) sold += 50;
        EXPECT_GT(sold, first_lots);
        EXPECT_LE(sold * 50 + (sold - GetParam()) * 12,
                  to_double(blueprint.firm.account(seller).equity));
    }

    const AccountId seller = GetParam() == 0
                                 ? add_account(blueprint.firm, 118'000)
                                 : add_account(blueprint.firm, 118'000, {{alfa, 0, GetParam()}});
};

TEST_P(LowPrintSale, ThatHasFilledStillCounts) {
    ASSERT_TRUE(insist(0, filling(offer(first_lots)), 500ms));
    world().run_for(3s);
    ASSERT_EQ(position(seller), GetParam() - first_lots);
    expect_further_sales_to_fit_at_the_true_price();
}

TEST_P(LowPrintSale, OfADeadGatewayStillCounts) {
    ASSERT_TRUE(insist(0, offer(first_lots), 500ms));
    world().run_for(50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(4s);
    ASSERT_EQ(open_orders(), 1);
    expect_further_sales_to_fit_at_the_true_price();
}

TEST_P(LowPrintSale, ThatWasAmendedDownToItCountsAsMuch) {
    const Ticket* first = insist(0, offer(first_lots, 100), 500ms);
    ASSERT_TRUE(first);
    Order amend = offer(first_lots);
    amend.replaces = {first->answer.value_or(Answer{}).token, first_lots};
    ASSERT_TRUE(insist(0, amend, 500ms));
    world().run_for(50ms);
    expect_further_sales_to_fit_at_the_true_price();
}

INSTANTIATE_TEST_SUITE_P(, LowPrintSale, testing::Values(0, 1000));

}  // namespace
}  // namespace headroom::sim
