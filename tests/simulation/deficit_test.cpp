// An account in deficit can always get out, and can never dig deeper.
#include "scenario.h"

namespace headroom::sim {
namespace {

struct Plight {
    const char* name;
    Position held;
    double limit;  // A margin is 12,000 for the stock, and less than 9,000 for the options.
};

class Deficit : public Scenario, public testing::WithParamInterface<Plight> {
protected:
    void SetUp() override {
        broke = add_account(blueprint.firm, GetParam().limit, {GetParam().held});
        start();
        ASSERT_EQ(detail(broke).row.deficit, 1);
    }

    [[nodiscard]] static Quantity size() { return std::abs(GetParam().held.quantity); }
    Order trade(Quantity lots) {
        const Position& held = GetParam().held;
        const bool buys = (lots > 0) == (held.quantity > 0);
        return buys ? order(broke, std::abs(lots), held.instrument)
                    : sale(broke, std::abs(lots), held.instrument);
    }

    AccountId broke{};
};

TEST_P(Deficit, ClosesAtAFairPrice) {
    ASSERT_EQ(reason(0, filling(trade(-size())), 100ms), Reason::none);
    world().run_for(50ms);
    EXPECT_TRUE(detail(broke).positions.empty());
}

TEST_P(Deficit, ClosesAPartAtTheFirstTry) {
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_EQ(reason(gateway, trade(-size() / 10)), Reason::none);
    }
}

TEST_P(Deficit, ClosesAtTheMarketAsReduceOnly) {
    Order close = filling(trade(-size()));
    close.price = market_price;
    close.closes = true;
    ASSERT_EQ(reason(1, close, 100ms), Reason::none);
    world().run_for(50ms);
    EXPECT_TRUE(detail(broke).positions.empty());
}

TEST_P(Deficit, RepricesAndShrinksItsClosingOrderWhichStays) {
    for (const bool closes : {false, true}) {
        Order close = trade(-size());
        close.closes = closes;
        const Ticket* latest = &ask(0, close, 100ms);
        const auto amend = [&](double through, Quantity quantity) {
            ASSERT_TRUE(latest->approved());
            world().run_for(300ms);
            close.replaces = {latest->answer.value_or(Answer{}).token, close.quantity};
            close.price = price_near(to_double(close.price) * (1 + through * sign_of(close.side)));
            close.quantity = quantity;
            latest = &ask(0, close);
            ASSERT_EQ(latest->answer.value_or(Answer{}).reason, Reason::none) << through;
        };
        ASSERT_NO_FATAL_FAILURE(amend(0.005, size()));
        ASSERT_NO_FATAL_FAILURE(amend(-0.01, size()));
        ASSERT_NO_FATAL_FAILURE(amend(0, size() / 2));
        world().run_for(3s);
        EXPECT_EQ(latest->last_report, ReportKind::amended);
        cluster().gateway(0).cancel(latest->answer.value_or(Answer{}).token);
        world().run_for(50ms);
    }
}

TEST_P(Deficit, CannotBeDeepened) {
    EXPECT_EQ(reason(0, trade(1), 100ms), Reason::deficit);
    EXPECT_NE(reason(1, trade(-10 * size()), 100ms), Reason::none);
    Order giveaway = trade(-size());
    giveaway.price = price_near(giveaway.side == Side::sell ? -20 : 200);
    giveaway.closes = true;
    EXPECT_NE(reason(2, giveaway, 100ms), Reason::none);
}

INSTANTIATE_TEST_SUITE_P(, Deficit,
                         testing::Values(Plight{"LongStock", {alfa, 0, 1000}, -500},
                                         Plight{"ShortCalls", {alfa_call, 0, -100}, -500},
                                         Plight{"LongStockNoEquity", {alfa, 0, 1000}, -20'000},
                                         Plight{"ShortStockNoEquity", {alfa, 0, -1000}, -20'000},
                                         Plight{"ShortPutsNoEquity", {alfa_put, 0, -100}, -20'000},
                                         Plight{"LongCallsNoEquity", {alfa_call, 0, 100}, -20'000}),
                         [](const auto& info) { return info.param.name; });

using NewDeficit = Scenario;

TEST_F(NewDeficit, CancelsAnOlderPurchaseAndNotTheNewerSale) {
    start();
    const Ticket& purchase = ask(0, order(geared, 100), 100ms);
    const Ticket& close = ask(1, sale(geared, 1000), 100ms);
    ASSERT_TRUE(purchase.approved() && close.approved());
    command({.kind = CommandKind::transfer, .target = raw(geared), .amount = money_below(-5000)});
    world().run_for(3s);
    EXPECT_EQ(detail(geared).row.deficit, 1);
    EXPECT_EQ(purchase.last_report, ReportKind::cancelled);
    EXPECT_EQ(close.last_report, std::nullopt);
}

TEST_F(NewDeficit, LetsAPurchaseShrinkButNotChaseThePriceOnItsOldCharge) {
    const AccountId kept = add_account(blueprint.firm, 3000, {{alfa, 0, 1000}}, false);
    start();
    Order amend = order(kept, 100);
    amend.price = price_near(102);
    amend.replaces = {ask(0, amend, 100ms).answer.value_or(Answer{}).token, 100};
    command({.kind = CommandKind::transfer, .target = raw(kept), .amount = money_below(-20'000)});
    cluster().market().set(alfa, price_near(103));
    world().run_for(3s);
    amend.price = price_near(104);
    EXPECT_NE(reason(0, amend), Reason::none);
    amend.price = price_near(102);
    amend.quantity = 50;
    EXPECT_EQ(reason(0, amend), Reason::none);
}

// The purchase could be cancelled at any moment, long before gateways would hear of it.
TEST_F(NewDeficit, LendsNoDepthThatRestsOnAnAdoptedOrder) {
    const AccountId kept = add_account(blueprint.firm, 3000, {{alfa, 0, 1000}}, false);
    start();
    ASSERT_EQ(reason(0, order(kept, 200), 100ms), Reason::none);
    world().run_for(50ms);
    cluster().apply(Fault::power_loss, gateway_node(0));
    world().run_for(3s);
    command({.kind = CommandKind::transfer, .target = raw(kept), .amount = money_below(-2900)});
    world().run_for(100ms);
    ASSERT_EQ(detail(kept).row.deficit, 1);
    // The positions alone leave 24,100 where the stock rises, and the purchase is 2,300 over.
    EXPECT_NE(reason(1, sale(kept, 2050), 100ms), Reason::none);
    EXPECT_EQ(reason(1, sale(kept, 1800), 100ms), Reason::none);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(NewDeficit, CancelsTheSaleOfAHedge) {
    const AccountId hedged =
        add_account(blueprint.firm, 9000, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    start();
    const Ticket& unhedging = ask(0, sale(hedged, 100, alfa_put), 100ms);
    ASSERT_TRUE(unhedging.approved());
    command({.kind = CommandKind::transfer, .target = raw(hedged), .amount = money_below(-8500)});
    world().run_for(1s);
    EXPECT_EQ(unhedging.last_report, ReportKind::cancelled);
}

}  // namespace
}  // namespace headroom::sim
