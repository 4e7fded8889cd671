// A gain that is in doubt hides no real loss, and hedges still net in a real crash.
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

TEST_F(BadPrint, AHedgeOnTheSameUnderlyingNets) {
    const AccountId hedged =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    blueprint.run_time = 2s;
    start();
    print(alfa, 60, 100ms);
    EXPECT_TRUE(may_spend(hedged));
}

TEST_F(BadPrint, ALongAndShortBookNetsInACrash) {
    const AccountId neutral =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    blueprint.run_time = 2s;
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.6, 100ms);
    world().run_for(300ms);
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
