// A gain that is in doubt hides no real loss, and hedges on one underlying still net.
#include "bad_print.h"

namespace headroom::sim {
namespace {

// The fall of 10% takes 8,800 of its room.
class HiddenFall : public BadPrint {
protected:
    const AccountId holder =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, 1000}});
};

TEST_F(HiddenFall, CountsAtOnceBesideADoubtedGain) {
    start();
    print(bravo, 80, 200ms);
    print(alfa, 90, 20ms);
    EXPECT_FALSE(may_spend(holder));
    world().run_for(3s);
    EXPECT_FALSE(may_spend(holder));
    EXPECT_EQ(reason(0, order(holder, 100, delta), 100ms), Reason::none);
}

TEST_F(HiddenFall, CountsThoughItIsInDoubtItself) {
    start();
    print(bravo, 120, 200ms);
    print(alfa, 70);
    EXPECT_FALSE(may_spend(holder));
}

TEST_F(HiddenFall, IsNotUndoneByAHighPrintOfTheSameName) {
    blueprint.run_time = 60s;
    start();
    print(alfa, 90, 200ms);
    print(alfa, 900, 0s);
    for (int turn = 0; turn < 10; ++turn) {
        world().run_for(200ms);
        EXPECT_FALSE(may_spend(holder)) << turn;
    }
    EXPECT_EQ(reason(0, order(holder, 100, delta), 100ms), Reason::none);
}

TEST_F(HiddenFall, NorIfTheLeaderChangesDuringThatPrint) {
    blueprint.run_time = 60s;
    start();
    print(alfa, 90, 200ms);
    print(alfa, 900, 200ms);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(insist(0, order(holder, 1000, delta), 3s), nullptr);
    EXPECT_EQ(reason(0, order(holder, 100, delta), 100ms), Reason::none);
}

// The fall is in doubt itself, and takes all of its room.
class LargeFall : public BadPrint {
protected:
    void fall_to(double price, double limit) {
        holder = add_account(blueprint.firm, limit, {{alfa, 0, 1000}});
        start();
        print(alfa, price, 200ms);
        EXPECT_FALSE(may_spend(holder));
    }
    bool ever_spends() { return insist(0, order(holder, 1000, delta), 3s) != nullptr; }

    AccountId holder{};
};

