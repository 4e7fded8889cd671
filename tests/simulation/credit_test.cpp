// Limits of groups, desks and the firm hold across gateways and shards, and can be used to the end.
#include "simulation/credit.h"

#include "ledger/failover/abdication.h"
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using enum CreditLevel;

constexpr InstrumentId acme{6};  // 100 a share, with a range of 15%.
constexpr AccountId fund_1 = roomy;
constexpr AccountId fund_2 = roomy_too;  // In another shard, and on another desk.
constexpr Duration patience = 200ms;

ByKind margin_limit(double limit) { return {money_below(limit), unlimited}; }
ByKind daily_value(double limit) { return {unlimited, money_below(limit)}; }

class Credit : public Scenario {
protected:
    Credit() {
        const Contract contract{.scan_range = 0.15, .opening_price = price_near(100)};
        EXPECT_EQ(blueprint.firm.add(Instrument{"ACME", "tools", contract}), acme);
    }

    static std::vector<CreditRow> funds(ByKind limits) {
        return {{"FUNDS", group, "", limits},
                {"A0", account, "FUNDS", no_limits, fund_1},
                {"A1", account, "FUNDS", no_limits, fund_2}};
    }
    void set(const std::vector<CreditRow>& rows) {
        command(credit_command(rows));
        world().run_for(50ms);
    }
    Token rest(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order, patience);
        EXPECT_EQ(name_of(ticket.answer.value_or(Answer{}).reason), name_of(Reason::none));
        world().run_for(40ms);
        return ticket.answer.value_or(Answer{}).token;
    }
    // Exactly so many more shares fit. They are taken.
    Token expect_left(std::uint32_t gateway, Quantity shares, Reason block) {
        EXPECT_EQ(name_of(reason(gateway, order(fund_2, shares + 1, acme), patience)),
                  name_of(block));
        return rest(gateway, order(fund_2, shares, acme));
    }
    CreditUse use() { return cluster().tool().credit().value_or(CreditView{}).uses.at(0); }
};

