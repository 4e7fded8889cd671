// A holding spares orders a doubted jump once, on all gateways together.
#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

// At a print of 50 the holder has room for 2,000 lots that are spared it, and for 320 that are not.
class ExcusedSales : public BadPrint {
protected:
    void SetUp() override {
        start();
        print(alfa, 50, 50ms);
    }

    static Order at(double price, Order order) {
        order.price = price_near(price);
        return order;
    }
    const Ticket* offer(std::uint32_t gateway, Quantity lots) {
        return insist(gateway, at(50.01, sale(holder, lots)), 500ms);
    }
    const Ticket* close(std::uint32_t gateway, Quantity lots) {
        return insist(gateway, at(50, closing(holder, lots)), 500ms);
    }
    void restart_gateway_0() {
        world().run_for(50ms);
        cluster().apply(Fault::kill, gateway_node(0));
        cluster().apply(Fault::start, gateway_node(0));
        world().run_for(4s);
        ASSERT_EQ(open_orders(), 1);
    }
    static Token token_of(const Ticket* ticket) { return ticket->answer.value_or(Answer{}).token; }

    const AccountId holder = add_account(blueprint.firm, 60'000, {{alfa, 0, 1000}});
    const AccountId richer = add_account(blueprint.firm, 88'000, {{alfa, 0, 1000}});
    const AccountId richest = add_account(blueprint.firm, 118'000, {{alfa, 0, 1000}});
    const AccountId hedged =
        add_account(blueprint.firm, 60'000, {{alfa, 0, 1000}, {alfa_put, 0, 10}});
};

TEST_F(ExcusedSales, SalesAtALowPrintThroughTwoGatewaysPayForWhatExceedsAHolding) {
    ASSERT_TRUE(offer(1, 1000));
    EXPECT_GE(charge(sale(holder, 100), 50), 100 * 62);
    EXPECT_FALSE(offer(2, 900));
}

TEST_F(ExcusedSales, OfRivalsOnAllGatewaysOneIsSpared) {
    EXPECT_EQ(approved_of_rivals(at(50, sale(holder, 1000)), 1s), 1000);
}

TEST_F(ExcusedSales, AHoldingIsSoldInPartsThroughAllGateways) {
    EXPECT_TRUE(offer(0, 400));
    EXPECT_TRUE(offer(1, 400));
    EXPECT_TRUE(offer(2, 200));
}

TEST_F(ExcusedSales, AReduceOnlySaleWaitsUntilAnUnmarkedOneIsCancelled) {
    const Ticket* first = offer(0, 1000);
    ASSERT_TRUE(first);
    EXPECT_EQ(reason(0, at(50, closing(holder, 1000)), 500ms), Reason::budget_elsewhere);
    cluster().gateway(0).cancel(token_of(first));
    EXPECT_TRUE(close(1, 1000));
}

TEST_F(ExcusedSales, AReduceOnlySaleLeavesNothingForAnotherGateway) {
    ASSERT_TRUE(close(0, 1000));
    EXPECT_FALSE(offer(1, 1000));
}

TEST_F(ExcusedSales, ASaleThatIsCancelledCanBeSentAgain) {
    for (std::uint32_t round = 0; round < 4; ++round) {
        const Ticket* ticket = offer(0, 1000);
        ASSERT_TRUE(ticket);
        cluster().gateway(0).cancel(token_of(ticket));
    }
}

TEST_F(ExcusedSales, AFilledSaleSparesNoSecondOne) {
    ASSERT_TRUE(insist(0, filling(at(50, sale(holder, 1000))), 500ms));
    EXPECT_FALSE(offer(1, 1000));
    EXPECT_EQ(position(holder), 0);
}

TEST_F(ExcusedSales, AnAmendIsSparedUntilItsOrderEnds) {
    const Ticket* first = insist(0, at(100, sale(holder, 1000)), 500ms);
    ASSERT_TRUE(first);
    Order amend = at(50.01, sale(holder, 1000));
    amend.replaces = {token_of(first), 1000};
    const Ticket* second = insist(0, amend, 500ms);
    ASSERT_TRUE(second);
    EXPECT_FALSE(close(1, 100));
    cluster().gateway(0).cancel(token_of(second));
    EXPECT_TRUE(close(1, 100));
}

// Both would need 124,000 at the true price, where it has 112,000.
TEST_F(ExcusedSales, ADeadGatewaysSaleLeavesNothingForAnother) {
    ASSERT_TRUE(insist(0, at(50.01, sale(richer, 1000)), 500ms));
    restart_gateway_0();
    EXPECT_FALSE(insist(1, at(50, sale(richer, 1000)), 500ms));
    EXPECT_FALSE(insist(1, at(50, closing(richer, 1000)), 500ms));
    cluster().gateway(1).cancel_all(richer, alfa);
    EXPECT_TRUE(insist(1, at(50, sale(richer, 1000)), 1s));
}

TEST_F(ExcusedSales, ADeadGatewaysHalfLeavesTheOtherHalfToBeSold) {
    ASSERT_TRUE(offer(0, 500));
    restart_gateway_0();
    EXPECT_NE(reason(1, at(50, closing(holder, 1000)), 500ms), Reason::none);
    world().run_for(500ms);
    EXPECT_TRUE(close(1, 500));
}

// Each fetches the right for its lots, and together those leave the adopted order no position.
TEST_F(ExcusedSales, OfTwoClosesBesideAnAdoptedSaleOnePasses) {
    ASSERT_TRUE(offer(0, 500));
    restart_gateway_0();
    const Ticket& first = cluster().gateway(1).send(at(50, closing(holder, 500)), 500ms);
    const Ticket& second = cluster().gateway(1).send(at(50, closing(holder, 500)), 500ms);
    world().run_for(600ms);
    EXPECT_FALSE(first.approved() && second.approved());
    support::known_issue("closes-beside-an-adopted-sale",
                         [&] { EXPECT_TRUE(first.approved() || second.approved()); });
}

class ExcusedSalesInDeficit : public ExcusedSales {
protected:
    void SetUp() override {
        start();
        print(alfa, 70, 50ms);
    }

    const AccountId broke = add_account(blueprint.firm, 17'000, {{alfa, 0, 1000}});
};

TEST_F(ExcusedSalesInDeficit, ADeadGatewaysSaleLeavesNothingForAnother) {
    ASSERT_TRUE(insist(0, at(70.01, sale(broke, 400)), 500ms));
    restart_gateway_0();
    ASSERT_EQ(detail(broke).row.deficit, 1);
    EXPECT_FALSE(insist(1, at(70.01, sale(broke, 1000)), 500ms));
    cluster().gateway(1).cancel_all(broke, alfa);
    EXPECT_TRUE(insist(1, at(70, closing(broke, 1000)), 1s));
}

// At the true price 60,000 are left, of which the short needs 4,800 and the first sale 18,600.
TEST_F(ExcusedSales, ASaleIsSparedNoMoreOnceTheAccountIsShort) {
    ASSERT_NEAR(charge_with_right(sale(richest, 300), 50.01), 3'600, 1);
    ASSERT_TRUE(insist(1, filling(at(50, sale(richest, 1400))), 500ms));
    EXPECT_FALSE(insist(2, order(richest, 5000, delta), 500ms));
    EXPECT_TRUE(insist(2, order(richest, 4000, delta), 500ms));
}

// The second pays in full. Then 80,000 are left, and the first needs 62,000 of them.
TEST_F(ExcusedSales, ASaleIsSparedNoMoreOnceAnotherHasSoldTheHolding) {
    ASSERT_NEAR(charge_with_right(sale(richest, 1000), 50.01), 12'000, 1);
    ASSERT_TRUE(insist(1, filling(at(50, sale(richest, 1000))), 500ms));
    EXPECT_FALSE(insist(2, order(richest, 3000, delta), 500ms));
    EXPECT_EQ(position(richest), 0);
    EXPECT_TRUE(insist(2, order(richest, 2000, delta), 500ms));
    cluster().gateway(0).cancel_all(richest, alfa);
    EXPECT_TRUE(insist(2, order(richest, 6000, delta), 500ms));
}

TEST_F(ExcusedSales, TheirOwnFillsHoldUpNoOthers) {
    for (std::uint32_t part = 0; part < 5; ++part)
        EXPECT_EQ(reason(0, filling(at(50, closing(holder, 200))), 20ms), Reason::none);
}

TEST_F(ExcusedSales, AHedgedHoldersHalfLeavesTheOtherHalfItsRight) {
    ASSERT_LT(charge_with_right(sale(hedged, 500), 50.01), 500 * 20);
    EXPECT_TRUE(insist(1, at(50, closing(hedged, 500)), 500ms));
}

// It may sell 1,100: the holding, and a short at the limit.
TEST_F(ExcusedSales, TheyCountOnceAgainstAPositionLimit) {
    command({.kind = CommandKind::set_own_controls,
             .target = raw(holder),
             .controls = {.quantity_max = 0, .position_max = 100}});
    ASSERT_TRUE(offer(0, 1000));
    EXPECT_FALSE(offer(1, 101));
    world().run_for(gain_wait);
    EXPECT_FALSE(offer(1, 101));
    EXPECT_TRUE(offer(1, 100));
    // A mass cancel may miss an order that is still on its way from another gateway.
    world().run_for(50ms);
    ASSERT_EQ(open_orders(), 2);
    cluster().gateway(0).cancel_all(holder, alfa);
    EXPECT_FALSE(offer(2, 1101));
    ASSERT_EQ(open_orders(), 0);
    EXPECT_TRUE(offer(2, 1100));
}

TEST_F(ExcusedSales, TheRightIsFreeOnceThePriceHasLasted) {
    ASSERT_TRUE(offer(0, 1000));
    world().run_for(gain_wait);
    EXPECT_TRUE(close(1, 1000));
}

}  // namespace
}  // namespace headroom::sim