TEST_F(LargeFall, IsNotUndoneByAHighPrint) {
    blueprint.run_time = 60s;
    fall_to(72, 30'000);
    print(alfa, 720, 0s);
    EXPECT_FALSE(ever_spends());
}

TEST_F(LargeFall, NorInPartByAPrintThatIsStillLowUntilThatHasLasted) {
    blueprint.run_time = 1s;
    fall_to(40, 55'000);
    print(alfa, 70, 0s);
    EXPECT_FALSE(ever_spends());
    world().run_for(gain_wait);
    EXPECT_TRUE(ever_spends());
}

TEST_F(LargeFall, NorIfItCameInTwoJumps) {
    holder = add_account(blueprint.firm, 45'000, {{alfa, 0, 1000}});
    blueprint.run_time = 60s;
    start();
    for (const double price : {74, 50, 150}) print(alfa, price, 200ms);
    EXPECT_FALSE(ever_spends());
    EXPECT_NEAR(charge(order(roomy, 1), 150), 100 + 6 + 24, 0.01);
}

TEST_F(LargeFall, NorIfAWildPrintCameBeforeIt) {
    holder = add_account(blueprint.firm, 45'000, {{alfa, 0, 1000}});
    blueprint.run_time = 60s;
    start();
    for (const double price : {750, 50, 150}) print(alfa, price, 200ms);
    EXPECT_FALSE(ever_spends());
}

TEST_F(LargeFall, NorIfTheLeaderChangesDuringThatPrint) {
    blueprint.run_time = 60s;
    fall_to(72, 30'000);
    print(alfa, 720, 200ms);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::start, leader);
    EXPECT_FALSE(ever_spends());
    print(alfa, 100, 0s);
    EXPECT_TRUE(ever_spends());
}

TEST_F(BadPrint, APrintThatHasComeBackToAnEarlierJumpIsForgotten) {
    const AccountId seller = add_account(blueprint.firm, 10'000, {{alfa, 0, -1000}});
    blueprint.run_time = 60s;
    start();
    print(alfa, 72, 200ms);
    print(alfa, 720, 200ms);
    print(alfa, 72);
    EXPECT_TRUE(insist(0, order(seller, 1000, delta), 500ms));
}

TEST_F(BadPrint, AHedgeOnTheSameUnderlyingNets) {
    const AccountId hedged =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    blueprint.run_time = 2s;
    start();
    print(alfa, 60, 100ms);
    EXPECT_TRUE(may_spend(hedged));
}

TEST_F(BadPrint, ALongAndShortBookNetsOnceACrashIsConfirmed) {
    const AccountId neutral =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    blueprint.run_time = 2s;
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.6, 100ms);
    world().run_for(300ms);
    EXPECT_FALSE(may_spend(neutral));
    confirm(200ms);
    EXPECT_TRUE(may_spend(neutral));
}

// The crash takes nearly all of its room. At the print its calls would be worth tens of thousands.
TEST_F(BadPrint, ACrashOfTheWholeMarketLendsABadVolatilityNoCredit) {
    const AccountId holder =
        add_account(blueprint.firm, 21'000, {{delta, 0, 1000}, {alfa_call, 0, 200}});
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.7, 100ms);
    world().run_for(200ms);
    EXPECT_FALSE(may_spend(holder));
    print(alfa_call, 3, 0s);
    for (int turn = 0; turn < 10; ++turn) {
        world().run_for(500ms);
        EXPECT_FALSE(may_spend(holder)) << turn;
    }
}

// At the volatility that had lasted its calls are next to worthless, and lend no slack.
class WildCrash : public BadPrint {
protected:
    void crash() {
        start();
        cluster().market().move({alfa, bravo, corn, delta}, 0.75, 100ms);
        print(alfa_call, 1);
    }
};

TEST_F(WildCrash, AHolderSellsItsCallsOnceItIsConfirmed) {
    const AccountId holder = add_account(blueprint.firm, 5'000, {{alfa_call, 0, 100}});
    crash();
    confirm();
    EXPECT_EQ(reason(0, closing(holder, 100, alfa_call), 500ms), Reason::none);
}

TEST_F(WildCrash, OrAPartAtATimeAndThenTradesOn) {
    const AccountId holder = add_account(blueprint.firm, 5'000, {{alfa_call, 0, 100}});
    crash();
    EXPECT_EQ(reason(0, order(holder, 10, delta), 100ms), Reason::none);
    confirm();
    for (std::uint32_t gateway = 0; gateway < 2; ++gateway) {
        EXPECT_EQ(reason(gateway, filling(closing(holder, 50, alfa_call)), 500ms), Reason::none);
        world().run_for(1s);
    }
    EXPECT_EQ(position(holder, alfa_call), 0);
    EXPECT_EQ(reason(0, order(holder, 10, delta), 100ms), Reason::none);
}

TEST_F(WildCrash, ItsCallsLendNoSlackThoughItTriesToSellThem) {
    const AccountId holder = add_account(blueprint.firm, 1'000, {{alfa_call, 0, 100}});
    crash();
    const Order short_sale = sale(holder, 250, delta);
    EXPECT_FALSE(insist(0, short_sale, 200ms));
    Order fleeting = closing(holder, 100, alfa_call);
    fleeting.price = price_near(1.5);
    fleeting.handling.time_in_force = TimeInForce::immediate_or_cancel;
    EXPECT_EQ(verdict_of(reason(0, fleeting, 500ms)), Verdict::refuse_unavailable);
    EXPECT_FALSE(insist(0, short_sale, 1s));
    EXPECT_EQ(reason(0, sale(holder, 10, delta), 100ms), Reason::none);
}

TEST_F(BadPrint, ACloseThatFitsAnywayHoldsUpNoOtherOrder) {
    const AccountId holder = add_account(blueprint.firm, 9500, {{alfa_call, 0, 80}});
    start();
    print(alfa, 140, 1s);
    Order close = closing(holder, 80, alfa_call);
    close.price = price_near(model::value_of(blueprint.firm.contract(alfa_call), price_near(140)));
    ASSERT_EQ(reason(0, close, 500ms), Reason::none);
    world().run_for(500ms);
    EXPECT_EQ(reason(0, order(holder, 1, delta), 500ms), Reason::none);
}

TEST_F(BadPrint, AWriterThatTriesToCloseIsRunBeforeIdleHolders) {
    AccountId writer{};
    for (int each = 0; each < 60; ++each)
        writer = add_account(blueprint.firm, 3000, {{alfa_call, 0, -100}});
    blueprint.run_time = 1s;
    start();
    print(alfa, 140, 200ms);
    confirm(0s);
    Order close = order(writer, 100, alfa_call);
    close.closes = true;
    close.price = price_near(model::value_of(blueprint.firm.contract(alfa_call), price_near(140)));
    EXPECT_TRUE(insist(0, close, 3s));
}

TEST_F(BadPrint, PutsHedgeACrashInWhichVolatilityJumps) {
    const AccountId hedged =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.6, 100ms);
    print(alfa_put, 0.9, 300ms);
    EXPECT_TRUE(may_spend(hedged));
}

}  // namespace
}  // namespace headroom::sim