TEST_F(Credit, AGroupsMarginHoldsAcrossGatewaysAndShards) {
    start();
    set(funds(margin_limit(150'000)));
    rest(0, order(fund_1, 6000, acme));
    const Ticket& blocked = ask(1, order(fund_2, 6000, acme));
    EXPECT_EQ(blocked.answer.value_or(Answer{}).reason, Reason::credit_limit);
    EXPECT_EQ(cluster().gateway(1).limit_named(blocked), "group FUNDS");
    rest(1, order(fund_2, 3900, acme));
    rest(1, order(investor, 1000, acme));
}

TEST_F(Credit, HoldingsCountAndClientsNeverNet) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, filling(order(fund_1, 6000, acme)));
    rest(1, filling(sale(fund_2, 3000, acme)));
    EXPECT_NEAR(to_double(use().booked.margin), 135'000, 0.01);
    rest(2, filling(sale(fund_1, 1000, acme)));
    expect_left(0, 2000, Reason::credit_limit);
}

TEST_F(Credit, AFullGroupCanCloseButNotTurnItsCloseIntoAnotherOrder) {
    start();
    set(funds(margin_limit(90'010)));
    rest(0, filling(order(fund_1, 6000, acme)));
    Order unmarked = sale(fund_1, 6000, acme);
    EXPECT_EQ(reason(1, unmarked, patience), Reason::credit_limit);
    unmarked.replaces = {rest(1, closing(fund_1, 6000, acme)), 6000};
    const Ticket& amend = ask(1, unmarked, patience);
    world().run_for(20ms);
    EXPECT_EQ(amend.last_report, ReportKind::amend_rejected);
}

TEST_F(Credit, TenFillsUseUpTheDayAndTheNextDayStartsAfresh) {
    start();
    set({{"A1", account, "", daily_value(5e6), fund_2}});
    for (std::uint32_t fill = 0; fill < 10; ++fill)
        rest(fill % 3,
             filling(fill % 2 == 0 ? order(fund_2, 5000, acme) : sale(fund_2, 5000, acme)));
    EXPECT_EQ(reason(1, order(fund_2, 1, acme)), Reason::daily_value_limit);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    expect_left(1, 50'000, Reason::daily_value_limit);
}

// The fall has left the bid 5 over the market, and only the ledger counts that.
TEST_F(Credit, KnownIssueAnOrdersUseIsTheSameAfterItsGatewaysRestart) {
    start();
    set(funds(margin_limit(150'000)));
    rest(0, order(fund_1, 1000, acme));
    cluster().market().move({acme}, 0.95);
    world().run_for(200ms);
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    world().run_for(2s);
    const auto used = [&] {
        return std::round(to_double(use().booked.margin + use().open.margin));
    };
    const double before = used();
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(6s);
    support::known_issue("restart-changes-credit-use", used() - before,
                         {.right = 0, .wrong = 4250});
}

TEST_F(Credit, ACancelGivesItsValueBackAndASaleCountsAtTheMarket) {
    start();
    set(funds(daily_value(500'000)));
    const Token first = rest(0, order(fund_1, 3000, acme));
    Order cheap = sale(fund_2, 2001, acme);
    cheap.price = price_near(99);
    EXPECT_EQ(reason(1, cheap, patience), Reason::daily_value_limit);
    cluster().gateway(0).cancel(first);
    world().run_for(20ms);
    expect_left(1, 5000, Reason::daily_value_limit);
}

TEST_F(Credit, AnAmendNeedsOnlyWhatItAdds) {
    start();
    set(funds(margin_limit(75'010)));
    Order amend = order(fund_1, 5001, acme);
    amend.replaces = {rest(0, order(fund_1, 4000, acme)), 4000};
    EXPECT_EQ(reason(0, amend, patience), Reason::credit_limit);
    amend.quantity = 5000;
    amend.replaces = {rest(0, amend), 5000};
    amend.quantity = 1000;
    rest(0, amend);
    expect_left(2, 4000, Reason::credit_limit);
}

TEST_F(Credit, ABidThatMovesAwayKeepsItsChargeAfterARise) {
    start();
    set(funds(margin_limit(15'000)));
    Order bid = order(fund_1, 999, acme);
    bid.price = price_near(99);
    const Ticket* resting = &ask(0, bid, patience);
    cluster().market().move({acme}, 1.01);
    const auto amends = [&](double price) {
        world().run_for(1500ms);
        bid.price = price_near(price);
        const Ticket& ticket = cluster().gateway(0).amend(*resting, bid, patience);
        world().run_for(2 * patience);
        const bool stands = ticket.approved() && ticket.last_report != ReportKind::amend_rejected;
        if (stands) resting = &ticket;
        return stands;
    };
    EXPECT_TRUE(amends(98));
    EXPECT_TRUE(amends(97));
    EXPECT_FALSE(amends(99));
    EXPECT_NEAR(to_double(use().open.margin), 14'985, 0.1);
}

TEST_F(Credit, AGatewayThatIsNotHeardSpendsNoFillsValueAgain) {
    start();
    set(funds(daily_value(100'000)));
    ASSERT_TRUE(ask(0, filling(order(fund_2, 1000, acme)), patience).approved());
    cluster().record(Fault::cut, gateway_node(0));
    world().cut(gateway_node(0), cluster().leader(0));
    // The home's word that the fill is booked comes only a few milliseconds before its block.
    for (int tries = 0; tries < 500; ++tries, world().run_for(100us)) {
        ASSERT_FALSE(ask(0, order(fund_2, 10, acme)).approved())
            << "a filled value was spent again";
    }
    EXPECT_FALSE(insist(0, order(fund_2, 10, acme), 300ms)) << "a filled value was spent again";
    cluster().apply(Fault::heal, gateway_node(0));
}

TEST_F(Credit, TheTightestLevelIsNamed) {
    start();
    std::vector<CreditRow> rows = funds(daily_value(900'000));
    rows.push_back({"D1", desk, "", daily_value(200'000)});
    rows.push_back({"KESTREL", firm, "", daily_value(600'000)});
    set(rows);
    const auto named = [&](const Order& each) {
        return cluster().gateway(0).limit_named(ask(0, each, patience));
    };
    EXPECT_EQ(named(order(fund_2, 2001, acme)), "desk D1");
    rest(1, order(investor, 5000, acme));
    EXPECT_EQ(named(order(fund_2, 1001, acme)), "firm KESTREL");
}

TEST_F(Credit, ANewLimitCountsWhatWasTradedAndOpenBeforeIt) {
    start();
    rest(0, filling(order(fund_1, 1000, acme)));
    rest(1, order(fund_2, 500, acme));
    rest(2, order(fund_2, 1500, acme));
    cluster().apply(Fault::wipe, gateway_node(2));
    set(funds(daily_value(500'000)));
    EXPECT_NE(reason(0, order(fund_2, 2001, acme), 50ms), Reason::none);
    world().run_for(2s);
    expect_left(0, 2000, Reason::daily_value_limit);
    cluster().apply(Fault::start, gateway_node(2));
}

TEST_F(Credit, AnAccountThatMovesTakesItsOrdersAlong) {
    start();
    std::vector<CreditRow> rows = funds(daily_value(500'000));
    set(rows);
    rest(0, order(fund_1, 3000, acme));
    rest(1, order(investor, 1000, acme));
    rows[1] = {"A6", account, "FUNDS", no_limits, investor};
    set(rows);
    expect_left(2, 4000, Reason::daily_value_limit);
}

TEST_F(Credit, BelowALoweredLimitACancelMakesNoRoom) {
    start();
    set(funds(daily_value(500'000)));
    rest(0, order(fund_1, 3000, acme));
    const Token small = rest(1, order(fund_2, 100, acme));
    command(credit_command(funds(daily_value(200'000))));
    cluster().gateway(1).cancel(small);
    for (int tries = 0; tries < 100; ++tries, world().run_for(200us))
        ASSERT_NE(reason(1, order(fund_2, 1, acme)), Reason::none);
    EXPECT_EQ(reason(1, order(fund_2, 1, acme)), Reason::daily_value_limit);
}

TEST_F(Credit, ARiseInMarginCountsWithinASecond) {
    start();
    set(funds(margin_limit(92'000)));
    rest(0, filling(order(fund_1, 6000, acme)));
    cluster().market().move({acme}, 1.03);
    world().run_for(1100ms);
    EXPECT_NEAR(to_double(use().booked.margin), 92'700, 1);
    EXPECT_EQ(reason(1, order(fund_2, 1, acme)), Reason::credit_limit);
}

TEST_F(Credit, ABadPrintMakesNoRoom) {
    blueprint.settings.gain_wait = 4s;
    start();
    set(funds(margin_limit(92'000)));
    rest(0, filling(order(fund_1, 6000, acme)));
    cluster().market().move({acme}, 0.7);
    world().run_for(2500ms);
    EXPECT_EQ(verdict_of(reason(1, order(fund_2, 1000), patience)), Verdict::refuse_unavailable);
}

TEST_F(Credit, ADeadGatewaysOrdersStayCountedAndItsPurseComesBack) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, order(fund_2, 6000, acme));
    cluster().apply(Fault::wipe, gateway_node(0));
    for (int tries = 0; tries < 2500; ++tries, world().run_for(1ms))
        ASSERT_NE(reason(1, order(fund_2, 4001, acme)), Reason::none);
    expect_left(1, 4000, Reason::credit_limit);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(Credit, ADeadGatewaysReduceOnlyOrdersNeedNoMargin) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, filling(order(fund_1, 6000, acme)));
    const Token close = rest(0, closing(fund_1, 4000, acme));
    rest(0, sale(fund_1, 1000, acme));
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2s);
    EXPECT_NEAR(to_double(use().booked.margin), 105'000, 1);
    cluster().gateway(1).cancel(close);
    world().run_for(1100ms);
    EXPECT_NEAR(to_double(use().booked.margin), 105'000, 1);
    expect_left(1, 3000, Reason::credit_limit);
}

class CreditWithStops : public Credit {
protected:
    void TearDown() override {}  // A history doesn't tell a stop from a limit order.
};

TEST_F(CreditWithStops, ABuyStopCountsAtItsLimitUnderALaterLimitAndOnceAdopted) {
    start();
    rest(0, filling(sale(fund_1, 1000, acme)));
    Order stop = order(fund_1, 1000, acme);
    stop.closes = true;
    stop.price = stop.handling.stop_price = price_near(150);
    rest(0, stop);
    set(funds(daily_value(300'000)));
    EXPECT_EQ(reason(1, order(fund_2, 501, acme), patience), Reason::daily_value_limit);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2s);
    EXPECT_NEAR(to_double(use().booked.daily_value), 250'000, 1);
    expect_left(1, 500, Reason::daily_value_limit);
}

TEST_F(CreditWithStops, AnAdoptedStopsRightToCloseExcusesNoOtherOrder) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, filling(order(fund_1, 6000, acme)));
    Order stop = closing(fund_1, 2000, acme);
    stop.price = stop.handling.stop_price = price_near(90);
    rest(0, stop);
    rest(0, closing(fund_1, 3000, acme));
    rest(0, sale(fund_1, 1000, acme));
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2s);
    EXPECT_NEAR(to_double(use().booked.margin), 105'000, 1);
}

TEST_F(Credit, AReduceOnlyOrderAtAnAbsentExchangeNeedsNoMargin) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, filling(order(fund_1, 6000, acme)));
    rest(0, closing(fund_1, 6000, acme));
    const NodeId exchange{Role::exchange, cluster().settings().topology.exchange_of(acme)};
    cluster().apply(Fault::cut, exchange);
    world().run_for(1s);
    cluster().apply(Fault::power_loss, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(2500ms);
    EXPECT_NEAR(to_double(use().booked.margin), 90'000, 1);
    cluster().apply(Fault::heal, exchange);
    world().run_for(2s);
    expect_left(1, 4000, Reason::credit_limit);
}

// ACME trades at the exchange that stays.
class CreditWithAnAbsentExchange : public Credit {
protected:
    static constexpr NodeId absent{Role::exchange, 1};

    void restart_gateways() {
        cluster().apply(Fault::cut, absent);
        world().run_for(1s);
        for (const std::uint32_t gateway : {0, 1, 2, 0}) {
            cluster().apply(Fault::power_loss, gateway_node(gateway));
            cluster().apply(Fault::start, gateway_node(gateway));
            world().run_for(2500ms);
        }
    }
    // Only its gateway hears of the fill.
    void trade_unbooked(const Order& order) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::ledger) world().cut(absent, node);
        }
        rest(0, filling(order));
    }
    void TearDown() override {
        cluster().apply(Fault::heal, absent);
        world().run_for(2s);
        Credit::TearDown();
    }

    const Contract there = blueprint.firm.contract(delta);
    const double value_there = 1000 * to_double(there.opening_price);
};

TEST_F(CreditWithAnAbsentExchange, DeadGatewaysKeepOnlyWhatRestsThere) {
    start();
    set(funds(daily_value(value_there + 500'010)));
    rest(0, order(fund_1, 1000, delta));
    restart_gateways();
    expect_left(1, 5000, Reason::daily_value_limit);
}

TEST_F(CreditWithAnAbsentExchange, AFillThatIsNotBookedKeepsItsMargin) {
    start();
    set(funds(margin_limit(value_there * there.scan_range + 75'010)));
    trade_unbooked(order(fund_1, 1000, delta));
    restart_gateways();
    EXPECT_FALSE(ask(1, order(fund_2, 5001, acme), patience).approved());
    EXPECT_NE(insist(1, order(fund_2, 5000, acme), 1s), nullptr);
}

TEST_F(CreditWithAnAbsentExchange, AFillThatIsNotBookedKeepsItsValue) {
    start();
    set(funds(daily_value(value_there + 500'010)));
    trade_unbooked(order(fund_1, 1000, delta));
    restart_gateways();
    EXPECT_EQ(insist(1, order(fund_2, 5001, acme), 1s), nullptr);
}

// A ledger knows of added ones only once it has been restarted.
class CreditWithAddedLedgers : public Credit {
protected:
    static constexpr std::uint32_t ledgers = 8;

    void add_ledgers_to(std::uint32_t first_count) {
        blueprint.settings.topology.ledgers = first_count;
        start();
        set(funds(margin_limit(150'010)));
        rest(0, filling(order(fund_2, 1000, acme)));
        cluster().add_ledgers(ledgers - first_count);
        for (const NodeId node : world().nodes()) {
            if (node.role != Role::ledger) cluster().settings_of(node).topology.ledgers = ledgers;
        }
        world().run_for(1s);
    }
    void restart(std::uint32_t ledger) {
        const NodeId node{Role::ledger, ledger};
        cluster().apply(Fault::kill, node);
        cluster().settings_of(node).topology.ledgers = ledgers;
        cluster().apply(Fault::start, node);
        world().run_for(2s);
    }
    void hand(std::uint32_t shard, std::uint32_t ledger) {
        const NodeId node{Role::ledger, ledger};
        world().host(Operator::id).send(node, ledger::ShardOffer{shard});
        ASSERT_TRUE(world().run_until([&] { return cluster().leader(shard) == node; }, 1s));
    }
    void expect_shard_to_be_read_from(std::uint32_t ledger) {
        world().run_for(3s);
        ASSERT_EQ(cluster().leader(1).index, ledger);
        rest(1, filling(order(fund_2, 5000, acme)));
        EXPECT_NEAR(to_double(use().booked.margin), 90'000, 1);
        expect_left(2, 4000, Reason::credit_limit);
        for (std::uint32_t each = 0; each < 3; ++each) restart(each);
    }
};

TEST_F(CreditWithAddedLedgers, AnOldHomeReadsAShardThatANewLedgerLeads) {
    add_ledgers_to(3);
    hand(1, 4);
    expect_shard_to_be_read_from(4);
}

TEST_F(CreditWithAddedLedgers, ARestartedHomeReadsAShardThatHasNotMovedYet) {
    add_ledgers_to(3);
    restart(0);
    if (cluster().leader(credit_home).index != 0) hand(credit_home, 0);
    expect_shard_to_be_read_from(1);
}

TEST_F(CreditWithAddedLedgers, ANewHomeReadsAShardWhoseLeaderHasNeverHeardOfIt) {
    add_ledgers_to(1);
    hand(credit_home, 1);
    expect_shard_to_be_read_from(0);
}

TEST_F(Credit, ASilentGatewaysShareShowsAsHeldAndNotAsUsed) {
    start();
    set(funds(margin_limit(150'010)));
    rest(0, order(fund_2, 1000, acme));
    world().run_for(1100ms);
    cluster().apply(Fault::pause, gateway_node(0));
    world().run_for(600ms);
    EXPECT_NEAR(to_double(use().open.margin), 15'000, 1);
    EXPECT_GT(to_double(use().held.margin), 10'000);
    cluster().apply(Fault::resume, gateway_node(0));
    world().run_for(300ms);
    EXPECT_EQ(use().held.margin, Money{});
}

TEST_F(Credit, ANewLeaderKnowsWhatAGatewayHoldsThatItCannotHear) {
    start();
    set(funds(daily_value(500'000)));
    rest(0, order(fund_2, 3000, acme));
    const NodeId leader = cluster().leader(credit_home);
    cluster().apply(Fault::pause, gateway_node(0));
    cluster().apply(Fault::kill, leader);
    world().run_for(400ms);
    EXPECT_NE(reason(1, order(fund_1, 2001, acme), 50ms), Reason::none);
    rest(1, order(fund_1, 700, acme));
    cluster().apply(Fault::resume, gateway_node(0));
    cluster().apply(Fault::start, leader);
    world().run_for(2s);
    expect_left(2, 1300, Reason::daily_value_limit);
}

TEST_F(Credit, TheLedgerRefusesACycleAndChangesNothing) {
    start();
    set(funds(daily_value(500'000)));
    command(credit_command({{"X", group, "Y"}, {"Y", group, "X"}}));
    EXPECT_TRUE(cluster().tool().given().back().is_rejected);
    expect_left(0, 5000, Reason::daily_value_limit);
}

}  // namespace
}  // namespace headroom::sim
