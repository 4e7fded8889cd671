// An account in deficit can always get out, and can never dig deeper.
#include "scenario.h"

namespace headroom::sim {
namespace {

class CappedDeficit : public Scenario {};

// The audit at the end is part of the test.
TEST_F(CappedDeficit, ASaleBeforeAFallBuysNoRoomAndLeaksNothing) {
    const AccountId capped = add_account(blueprint.firm, 100000, {{alfa, 0, 1000}});
    blueprint.run_time = 3s;
    start();
    command({.kind = CommandKind::cap_limit, .target = raw(capped), .amount = Money{}});
    world().run_for(1s);
    Order early = filling(sale(capped, 200));
    early.price = price_near(98);
    EXPECT_EQ(name_of(reason(0, early, 1s)), "none");
    cluster().market().move({alfa}, 0.85, 100ms);
    world().run_for(7300ms);
    EXPECT_EQ(name_of(reason(2, filling(sale(capped, 500)), 1s)), "none");
}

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

TEST_F(NewDeficit, MovesNoPassiveOrderToTheMarketButOneThatCloses) {
    const AccountId holder = add_account(blueprint.firm, 3000, {{alfa, 0, 1000}}, false);
    const AccountId flat = add_account(blueprint.firm, 3000, {}, false);
    start();
    const auto rest_at = [&](double price, Order made) {
        made.price = price_near(price);
        made.replaces = {ask(0, made, 100ms).answer.value_or(Answer{}).token, made.quantity};
        EXPECT_NE(made.replaces.token.serial, 0U);
        made.price = price_near(100 - 0.01 * sign_of(made.side));
        return made;
    };
    const std::array deepening{rest_at(90, order(holder, 100)), rest_at(90, order(flat, 100)),
                               rest_at(110, sale(flat, 50))};
    const Order close = rest_at(110, sale(holder, 500));
    for (const AccountId account : {holder, flat}) {
        command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(-5000)});
    }
    world().run_for(3s);
    EXPECT_EQ(reason(0, deepening[0], 100ms), Reason::deficit);
    EXPECT_EQ(reason(0, deepening[1], 100ms), Reason::deficit);
    EXPECT_NE(reason(0, deepening[2], 100ms), Reason::none);
    EXPECT_EQ(reason(0, close), Reason::none);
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

class StaleBid : public Scenario {
protected:
    // Of ten shares at 95, once the stock has fallen to 66 and the account is in deficit.
    std::optional<ReportKind> fate_beside(std::vector<Position> positions) {
        const AccountId account = add_account(blueprint.firm, 3000, std::move(positions));
        start();
        Order bid = order(account, 10);
        bid.price = price_near(95);
        const Ticket& ticket = ask(0, bid, 100ms);
        EXPECT_TRUE(ticket.approved());
        cluster().market().set(alfa, price_near(66));
        world().run_for(5s);
        command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(-9000)});
        world().run_for(10s);
        EXPECT_EQ(detail(account).row.deficit, 1);
        return ticket.last_report;
    }
};

TEST_F(StaleBid, IsCancelledBesideALongHolding) {
    EXPECT_EQ(fate_beside({{alfa, 0, 1000}}), ReportKind::cancelled);
}

TEST_F(StaleBid, IsCancelledThoughItClosesAShortOne) {
    EXPECT_EQ(fate_beside({{alfa, 0, -100}}), ReportKind::cancelled);
}

TEST_F(StaleBid, IsCancelledWhereTheWorstScenarioIsNoProbe) {
    EXPECT_EQ(fate_beside({{alfa, 0, 1000}, {delta, 0, -1000}}), ReportKind::cancelled);
}

// A gateway's holds are at the prices of their last marking, and never below their tokens' charges.
class NearlyFull : public Scenario,
                   public testing::WithParamInterface<std::tuple<Side, double, bool>> {};

TEST_P(NearlyFull, IsNeitherBlockedNorCancelled) {
    const auto [side, factor, comes_back] = GetParam();
    const AccountId account = add_account(blueprint.firm, 12'000, {});
    // A run that came while the orders truly needed too much would rightly cancel some.
    blueprint.run_time = 10s;
    start();
    world().run_for(1s);
    const auto trade = [&, side = side](Quantity lots) {
        Order made = order(account, lots);
        made.side = side;
        return made;
    };
    std::vector<const Ticket*> resting;
    for (std::uint32_t each = 0; each < 97; ++each)
        resting.push_back(&ask(each % 3, trade(10), 100ms));
    cluster().market().move({alfa}, factor, 100ms);
    if (comes_back) cluster().market().move({alfa}, 1 / factor, 100ms, 130ms);
    world().run_for(300ms);
    command({.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(1)});
    world().run_for(3s);
    EXPECT_NE(ask(0, trade(20), 100ms).answer.value_or(Answer{}).verdict, Verdict::block);
    for (const Ticket* each : resting) {
        ASSERT_TRUE(each->approved());
        EXPECT_EQ(each->last_report, std::nullopt);
    }
}

INSTANTIATE_TEST_SUITE_P(
    , NearlyFull,
    testing::Values(std::tuple(Side::buy, 0.998, true), std::tuple(Side::buy, 1.02, true),
                    std::tuple(Side::sell, 1.002, true), std::tuple(Side::sell, 0.9, true),
                    std::tuple(Side::sell, 0.95, false), std::tuple(Side::sell, 0.9, false),
                    std::tuple(Side::buy, 1.05, true), std::tuple(Side::buy, 0.97, true),
                    std::tuple(Side::sell, 1.03, true)));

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

// The account is worst off where ALFA falls and DELTA rises. The purchase loses in only two probes.
TEST_F(NewDeficit, CancelsWhatDeepensItInAScenarioThatIsNoProbe) {
    const AccountId paired =
        add_account(blueprint.firm, 3000, {{alfa, 0, 1000}, {delta, 0, -1000}});
    start();
    const Ticket& purchase = ask(1, order(paired, 20), 100ms);
    ASSERT_TRUE(purchase.approved());
    command({.kind = CommandKind::transfer, .target = raw(paired), .amount = money_below(-4000)});
    world().run_for(2s);
    EXPECT_EQ(detail(paired).row.deficit, 1);
    EXPECT_EQ(purchase.last_report, ReportKind::cancelled);

    const Ticket& later = ask(1, order(paired, 10, alfa_put), 100ms);
    ASSERT_TRUE(later.approved());
    world().run_for(2s);
    EXPECT_EQ(later.last_report, std::nullopt);
}

}  // namespace
}  // namespace headroom::sim
