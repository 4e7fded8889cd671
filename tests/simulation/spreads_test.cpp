// Spreads in a whole cluster: what fits, what is booked, and what ends them.
#include "protocol/spread.h"
#include "scenario.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class Spreads : public Scenario {
protected:
    static constexpr InstrumentId acme{0}, call_100{1}, call_105{2}, put_95{3}, put_90{4};
    static constexpr InstrumentId march{5}, april{6};
    static constexpr AccountId small{2};     // Equity of 3,000.
    static constexpr AccountId holder{3};    // The same, with ten call spreads.
    static constexpr AccountId calendar{4};  // Room of 500 beside 40 calendars.
    static constexpr Price debit{1'920'000};

    Spreads() {
        Reference& firm = blueprint.firm = {};
        const auto add = [&](const char* symbol, const char* sector, const Contract& contract) {
            EXPECT_TRUE(firm.add(Instrument{symbol, sector, contract}));
        };
        const auto option = [](InstrumentKind kind, double strike) {
            return Contract{.kind = kind,
                            .multiplier = 100,
                            .scan_range = 0.15,
                            .strike = strike,
                            .expiry_days = 39,
                            .volatility = 0.3};
        };
        const auto crude = [](double price) {
            return Contract{.kind = InstrumentKind::future,
                            .multiplier = 1000,
                            .scan_range = 0.08,
                            .opening_price = price_near(price)};
        };
        add("ACME", "tools", {.scan_range = 0.15, .opening_price = price_near(100)});
        add("C100", "tools", option(InstrumentKind::call, 100));
        add("C105", "tools", option(InstrumentKind::call, 105));
        add("P95", "tools", option(InstrumentKind::put, 95));
        add("P90", "tools", option(InstrumentKind::put, 90));
        add("CLH7", "crude", crude(78.5));
        add("CLJ7", "crude", crude(78.9));
        add_account(firm, 1e9);
        add_account(firm, 1e9);
        add_account(firm, 3000);
        add_account(firm, 1111, {{call_100, 0, 10}, {call_105, 0, -10}});
        add_account(firm, 500, {{march, 0, 40}, {april, 0, -40}});
        blueprint.settings.topology.exchanges = 1;
    }

    // It buys the first and sells the second.
    std::vector<Order> pair(AccountId account, Quantity lots, InstrumentId bought = call_100,
                            InstrumentId sold = call_105) {
        return {order(account, lots, bought), sale(account, lots, sold)};
    }
    static std::vector<Order> filled(std::vector<Order> legs, Quantity lots) {
        for (Order& leg : legs) leg.venue_data = venue::fill_after(1000, lots);
        return legs;
    }
    static std::vector<Order> to_close(std::vector<Order> legs) {
        for (Order& leg : legs) leg.closes = true;
        return legs;
    }
    // Every leg must get the same.
    Reason verdict(const std::vector<Order>& legs, Price net, std::uint32_t gateway = 0) {
        sent = cluster().gateway(gateway).send_spread(legs, net);
        EXPECT_TRUE(world().run_until([&] { return sent.back()->answer.has_value(); }, 2s));
        for (const Ticket* leg : sent) EXPECT_EQ(answer_of(leg).reason, answer_of(sent[0]).reason);
        return answer_of(sent[0]).reason;
    }
    static Answer answer_of(const Ticket* leg) { return leg->answer.value_or(Answer{}); }
    void cancel_leg(std::size_t leg) {
        cluster().gateway(0).cancel(answer_of(sent[leg]).token);
        world().run_for(100ms);
    }
    void expect_no_deficit() {
        for (const std::string& alert : cluster().alerts())
            EXPECT_EQ(alert.find("deficit"), std::string::npos) << alert;
    }

    std::vector<const Ticket*> sent;
};

class SpreadsByLoans : public Spreads, public testing::WithParamInterface<bool> {
protected:
    SpreadsByLoans() {
        if (GetParam()) blueprint.post = PostalService{.delay_max = 15us};
    }
};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutLenders, SpreadsByLoans, testing::Bool());

