// Names that have stopped ticking, or never have, while their market moves.
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

// Each stock is at 100 with a scan range of 10%, so a share at the market is charged about 10.
class QuietNames : public Scenario {
protected:
    QuietNames() {
        for (int index = 0; index < 8; ++index) banks.push_back(list("B"));
        for (int index = 0; index < 12; ++index) mines.push_back(list("M"));
        quiet_bank = list("B");
        put = blueprint.firm
                  .add(Instrument{"BPUT",
                                  "B",
                                  {.underlying = quiet_bank,
                                   .kind = InstrumentKind::put,
                                   .scan_range = 0.1,
                                   .strike = 100,
                                   .expiry_days = 30,
                                   .volatility = 0.3}})
                  .value();
    }

    InstrumentId list(const std::string& sector) {
        const auto id = static_cast<InstrumentId>(blueprint.firm.instruments().size());
        const Contract contract{
            .underlying = id, .scan_range = 0.1, .opening_price = price_near(100)};
        return blueprint.firm
            .add(Instrument{fmt::format("{}{}", sector, raw(id)), sector, contract})
            .value();
    }
    // The names go on ticking for half a second, to end at that factor.
    void slide(const Market::Underlyings& names, double factor) {
        cluster().market().move(names, factor, 500ms);
        world().run_for(600ms);
    }
    double charge(Order order, std::optional<double> price = {}) {
        if (price) order.price = price_near(*price);
        const Ticket& ticket = ask(0, order, 100ms);
        EXPECT_TRUE(ticket.approved());
        return to_double(ticket.answer.value_or(Answer{}).charge);
    }

    Market::Underlyings banks;
    Market::Underlyings mines;
    InstrumentId quiet_bank{};
    InstrumentId put{};
};

TEST_F(QuietNames, AWriterLosesTheMarginThatItsPutsWouldNeed) {
    Contract far = blueprint.firm.contract(put);
    far.strike = 85;
    far.expiry_days = 10;
    const InstrumentId far_put = blueprint.firm.add(Instrument{"FAR", "B", far}).value();
    const AccountId writer = add_account(blueprint.firm, 30'000, {{far_put, 0, -30'000}});
    start();
    cluster().market().move(banks, 0.9, 4s);
    world().run_for(5s);
    EXPECT_FALSE(ask(0, order(writer, 100, mines[0]), 100ms).approved());
}

// The estimate leaves 1,000, and the order needs 5,000.
TEST_F(QuietNames, AnEstimateOutlastsAPrintThatIsInDoubt) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{quiet_bank, 0, 1000}});
    blueprint.settings.gain_wait = 60s;
    start();
    cluster().market().move(banks, 0.9, 4s);
    world().run_for(5s);
    cluster().market().set(quiet_bank, price_near(108));
    EXPECT_FALSE(insist(0, order(holder, 500, mines[0]), 4s));
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    EXPECT_TRUE(insist(0, order(holder, 500, mines[0]), 2s));
}

// A holder of 1,000 has 19,000 of room, and each 1 that the stock falls takes 900.
class DoubtedEstimate : public QuietNames, public testing::WithParamInterface<double> {
protected:
    void SetUp() override {
        blueprint.settings.gain_wait = 60s;
        blueprint.settings.topology.shards = 1;
        start();
    }
    void fall_by(double factor) {
        cluster().market().move(banks, factor, 4s);
        world().run_for(5s);
    }
    void print(double price) {
        cluster().market().set(quiet_bank, price_near(price));
        world().run_for(2s);
    }
    bool spends(double amount) {
        const double each = 0.1 * to_double(order(holder, 1, banks[0]).price);
        return insist(0, order(holder, std::llround(amount / each), banks[0]), 1s) != nullptr;
    }
    void expect_room(double room) {
        EXPECT_FALSE(spends(room + 600));
        EXPECT_TRUE(spends(room - 600));
    }

