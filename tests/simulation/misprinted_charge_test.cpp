// A price in doubt makes no order cheap.
#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

TEST_F(BadPrint, ASaleIsChargedForThePriceThatHadLasted) {
    start();
    const double call = charge(sale(roomy, 1, alfa_call), 5);
    print(alfa, 10, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 100), 12, 0.01);
    EXPECT_NEAR(charge(sale(roomy, 1), 10), 102, 0.01);
    EXPECT_NEAR(charge(sale(roomy, 1, alfa_call), 5), call, 0.01 * call);
    EXPECT_NEAR(charge(order(roomy, 1), 10), 1.2, 0.01);
    world().run_for(gain_wait + 1s);
    EXPECT_NEAR(charge(sale(roomy, 1), 10), 1.2, 0.01);
}

// No fall can reach two of its scan ranges.
TEST_F(BadPrint, AWildNameThatLosesOverHalfHasJumped) {
    const InstrumentId wild{static_cast<std::uint32_t>(blueprint.firm.instruments().size())};
    const Instrument stock{"WILD", "metals", {.scan_range = 0.6, .opening_price = price_near(10)}};
    ASSERT_TRUE(blueprint.firm.add(stock).has_value());
    start();
    print(wild, 0.1, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1, wild), 0.1), 9.9 + 6, 0.01);
    print(wild, 10, 50ms);
    print(wild, 4.9, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1, wild), 4.9), 5.1 + 6, 0.01);
    confirm(50ms);
    EXPECT_NEAR(charge(sale(roomy, 1, wild), 4.9), 0.6 * 4.9, 0.01);
}

// The scenarios are 24 further apart at the print, and the charge must cover its true loss in each.
TEST_F(BadPrint, ABidAtAHighPrintIsChargedForWhatItOverpays) {
    start();
    print(alfa, 200, 50ms);
    EXPECT_NEAR(charge(order(roomy, 1), 200), 112 + 24, 0.01);
    EXPECT_NEAR(charge(order(roomy, 1), 210), 122 + 24, 0.01);
    EXPECT_NEAR(charge(order(roomy, 1), 150), 62 + 24, 0.01);
    EXPECT_NEAR(charge(order(roomy, 1), 100), 24, 0.01);
    world().run_for(gain_wait + 1s);
    EXPECT_NEAR(charge(order(roomy, 1), 200), 24, 0.01);
}

TEST_F(BadPrint, ABidAtAHighVolatilityIsChargedForWhatItOverpays) {
    start();
    const double at_true_volatility = charge(order(roomy, 1, alfa_call), 20);
    print(alfa_call, 2, 50ms);
    EXPECT_GE(charge(order(roomy, 1, alfa_call), 20), 0.99 * at_true_volatility);
}