TEST_P(SpreadsByLoans, FifteenCallSpreadsFitIn3000AndSixteenDoNot) {
    start();
    EXPECT_EQ(reason(0, order(small, 10, call_100), 500ms), Reason::no_headroom);
    EXPECT_EQ(verdict(pair(small, 16), debit), Reason::no_headroom);
    ASSERT_EQ(verdict(pair(small, 15), debit), Reason::none);
    EXPECT_EQ(answer_of(sent[0]).worst_price.micros - answer_of(sent[1]).worst_price.micros,
              debit.micros);
    for (const std::uint32_t gateway : {0U, 1U}) {
        EXPECT_NE(verdict(pair(small, 1), debit, gateway), Reason::none);
        EXPECT_EQ(verdict(pair(small, 2), debit, gateway), Reason::no_headroom);
    }
    world().run_for(8s);
    EXPECT_EQ(open_orders(), 2U);
    expect_no_deficit();
}

TEST_P(SpreadsByLoans, AHolderClosesWithOneOrderAtANegativePrice) {
    start();
    EXPECT_EQ(reason(0, closing(holder, 10, call_100), 500ms), Reason::no_headroom);
    const Price credit{-debit.micros};
    EXPECT_EQ(verdict(to_close(pair(holder, 11, call_105, call_100)), credit), Reason::would_open);
    ASSERT_EQ(verdict(filled(to_close(pair(holder, 10, call_105, call_100)), 10), credit),
              Reason::none);
    world().run_for(1s);
    EXPECT_EQ(position(holder, call_100), 0);
    EXPECT_EQ(position(holder, call_105), 0);
    expect_no_deficit();
}

TEST_P(SpreadsByLoans, FortyCalendarsCloseTogetherButNotApart) {
    start();
    EXPECT_EQ(reason(0, closing(calendar, 40, march), 500ms), Reason::no_headroom);
    EXPECT_EQ(verdict(pair(calendar, 1, march, april), price_near(-0.4)), Reason::no_headroom);
    ASSERT_EQ(verdict(filled(to_close(pair(calendar, 40, april, march)), 40), price_near(0.4)),
              Reason::none);
    world().run_for(1s);
    EXPECT_EQ(position(calendar, march), 0);
    EXPECT_EQ(position(calendar, april), 0);
    expect_no_deficit();
}

TEST_F(Spreads, AFillOfFourBooksBothLegsAndTheRestFreesItsRoom) {
    blueprint.policies.slice_max = 1;
    start();
    ASSERT_EQ(verdict(filled(pair(small, 15), 4), debit), Reason::none);
    world().run_for(100ms);
    EXPECT_EQ(position(small, call_100), 4);
    EXPECT_EQ(position(small, call_105), -4);
    EXPECT_EQ(open_orders(), 0U);
    EXPECT_EQ(verdict(pair(small, 12), debit), Reason::no_headroom);
    EXPECT_EQ(verdict(pair(small, 11), debit), Reason::none);
    expect_no_deficit();
}

TEST_F(Spreads, ANetPriceThroughTheMarketIsPaidFor) {
    start();
    EXPECT_EQ(verdict(pair(small, 15), price_near(2.1)), Reason::no_headroom);
    EXPECT_EQ(verdict(pair(small, 14), price_near(2.1)), Reason::none);
}

TEST_F(Spreads, TheCollarIsOnTheNetPrice) {
    start();
    command({.kind = CommandKind::set_controls, .controls = {.price_collar = 0.1}});
    EXPECT_EQ(verdict(pair(roomy, 1), price_near(2.15)), Reason::price_collar);
    EXPECT_EQ(verdict(pair(roomy, 1), price_near(2.1)), Reason::none);
    EXPECT_EQ(verdict(pair(roomy, 1, call_105, call_100), price_near(-1.7)), Reason::price_collar);
    EXPECT_EQ(verdict(pair(roomy, 1, call_105, call_100), price_near(-9)), Reason::none);
}

TEST_F(Spreads, AnIronCondorNeedsOnlyItsWorseSideAndIsBookedWhole) {
    blueprint.policies.slice_max = 1;
    start();
    const auto condor = [&](Quantity lots) {
        return std::vector{order(small, lots, put_90), sale(small, lots, put_95),
                           sale(small, lots, call_100), order(small, lots, call_105)};
    };
    EXPECT_EQ(verdict(condor(20), price_near(-3.1)), Reason::no_headroom);
    EXPECT_EQ(verdict(filled(condor(15), 15), price_near(-3.1)), Reason::none);
    world().run_for(100ms);
    EXPECT_EQ(position(small, put_95), -15);
}