    const AccountId holder = add_account(blueprint.firm, 19'000, {{quiet_bank, 0, 1000}});
};

TEST_P(DoubtedEstimate, LeavesTheRoomThatItHadBeforeAGoodPrint) {
    fall_by(0.9);
    print(GetParam());
    expect_room(10'000);
}

TEST_P(DoubtedEstimate, FollowsItsMarketOn) {
    fall_by(0.9);
    print(GetParam());
    fall_by(0.95);
    expect_room(5950);
}

TEST_P(DoubtedEstimate, OutlastsItsLeader) {
    fall_by(0.9);
    print(GetParam());
    fall_by(0.95);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    world().run_for(3s);
    expect_room(5950);
}

INSTANTIATE_TEST_SUITE_P(Prints, DoubtedEstimate, testing::Values(96, 104, 115, 130));

// The name trades on at 100 while its sector falls by a tenth, and only then stops.
class NameThatStayedPut : public DoubtedEstimate {
protected:
    void SetUp() override {
        DoubtedEstimate::SetUp();
        cluster().market().move(banks, 0.9, 4s);
        for (int tick = 0; tick < 60; ++tick, world().run_for(100ms))
            cluster().market().set(quiet_bank, price_near(100 + 0.01 * (tick % 2)));
    }
    void fail_over(Duration then = 6s) {
        const NodeId leader = cluster().leader(0);
        cluster().apply(Fault::kill, leader);
        cluster().apply(Fault::start, leader);
        world().run_for(then);
    }
};

TEST_F(NameThatStayedPut, GetsNoEstimateFromNewLeaders) {
    world().run_for(4s);
    fail_over(2s);
    fail_over();
    expect_room(19'000);
}

TEST_F(NameThatStayedPut, FollowsAFallDuringWhichTheLeaderIsLost) {
    world().run_for(4s);
    cluster().market().move(banks, 0.9, 1s);
    world().run_for(1s);
    fail_over();
    expect_room(10'000);
}

TEST_F(NameThatStayedPut, KeepsASmallLagThroughAChangeOfLeader) {
    fall_by(0.98);
    fail_over();
    fall_by(0.97);
    expect_room(14'550);
}

TEST_F(NameThatStayedPut, KnownIssueGetsNoEstimateIfItStopsJustAsTheLeaderIsLost) {
    fail_over();
    support::known_issue("new-leader-invents-estimate", spends(18'400),
                         {.right = true, .wrong = false});
}

// By the opening prices, it has made some of its sector's fall already.
TEST_F(DoubtedEstimate, ComesFromANewLeaderForANameThatHadFallenAlone) {
    cluster().market().move(Market::Underlyings{quiet_bank}, 0.98, 1s);
    world().run_for(6s);
    cluster().market().move(banks, 0.9, 1s);
    world().run_for(1s);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    world().run_for(6s);
    expect_room(8380);
}

TEST_F(DoubtedEstimate, ComesThoughTheLeaderIsLostAsTheMarketFalls) {
    cluster().market().move(banks, 0.9, 1s);
    world().run_for(1s);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    world().run_for(6s);
    expect_room(10'000);
}

TEST_F(QuietNames, ARestartedFeedThatFindsTheSameMoveDoesNotDoubleIt) {
    start();
    slide(banks, 0.9);
    cluster().apply(Fault::kill, Market::feed);
    cluster().apply(Fault::start, Market::feed);
    world().run_for(1s);
    cluster().market().move(banks, 1.0001);
    world().run_for(1s);
    slide(banks, 1.06 / 0.9);
    EXPECT_NEAR(charge(sale(roomy, 1, quiet_bank), 100), 16.6, 0.8);
}

TEST_F(DoubtedEstimate, BindsAWithdrawalAfterANightsRestart) {
    fall_by(0.9);
    command({.kind = CommandKind::close_day, .scope = Scope::firm});
    world().run_for(2s);
    cluster().apply(Fault::pause, Market::feed);
    for (const Fault fault : {Fault::kill, Fault::start}) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::ledger || node.role == Role::prices)
                cluster().apply(fault, node);
        }
    }
    world().run_for(4s);
    for (const double amount : {11'000, 9000}) {
        command({.kind = CommandKind::transfer,
                 .flag = 1,
                 .target = raw(holder),
                 .amount = money_below(-amount)});
        EXPECT_EQ(cluster().tool().given().back().is_rejected, amount > 10'000);
    }
    cluster().apply(Fault::resume, Market::feed);
    command({.kind = CommandKind::open_day, .scope = Scope::firm});
}

TEST_F(QuietNames, ARestartedFeedAddsToWhatANameWasBehind) {
    start();
    slide(banks, 1.1);
    for (const double price : {100.01, 100.0}) {
        cluster().market().set(quiet_bank, price_near(price));
        world().run_for(500ms);
    }
    slide(banks, 1 / 1.1);
    const double before = charge(order(roomy, 1, quiet_bank));
    cluster().apply(Fault::kill, Market::feed);
    cluster().apply(Fault::start, Market::feed);
    world().run_for(2s);
    slide(banks, 0.99);
    EXPECT_GT(charge(order(roomy, 1, quiet_bank)), before + 0.5);
}

TEST_F(DoubtedEstimate, IsFromTheLastPriceTooIfThatIsWorse) {
    fall_by(0.96);
    print(92);
    fall_by(0.92);
    expect_room(5170);
}

TEST_F(QuietNames, ANameThatHasNeverTickedIsChargedAsIfItMayHaveFollowedItsSector) {
    start();
    cluster().market().move(mines, 1.04, 500ms);
    slide(banks, 0.95);
    EXPECT_NEAR(charge(order(roomy, 1, quiet_bank), 100), 15, 0.4);
    EXPECT_NEAR(charge(order(roomy, 1, quiet_bank), 94), 10, 0.4);
    EXPECT_NEAR(charge(sale(roomy, 1, quiet_bank), 100), 10, 0.4);
    EXPECT_NEAR(charge(order(roomy, 1, banks[0]), 95), 9.5, 0.4);
}

TEST_F(QuietNames, SoIsAnOptionOnIt) {
    start();
    const Order sold = sale(roomy, 1, put);
    const double before = charge(sold);
    slide(banks, 0.95);
    const double guessed = charge(sold);
    cluster().market().move({quiet_bank}, 0.95);
    world().run_for(10ms);
    EXPECT_GT(guessed, 1.3 * before);
    EXPECT_NEAR(guessed, charge(sold), 0.02 * guessed);
}

TEST_F(QuietNames, AHaltedNameIsBehindOnlyByWhatHasMovedSinceAndNotOnceItTicks) {
    start();
    slide(banks, 1.05);
    const InstrumentId halted = banks.back();
    banks.pop_back();
    slide(banks, 1.03);
    EXPECT_NEAR(charge(sale(roomy, 1, halted), 105), 14, 0.5);
    cluster().market().move({halted}, 1.001);
    world().run_for(10ms);
    EXPECT_NEAR(charge(sale(roomy, 1, halted), 105.2), 10.5, 0.4);
}

TEST_F(QuietNames, AHaltedSectorFollowsTheWholeMarket) {
    start();
    slide(mines, 0.95);
    EXPECT_NEAR(charge(order(roomy, 1, banks[0]), 100), 15, 0.4);
}

TEST_F(QuietNames, NoSingleNameMovesAnother) {
    start();
    slide(banks, 1.001);
    slide({banks[0]}, 3);
    EXPECT_NEAR(charge(sale(roomy, 1, quiet_bank), 100), 10, 0.4);
}

TEST_F(QuietNames, AnOrderThatFitsOnlyAtTheLastPriceIsRefusedAndNotBlocked) {
    start();
    slide(banks, 0.95);
    EXPECT_EQ(reason(0, order(tight, 120, quiet_bank), 100ms), Reason::price_move);
    EXPECT_EQ(reason(0, order(tight, 80, quiet_bank), 100ms), Reason::none);
}

// At the guess, buying back at the last price loses in every scenario.
TEST_F(QuietNames, NorDoesAGuessProveThatAnOrderWouldDeepenADeficit) {
    const AccountId seller = add_account(blueprint.firm, -500, {{quiet_bank, 0, -1000}});
    start();
    slide(banks, 0.88);
    Order back = order(seller, 100, quiet_bank);
    back.price = price_near(100);
    EXPECT_EQ(reason(0, back), Reason::price_move);
    cluster().market().move({quiet_bank}, 1.0001);
    EXPECT_EQ(reason(0, back, 100ms), Reason::none);
}

// The holder has room for a fall of 3%, and the investor for any.
TEST_F(QuietNames, AHeldUpAgentIsTakenToBeMissingAGapWhileMostHaveYetToOpen) {
    const AccountId holder = add_account(blueprint.firm, 13'000, {{quiet_bank, 0, 1000}});
    start();
    cluster().gateway(0).set_agent_only_pause(true);
    const auto reason_when_held_up = [&](AccountId account) {
        EXPECT_EQ(reason(0, order(account, 1, delta)), Reason::none);
        world().pause(gateway_node(0));
        world().run_for(5ms);
        const Reason found = reason(0, order(account, 1, delta));
        world().resume(gateway_node(0));
        world().run_for(1ms);
        return found;
    };
    slide({delta}, 1.01);
    EXPECT_EQ(reason_when_held_up(holder), Reason::price_move);
    EXPECT_EQ(reason_when_held_up(investor), Reason::none);
    slide(cluster().market().underlyings(), 1.01);
    EXPECT_EQ(reason_when_held_up(holder), Reason::none);
}

TEST_F(QuietNames, AnAccountThatHoldsOneKeepsAllItsRoomForOthers) {
    const AccountId holder = add_account(blueprint.firm, 11'000, {{quiet_bank, 0, 1000}});
    start();
    slide(banks, 0.95);
    EXPECT_EQ(reason(0, order(holder, 100, banks[0]), 100ms), Reason::none);
}

// If it has followed the other banks, it has lost 10,000 of a limit of 8,000.
TEST_F(QuietNames, AHoldingThatHasStoppedTickingLeavesNoRoomButMakesNoDeficit) {
    const AccountId holder = add_account(blueprint.firm, 8000, {{quiet_bank, 0, 1000}});
    start();
    const Ticket& older = ask(0, order(holder, 100, mines[0]), 100ms);
    ASSERT_TRUE(older.approved());
    slide(banks, 0.9);
    world().run_for(5s);
    for (int tries = 0; tries < 3; ++tries) {
        const Ticket& more = ask(0, order(holder, 500, banks[0]), 100ms);
        EXPECT_EQ(more.answer.value_or(Answer{}).verdict, Verdict::refuse_unavailable);
    }
    EXPECT_EQ(detail(holder).row.deficit, 0);
    EXPECT_EQ(older.last_report, std::nullopt);
    cluster().market().move({quiet_bank}, 0.999);
    EXPECT_NE(insist(0, order(holder, 500, banks[0]), 2s), nullptr);
}

// A successor can't tell by itself that the name fell before its market did.
TEST_F(QuietNames, WhatAHaltedHoldingHasLostOutlastsItsLeader) {
    blueprint.settings.topology.shards = 1;
    const AccountId holder = add_account(blueprint.firm, 17'000, {{quiet_bank, 0, 1000}});
    start();
    cluster().market().move({quiet_bank}, 0.9);
    world().run_for(3s);
    slide(banks, 0.9);
    world().run_for(3s);
    const Order more = order(holder, 500, banks[0]);
    EXPECT_EQ(insist(0, more, 100ms), nullptr);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(insist(0, more, 5s), nullptr);
    cluster().market().move({quiet_bank}, 0.999);
    EXPECT_NE(insist(0, more, 2s), nullptr);
}

}  // namespace
}  // namespace headroom::sim