// The bid may overpay by 10,000, and needs 2,400 besides.
TEST_F(BadPrint, ADeadGatewaysBidAtAHighPrintStaysCharged) {
    const AccountId buyer = add_account(blueprint.firm, 15'000);
    start();
    print(alfa, 200, 50ms);
    ASSERT_FALSE(std::isnan(charge(order(buyer, 100), 200)));
    world().run_for(50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(4s);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_FALSE(may_spend(buyer));
    EXPECT_TRUE(insist(0, order(buyer, 100, delta), 100ms));
}

// The offer needs 12,000.
TEST_F(BadPrint, ADeadGatewaysOfferStaysChargedAtALowPrint) {
    const AccountId seller = add_account(blueprint.firm, 15'000);
    start();
    ASSERT_TRUE(insist(0, sale(seller, 1000), 100ms));
    world().run_for(50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(4s);
    print(alfa, 10, 2s);
    EXPECT_FALSE(insist(1, sale(seller, 1000, delta), 500ms));
    EXPECT_TRUE(insist(1, sale(seller, 100, delta), 100ms));
}

TEST_F(BadPrint, ACrashOfTheWholeMarketIsChargedLikeAnyJumpUntilItIsConfirmed) {
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.6, 100ms);
    world().run_for(300ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 60), 40 + 12, 0.1);
    confirm(50ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 60), 7.2, 0.1);
}

TEST_F(BadPrint, AnOptionIsChargedForTheVolatilityThatHadLasted) {
    start();
    const double call = charge(sale(roomy, 1, alfa_call), 5);
    print(alfa_call, 0.03, 50ms);
    EXPECT_GE(charge(sale(roomy, 1, alfa_call), 5), 0.99 * call);
}

TEST_F(BadPrint, AGatewayThatStartsDuringAHighPrintSellsNoPutCheaply) {
    start();
    const double put = charge(sale(roomy, 1, alfa_put), 5);
    print(alfa, 200, 50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    EXPECT_GE(charge(sale(roomy, 1, alfa_put), 5), 0.99 * put);
    print(alfa, 100, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 200), 12, 0.01);
}

TEST_F(BadPrint, AGatewayThatStartsDuringAPrintOfTheStatedPriceChargesForTheTrueOne) {
    start();
    print(alfa, 200, gain_wait + 1s);
    print(alfa, 100, 50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    EXPECT_NEAR(charge(sale(roomy, 1), 200), 24, 0.01);
}

TEST_F(BadPrint, AReduceOnlySaleOfAHedgeIsChargedForThePriceThatHadLasted) {
    const AccountId hedged =
        add_account(blueprint.firm, 1e6, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    start();
    const double put = charge(closing(hedged, 1, alfa_put), 5);
    print(alfa, 150, 200ms);
    EXPECT_GE(charge(closing(hedged, 1, alfa_put), 5), 0.99 * put);
}

TEST_F(BadPrint, NoHoldingSparesASaleAtALowPrint) {
    const AccountId hedged = add_account(blueprint.firm, 1e5, {{alfa, 0, 100}, {alfa_put, 0, 10}});
    start();
    print(alfa, 50, 50ms);
    for (const AccountId account : {investor, hedged}) {
        EXPECT_NEAR(charge(sale(account, 40), 50), 40 * 62, 1);
        EXPECT_NEAR(charge(closing(account, 40), 50), 40 * 62, 1);
    }
}

TEST_F(BadPrint, NorAWriterABidAtAHighVolatility) {
    const AccountId writer = add_account(blueprint.firm, 1e5, {{alfa_put, 0, -10}});
    start();
    print(alfa_put, 3, 50ms);
    Order close = order(writer, 10, alfa_put);
    close.closes = true;
    EXPECT_EQ(charge(close, 30), charge(order(roomy, 10, alfa_put), 30));
}

// At the print it has 16,000 of room, and 12,000 more where a sale loses.
TEST_F(BadPrint, SalesAtALowPrintOnAllGatewaysTogetherFitAtTheTruePrice) {
    const AccountId holder = add_account(blueprint.firm, 60'000, {{alfa, 0, 1000}});
    start();
    print(alfa, 50, 50ms);
    Order offer = sale(holder, 300);
    offer.price = price_near(50.01);
    EXPECT_EQ(approved_of_rivals(offer, 1s), 300);
}

// What the short leg has lost by the print, the long one has gained.
TEST_F(BadPrint, ASpreadsShortLegIsBoughtBackAtAHighVolatilityForWhatItOverpays) {
    Contract put = blueprint.firm.contract(alfa_put);
    put.strike -= 1;
    const InstrumentId lower = blueprint.firm.add(Instrument{"LOWER", "metals", put}).value();
    const AccountId spread = add_account(blueprint.firm, 1e5, {{alfa_put, 0, -10}, {lower, 0, 10}});
    start();
    print(lower, 3, 0s);
    print(alfa_put, 3, 50ms);
    const double in_full = charge(order(roomy, 5, alfa_put), 30);
    EXPECT_GT(charge(order(spread, 5, alfa_put), 30), 0.95 * in_full);
    Order close = order(spread, 5, alfa_put);
    close.closes = true;
    EXPECT_GT(charge(close, 30), 0.95 * in_full);
}

// The puts have gained about 45 for each of 600 shares.
TEST_F(BadPrint, AReduceOnlySaleOfPartlyHedgedStockPaysForWhatTheHedgeHasGained) {
    const AccountId hedged = add_account(blueprint.firm, 1e5, {{alfa, 0, 1000}, {alfa_put, 0, 60}});
    start();
    print(alfa, 50, 50ms);
    EXPECT_GE(charge(closing(hedged, 1000), 50), 1000 * 6 + 600 * 40);
}

// The puts have gained about 44 for each of 600 shares, and far less by the price alone.
TEST_F(BadPrint, WhatAHedgeHasGainedByADoubtedVolatilityCountsToo) {
    const AccountId hedged = add_account(blueprint.firm, 1e5, {{alfa, 0, 1000}, {alfa_put, 0, 60}});
    start();
    print(alfa_put, 2, 0s);
    print(alfa, 50, 50ms);
    EXPECT_GE(charge(closing(hedged, 1000), 50), 1000 * 6 + 600 * 44);
}

// Both legs lose in the same move of the price, but not of the volatility.
TEST_F(BadPrint, ARiskReversalsShortLegIsBoughtBackAtAHighVolatilityForWhatItOverpays) {
    const AccountId both =
        add_account(blueprint.firm, 1e5, {{alfa_call, 0, -10}, {alfa_put, 0, 10}});
    start();
    print(alfa_put, 3, 0s);
    print(alfa_call, 3, 50ms);
    Order close = order(both, 10, alfa_call);
    close.closes = true;
    EXPECT_GT(charge(close, 30), 0.95 * charge(order(roomy, 10, alfa_call), 30));
}

TEST_F(BadPrint, ALightlyHedgedHolderInDeficitSellsAllInAConfirmedCrash) {
    const AccountId covered =
        add_account(blueprint.firm, 1'000, {{alfa, 0, 1000}, {alfa_call, 0, -30}});
    start();
    print(alfa, 70, 100ms);
    confirm();
    ASSERT_EQ(detail(covered).row.deficit, 1);
    EXPECT_EQ(reason(0, closing(covered, 1000), 500ms), Reason::none);
}

// Each lot overpays by about 300.
TEST_F(BadPrint, ASpreadsShortLegIsBoughtBackNoFurtherThanItsTrueEquityGoes) {
    Contract put = blueprint.firm.contract(alfa_put);
    put.strike -= 1;
    const InstrumentId lower = blueprint.firm.add(Instrument{"LOWER", "metals", put}).value();
    const AccountId spread =
        add_account(blueprint.firm, 25'000, {{alfa_put, 0, -50}, {lower, 0, 50}});
    start();
    print(lower, 3, 0s);
    print(alfa_put, 3, 1s);
    Contract printed = blueprint.firm.contract(alfa_put);
    const double truth = model::value_of(printed, price_near(100));
    printed.volatility = 3;
    const double price = model::value_of(printed, price_near(100));
    for (const Quantity lots : {25, 12, 6, 3, 3, 1}) {
        Order close = filling(order(spread, lots, alfa_put));
        close.closes = true;
        close.price = price_near(price);
        ask(0, close, 200ms);
        world().run_for(100ms);
    }
    const auto bought = static_cast<double>(50 + position(spread, alfa_put));
    EXPECT_GT(bought, 0);
    EXPECT_LE(bought * printed.multiplier * (price - truth), 25'000);
}

class HedgedDeficit : public BadPrint {
protected:
    // Each put has gained about 240 by the fall, and the shares need 8,400.
    Reason sell_all_with(Quantity puts) {
        const AccountId holder =
            add_account(blueprint.firm, 0, {{alfa, 0, 1000}, {alfa_put, 0, puts}});
        start();
        print(alfa, 70);
        EXPECT_EQ(detail(holder).row.deficit, 0);
        confirm();
        EXPECT_EQ(detail(holder).row.deficit, 1);
        Order whole = closing(holder, 1000);
        whole.price = price_near(70);
        return reason(0, whole, 500ms);
    }
};

TEST_F(HedgedDeficit, SellsAllInAConfirmedCrashIfItsHedgeHasGainedLessThanTheMargin) {
    EXPECT_EQ(sell_all_with(28), Reason::none);
}

// With over 50 puts, those that are left would need more margin than the hedged shares do.
TEST_F(HedgedDeficit, SellsAllInAConfirmedCrashIfItsHedgeHasGainedMore) {
    EXPECT_EQ(sell_all_with(45), Reason::none);
}

TEST_F(HedgedDeficit, IsNotDeepenedByASaleAtAFalsePrint) {
    const AccountId holder = add_account(blueprint.firm, 0, {{alfa, 0, 1000}, {alfa_put, 0, 33}});
    start();
    print(alfa, 70);
    const double shown = to_double(detail(holder).row.limit);
    Order whole = filling(closing(holder, 1000));
    whole.price = price_near(70);
    std::ignore = reason(0, whole, 500ms);
    world().run_for(100ms);
    print(alfa, 100, gain_wait);
    const double left = to_double(detail(holder).row.limit);
    EXPECT_GE(left, shown);
}

TEST_F(BadPrint, WritersAndCoveredHoldersGetOutOfAConfirmedCrashWithPlainOrders) {
    const AccountId writer = add_account(blueprint.firm, 25'000, {{alfa_put, 0, -100}});
    const AccountId covered =
        add_account(blueprint.firm, 33'000, {{alfa, 0, 1000}, {alfa_call, 0, -100}});
    start();
    print(alfa_put, 0.6, 0s);
    print(alfa, 70, 50ms);
    confirm(50ms);
    EXPECT_EQ(reason(0, order(writer, 100, alfa_put), 200ms), Reason::none);
    EXPECT_EQ(reason(0, sale(covered, 900), 200ms), Reason::none);
}

TEST_F(BadPrint, AGatewayThatStartsDuringAPrintKnowsWhatHadLasted) {
    start();
    print(alfa, 300, 50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    EXPECT_NEAR(charge(order(roomy, 1), 300), 212 + 48, 0.01);
    print(alfa, 100, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 100), 12, 0.01);
}

TEST_F(BadPrint, ABidAtAHighPrintPaysFromWhereARealFallHadTakenThePrice) {
    start();
    print(alfa, 80, 50ms);
    print(alfa, 130, 50ms);
    EXPECT_NEAR(charge(order(roomy, 1), 130), 50 + 9.6 + 12, 0.01);
}

TEST_F(BadPrint, AfterTwoJumpsAnOrderPaysFromWhicheverPriceIsWorseForIt) {
    start();
    print(alfa, 40, 50ms);
    print(alfa, 70, 50ms);
    for (int turn = 0; turn < 2; ++turn) {
        EXPECT_NEAR(charge(order(roomy, 1), 70), 30 + 4.8 + 7.2, 0.01) << turn;
        EXPECT_NEAR(charge(sale(roomy, 1), 70), 30 + 12, 0.01) << turn;
        world().run_for(50ms);
        cluster().apply(Fault::kill, gateway_node(0));
        cluster().apply(Fault::start, gateway_node(0));
        world().run_for(3s);
    }
    print(alfa, 40, 50ms);
    EXPECT_NEAR(charge(order(roomy, 1), 40), 4.8, 0.01);
}

// Up to the fill, this is the real crash below.
TEST_F(BadPrint, AHoldingThatIsSoldAtAFalsePrintLeavesNoDeficit) {
    start();
    print(alfa, 70);
    Order whole = filling(sale(geared, 1000));
    whole.price = price_near(70);
    std::ignore = reason(0, whole, 500ms);
    world().run_for(100ms);
    print(alfa, 100, gain_wait);
    const double left = to_double(detail(geared).row.limit);
    EXPECT_GE(left, 0);
}

TEST_F(BadPrint, AHolderCanSellInARealCrashOnceItHasLastedOrIsConfirmed) {
    start();
    print(alfa, 70);
    EXPECT_EQ(reason(0, sale(geared, 100), 100ms), Reason::price_move);
    world().run_for(gain_wait);
    EXPECT_EQ(reason(0, sale(geared, 100), 100ms), Reason::none);
    print(alfa, 30);
    EXPECT_EQ(reason(0, closing(geared, 100), 100ms), Reason::price_move);
    confirm();
    EXPECT_EQ(reason(0, closing(geared, 100), 100ms), Reason::none);
}

TEST_F(BadPrint, APartlyHedgedHolderClosesInAConfirmedCrashBeforeItsNextRun) {
    const AccountId holder =
        add_account(blueprint.firm, 3000, {{alfa, 0, 1000}, {alfa_put, 0, 28}});
    blueprint.run_time = 60s;
    start();
    print(alfa, 70, 1s);
    confirm(100ms);
    Order whole = closing(holder, 1000);
    whole.price = price_near(70);
    EXPECT_EQ(reason(0, whole, 500ms), Reason::none);
}

// It is run at 80, sells there, and ends with no position and 2,000 in cash.
TEST_F(BadPrint, AHolderThatSoldAtTheBottomTradesOnBeforeItsNextRun) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}});
    start();
    print(alfa, 80, gain_wait + 1s);
    const auto set_workers = [&](Fault fault) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::risk) cluster().apply(fault, node);
        }
    };
    set_workers(Fault::pause);
    Order whole = filling(closing(holder, 1000));
    whole.price = price_near(80);
    ASSERT_EQ(reason(0, whole, 500ms), Reason::none);
    world().run_for(100ms);
    print(alfa, 95, 1s);
    EXPECT_EQ(detail(holder).row.deficit, 0);
    const Reason before_the_run = reason(0, sale(holder, 1, delta), 500ms);
    set_workers(Fault::resume);
    EXPECT_TRUE(insist(0, sale(holder, 1, delta), 5s));
    support::known_issue("rebound-after-a-sale", name_of(before_the_run),
                         {.right = "none", .wrong = "price_move"});
}

}  // namespace
}  // namespace headroom::sim