TEST_F(Spreads, CancellingAnyLegEndsThemAllAndFreesTheRoom) {
    start();
    for (const std::size_t leg : {0U, 1U}) {
        ASSERT_EQ(verdict(pair(small, 15), debit), Reason::none);
        cancel_leg(leg);
        EXPECT_EQ(open_orders(), 0U);
        for (const Ticket* each : sent) EXPECT_EQ(each->last_report, ReportKind::cancelled);
    }
}

TEST_F(Spreads, NoLegIsAmended) {
    start();
    ASSERT_EQ(verdict(pair(roomy, 5), debit), Reason::none);
    const Ticket& amend = cluster().gateway(0).amend(*sent[0], order(roomy, 1, call_100));
    world().run_for(100ms);
    EXPECT_EQ(amend.last_report, ReportKind::amend_rejected);
    EXPECT_EQ(open_orders(), 2U);
}

TEST_F(Spreads, ALegThatTheExchangeRejectsTakesTheOthersWithIt) {
    start();
    for (const std::size_t leg : {0U, 1U}) {
        std::vector<Order> legs = filled(pair(small, 15), 15);
        legs[leg].venue_data = venue::pack({venue::Fate::reject});
        ASSERT_EQ(verdict(legs, debit), Reason::none);
        world().run_for(100ms);
        for (const Ticket* each : sent) EXPECT_EQ(each->last_report, ReportKind::rejected);
    }
    EXPECT_EQ(position(small, call_100), 0);
}

TEST_F(Spreads, OneLegThatBreaksARuleBlocksThemAll) {
    start();
    command({.kind = CommandKind::restrict, .flag = 1, .target = raw(call_105)});
    EXPECT_EQ(verdict(pair(roomy, 1), debit), Reason::restricted);
    EXPECT_EQ(verdict(pair(roomy, 1, call_105, call_100), debit), Reason::restricted);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(Spreads, WhatIsNoSpreadIsBlocked) {
    start();
    EXPECT_EQ(verdict(pair(roomy, 1, call_100, call_100), debit), Reason::invalid_order);
    EXPECT_EQ(verdict(pair(roomy, 1, call_100, march), debit), Reason::invalid_order);
    EXPECT_EQ(verdict(pair(roomy, 1), market_price), Reason::invalid_order);
    EXPECT_EQ(verdict({order(roomy, 1, call_100), sale(small, 1, call_105)}, debit),
              Reason::invalid_order);
    EXPECT_EQ(verdict({order(roomy, 150, acme), sale(roomy, 1, call_105)}, price_near(148)),
              Reason::invalid_order);
    EXPECT_EQ(verdict({order(roomy, 100, acme), sale(roomy, 1, call_105)}, price_near(98)),
              Reason::none);
}

TEST_F(Spreads, ALegWhoseOthersNeverComeIsRefused) {
    start();
    Order first = order(roomy, 1, call_100);
    first.handling = as_leg({}, 0, 2);
    EXPECT_EQ(reason(0, first), Reason::deadline_passed);
    first.handling = as_leg({}, 1, 2);
    EXPECT_EQ(reason(0, first), Reason::invalid_order);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(Spreads, UnderAStricterSettingAllLegsAreHeldAndReleasedTogether) {
    blueprint.settings.answer_when = AnswerWhen::saved;
    start();
    ASSERT_EQ(verdict(filled(pair(small, 15), 15), debit), Reason::none);
    world().run_for(100ms);
    EXPECT_EQ(position(small, call_105), -15);
}

TEST_F(Spreads, ADeadGatewaysSpreadIsNoDeficitAndFillsWhole) {
    start();
    std::vector<Order> legs = pair(small, 15);
    for (Order& leg : legs) leg.venue_data = venue::fill_after(12'000'000, 15);
    ASSERT_EQ(verdict(legs, debit), Reason::none);
    world().run_for(100ms);
    cluster().apply(Fault::kill, gateway_node(0));
    world().run_for(10s);
    EXPECT_EQ(open_orders(), 2U);
    EXPECT_NE(verdict(pair(small, 1), debit, 1), Reason::none);
    world().run_for(3s);
    EXPECT_EQ(position(small, call_105), -15);
    expect_no_deficit();
    cluster().apply(Fault::start, gateway_node(0));
}

// Ten spreads need 1,892 of the 3,000, and each share that is bought 15.
TEST_F(Spreads, ADeadGatewaysSpreadTakesNoMoreRoomUnderAnyLeader) {
    start();
    ASSERT_EQ(verdict(pair(small, 10), debit), Reason::none);
    world().run_for(100ms);
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(small));
    for (const NodeId node : {gateway_node(0), leader}) {
        cluster().apply(Fault::kill, node);
        world().run_for(5s);
        EXPECT_NEAR(to_double(detail(small).row.exposure), 1892, 1);
        EXPECT_NE(reason(1, order(small, 76, acme), 500ms), Reason::none);
        const Ticket& fits = ask(1, order(small, 70, acme), 500ms);
        ASSERT_TRUE(fits.approved());
        cluster().gateway(1).cancel(answer_of(&fits).token);
        cluster().apply(Fault::start, node);
    }
}

TEST_F(Spreads, ADeadGatewaysOrdersAreNotNettedOnceItsSpreadHasFilled) {
    const AccountId trader = add_account(blueprint.firm, 30'000);
    start();
    std::vector<Order> legs = pair(trader, 10);
    for (Order& leg : legs) {
        ASSERT_EQ(reason(0, leg, 500ms), Reason::none);
        leg.venue_data = venue::fill_after(6'000'000, 10);
    }
    ASSERT_EQ(verdict(legs, debit), Reason::none);
    world().run_for(100ms);
    cluster().apply(Fault::kill, gateway_node(0));
    world().run_for(10s);
    ASSERT_EQ(position(trader, call_100), 10);
    EXPECT_GT(to_double(detail(trader).row.limit - detail(trader).row.exposure), 10'000);
    EXPECT_NE(reason(1, sale(trader, 1700, acme), 500ms), Reason::none);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(Spreads, ANetPriceFarFromTheMarketGivesNoLegAPriceBelowZero) {
    start();
    for (const double net : {25.0, -25.0}) {
        ASSERT_EQ(verdict(pair(roomy, 1), price_near(net)), Reason::none);
        EXPECT_EQ(answer_of(sent[0]).worst_price.micros - answer_of(sent[1]).worst_price.micros,
                  price_near(net).micros);
        for (const Ticket* leg : sent) EXPECT_GT(answer_of(leg).worst_price, Price{});
    }
    EXPECT_EQ(verdict({order(roomy, 1, call_100), order(roomy, 1, put_95)}, price_near(-1)),
              Reason::invalid_order);
}

// As `headroom init` has it: two exchanges, and no instrument names one.
TEST_F(Spreads, KnownIssueTwoOptionsOfOneStockTradeTogetherInADefaultCluster) {
    blueprint.settings.topology.exchanges = Topology{}.exchanges;
    start();
    support::known_issue("legs-on-two-exchanges", verdict(pair(small, 1), debit) == Reason::none,
                         {.right = true, .wrong = false});
}

TEST_F(Spreads, AWithdrawalCancelsTheSpreadThatNoLongerFits) {
    start();
    ASSERT_EQ(verdict(pair(small, 10), debit), Reason::none);
    ASSERT_EQ(verdict(pair(small, 5), debit), Reason::none);
    command({.kind = CommandKind::transfer, .target = raw(small), .amount = money_below(-500)});
    world().run_for(10s);
    EXPECT_EQ(open_orders(), 2U);
    for (const Ticket* each : sent) EXPECT_EQ(each->last_report, ReportKind::cancelled);
}

// One month falls alone, which no scenario has, so the open calendar comes to lose far more.
TEST_F(Spreads, AnOpenCalendarIsMarkedWhenOneMonthMoves) {
    const AccountId trader = add_account(blueprint.firm, 60'000);
    start();
    ASSERT_EQ(verdict(pair(trader, 5, march, april), price_near(-0.4)), Reason::none);
    ASSERT_EQ(verdict(pair(trader, 1, march, april), price_near(-0.4)), Reason::none);
    cluster().market().move({march}, 0.9, 2s);
    world().run_for(3s);
    EXPECT_NE(verdict(pair(trader, 2, march, april), price_near(-8.25)), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
