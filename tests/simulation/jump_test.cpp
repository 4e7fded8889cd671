// A loss counts at once, and a large, sudden gain only once it has lasted or is confirmed.
#include "scenario.h"

namespace headroom::sim {
namespace {

constexpr Duration gain_wait = 20s;

class Jump : public Scenario {
protected:
    Jump() { blueprint.settings.gain_wait = gain_wait; }

    void print(double price, Duration then = 6s) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(then);
    }
    double limit(AccountId account) { return to_double(detail(account).row.limit); }
    // It needs about 12,000.
    bool may_spend(AccountId account) {
        return reason(0, order(account, 1000, delta), 100ms) == Reason::none;
    }
};

TEST_F(Jump, ABadPrintIsNoRoomAndItsEndGivesTheLosersTheirsBack) {
    const AccountId seller = add_account(blueprint.firm, 3000, {{alfa, 0, -1000}});
    start();
    print(1);
    EXPECT_NEAR(limit(seller), 3000, 1);
    EXPECT_FALSE(may_spend(seller));
    EXPECT_NE(reason(0, order(geared, 10, delta), 100ms), Reason::none);
    print(100, 100ms);
    EXPECT_EQ(reason(0, order(geared, 10, delta), 100ms), Reason::none);
    EXPECT_NEAR(limit(geared), 3000, 1);
}

TEST_F(Jump, AGainIsRoomOnceItHasLasted) {
    start();
    print(140, gain_wait - 1s);
    EXPECT_FALSE(may_spend(geared));
    world().run_for(6s);
    EXPECT_TRUE(may_spend(geared));
}

TEST_F(Jump, ANewLeaderDoubtsItToo) {
    blueprint.settings.topology.shards = 1;
    start();
    print(140, 1s);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    world().run_for(8s);
    EXPECT_FALSE(may_spend(geared));
    cluster().apply(Fault::start, leader);
}

TEST_F(Jump, AnOperatorNeedNotWait) {
    start();
    print(140, 1s);
    command({.kind = CommandKind::restrict, .flag = raw(Restriction::none), .target = raw(alfa)});
    world().run_for(5s);
    EXPECT_TRUE(may_spend(geared));
}

// The audit knows only the first edition.
class RevisedJump : public Jump {
protected:
    void TearDown() override {}

    Command revising_alfa(Price price) {
        Contract contract = blueprint.firm.contract(alfa);
        contract.scan_range = 0.11;
        contract.opening_price = price;
        return {
            .kind = CommandKind::revise,
            .revision = {{.extent = blueprint.firm.extent(), .contracts = {{alfa, 0, contract}}}}};
    }
};

TEST_F(RevisedJump, AChangeOfContractsLetsNoBadPrintIn) {
    start();
    print(140, 1s);
    command(revising_alfa(price_near(100)));
    world().run_for(6s);
    EXPECT_FALSE(may_spend(geared));
    print(100);
    EXPECT_NEAR(limit(geared), 4000, 1);
}

TEST_F(RevisedJump, NorDoesOneOvernight) {
    start();
    command({.kind = CommandKind::close_day});
    print(140, 1s);
    command(revising_alfa(price_near(100)));
    command({.kind = CommandKind::open_day});
    world().run_for(6s);
    EXPECT_FALSE(may_spend(geared));
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(geared));
}

TEST_F(RevisedJump, APriceThatTheChangeStatesIsNoJump) {
    start();
    print(140, 1s);
    command(revising_alfa(price_near(140)));
    world().run_for(6s);
    EXPECT_TRUE(may_spend(geared));
}

TEST_F(RevisedJump, AStatedPriceThatTheMarketHadLeftIsDoubtedLater) {
    const AccountId holder = add_account(blueprint.firm, 29'000, {{alfa, 0, 1000}});
    start();
    print(70, 1s);
    command(revising_alfa(price_near(101)));
    world().run_for(gain_wait + 3s);
    ASSERT_FALSE(may_spend(holder));
    print(101);
    EXPECT_FALSE(may_spend(holder));
}

class PriceStatedAtNight : public RevisedJump, public testing::WithParamInterface<bool> {};

TEST_P(PriceStatedAtNight, IsBelievedWhenTheFeedStartsWithIt) {
    blueprint.settings.topology.shards = 1;
    start();
    command({.kind = CommandKind::close_day});
    world().run_for(100ms);
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(1s);
    Command load = revising_alfa(price_near(130));
    load.revision[0].starts_day = 1;
    command(load);
    world().run_for(3s);
    for (const NodeId node : world().nodes()) {
        if (node.role != Role::ledger || !GetParam()) continue;
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    print(130, 2s);
    cluster().apply(Fault::resume, Market::feed);
    command({.kind = CommandKind::open_day});
    world().run_for(3s);
    EXPECT_TRUE(may_spend(geared));
}

INSTANTIATE_TEST_SUITE_P(WithRestart, PriceStatedAtNight, testing::Bool());

TEST_F(RevisedJump, ANewFeedThatBeginsAtTheStatedPriceLeavesTheOldCloseInNoDoubt) {
    const AccountId seller = add_account(blueprint.firm, 3000, {{alfa, 0, -1000}});
    start();
    print(100.01, 1s);
    command({.kind = CommandKind::close_day});
    cluster().apply(Fault::kill, Market::feed);
    world().run_for(1s);
    command(revising_alfa(price_near(94)));
    command({.kind = CommandKind::open_day});
    cluster().market().set(alfa, price_near(94));
    cluster().apply(Fault::start, Market::feed);
    EXPECT_TRUE(insist(0, order(seller, 1000, delta), 5s));
}

TEST_F(RevisedJump, ASplitsPriceIsBelievedAfterARestart) {
    blueprint.settings.topology.shards = 1;
    start();
    command({.kind = CommandKind::close_day});
    Command split = revising_alfa(price_near(1000));
    split.revision[0].splits = {{alfa, 1, 10, 0, price_near(1000)}};
    split.revision[0].awaited = {awaiting(alfa, price_near(100), price_near(1000))};
    command(split);
    for (const NodeId node : world().nodes()) {
        if (node.role != Role::ledger && node.role != Role::gateway) continue;
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    world().run_for(4s);
    command({.kind = CommandKind::open_day});
    print(1000, 3s);
    Order bid = order(investor, 500);
    bid.price = price_near(1000);
    EXPECT_TRUE(insist(0, bid, 500ms));
}

// Ten shares become one. The old shares' price is no part of the doubt, and the stated one is.
class FirstPriceAfterASplit : public RevisedJump, public testing::WithParamInterface<double> {};

TEST_P(FirstPriceAfterASplit, IsJudgedAgainstTheStatedOne) {
    start();
    command({.kind = CommandKind::close_day});
    Command split = revising_alfa(price_near(1000));
    split.revision[0].splits = {{alfa, 1, 10, 0, price_near(1000)}};
    split.revision[0].awaited = {awaiting(alfa, price_near(100), price_near(1000))};
    command(split);
    command({.kind = CommandKind::open_day});
    print(GetParam(), 3s);
    EXPECT_FALSE(insist(0, order(geared, 1000, delta), 2s));
    EXPECT_TRUE(insist(0, order(geared, 400, delta), 1s));
}

INSTANTIATE_TEST_SUITE_P(Prices, FirstPriceAfterASplit, testing::Values(1100, 1200));

TEST_F(RevisedJump, StopsNoAccountThatHasNoRunAndCanAffordIt) {
    const AccountId rich = add_account(blueprint.firm, 1e6, {{alfa, 0, 1000}});
    start();
    print(128, 1s);
    Contract contract = blueprint.firm.contract(alfa);
    contract.scan_range = 0.11;
    command(
        {.kind = CommandKind::revise,
         .revision = {{.extent = blueprint.firm.extent(), .contracts = {{alfa, 0, contract}}}}});
    EXPECT_TRUE(insist(0, order(rich, 10, delta), 3s));
}

TEST_F(RevisedJump, ASplitLeavesTheRunsFiguresOnShowUntilItsFirstPrice) {
    start();
    command({.kind = CommandKind::close_day});
    Command split = revising_alfa(price_near(1000));
    split.revision[0].splits = {{alfa, 1, 10, 0, price_near(1000)}};
    split.revision[0].awaited = {awaiting(alfa, price_near(100), price_near(1000))};
    command(split);
    world().run_for(2s);
    EXPECT_NEAR(to_double(detail(investor).row.room), 100'000, 1);
    command({.kind = CommandKind::open_day});
    print(1000, 3s);
}

TEST_F(RevisedJump, AStockThatHasTradedOnItsExDateIsKnownAfterARestartOfEverything) {
    blueprint.settings.topology.shards = 1;
    start();
    command({.kind = CommandKind::close_day});
    Command load = revising_alfa(price_near(95));
    load.revision[0].contracts[0].contract.strike = 100;
    command(load);
    command({.kind = CommandKind::open_day});
    const auto outlived = [&] { return cluster().tool().shard(0).value_or(ShardView{}).outlived; };
    for (const double price : {100.25, 95.0}) print(price, 100ms);
    EXPECT_TRUE(outlived().empty());
    for (const double price : {97.0, 100.6}) print(price, 100ms);
    cluster().apply(Fault::pause, Market::feed);
    for (const NodeId node : world().nodes()) {
        if (node.role != Role::ledger && node.role != Role::prices) continue;
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    world().run_for(3s);
    EXPECT_EQ(outlived(), std::vector{alfa});
}

// The feed hears of a load only at its next poll, or much later if it can't reach the ledgers.
TEST_F(RevisedJump, AHolderThatHasItsDividendWaitsUntilTheFeedHasDroppedTheOldClose) {
    const AccountId holder = add_account(blueprint.firm, 5000, {{alfa, 0, 1000}});
    start();
    command({.kind = CommandKind::close_day});
    Command load = revising_alfa(price_near(90));
    load.revision[0].contracts[0].contract.strike = 100;
    load.revision[0].adjustments = {{holder, money_below(10'000)}};
    command(load);
    command({.kind = CommandKind::open_day});
    world().run_for(6s);
    EXPECT_FALSE(may_spend(holder));
    EXPECT_EQ(reason(0, order(tight, 1, delta), 100ms), Reason::none);
    print(90, 200ms);
    EXPECT_NEAR(to_double(detail(holder).row.equity), 17'000, 1);
    EXPECT_EQ(reason(0, order(holder, 1, delta), 100ms), Reason::none);
}

// It has passed a trade on that no ledger saw, and is back at the old close.
TEST_F(RevisedJump, NoHolderWaitsForAFeedThatHasHeardOfTheDividend) {
    const AccountId holder = add_account(blueprint.firm, 5000, {{alfa, 0, 100}});
    start();
    command({.kind = CommandKind::close_day});
    Command load = revising_alfa(price_near(99));
    load.revision[0].contracts[0].contract.strike = 100;
    command(load);
    command({.kind = CommandKind::open_day});
    for (const double price : {99.0, 100.0}) print(price, 200ms);
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(),
                           .edition = 1,
                           .adjustments = {{holder, money_below(-100), {{alfa, 0, 1}}}}}}});
    world().run_for(3s);
    EXPECT_EQ(reason(0, order(holder, 1, delta), 100ms), Reason::none);
}

TEST_F(RevisedJump, ThePriceOfFilesThatAreThenCorrectedIsNoTrade) {
    start();
    command({.kind = CommandKind::close_day});
    std::uint32_t edition = 0;
    for (const double price : {95.0, 95.01}) {
        Command load = revising_alfa(price_near(price));
        load.revision[0].edition = edition++;
        load.revision[0].contracts[0].contract.strike = 100;
        command(load);
        world().run_for(100ms);
        print(price, 100ms);
    }
    const auto outlived = [&] { return cluster().tool().shard(0).value_or(ShardView{}).outlived; };
    EXPECT_TRUE(outlived().empty());
    print(95, 100ms);
    EXPECT_EQ(outlived(), std::vector{alfa});
}

TEST_F(Jump, FillsSinceTheRunEarnNothingByIt) {
    blueprint.run_time = 3s;
    start();
    ASSERT_EQ(reason(0, filling(order(tight, 50)), 100ms), Reason::none);
    world().run_for(50ms);
    cluster().market().set(alfa, price_near(1000));
    for (int turn = 0; turn < 10; ++turn) ASSERT_FALSE(may_spend(tight)) << turn;
    world().run_for(10s);
    EXPECT_FALSE(may_spend(tight));
}

TEST_F(Jump, AVolatilityCostsEachHolderWhatItCostsInMoneyAtOnce) {
    const AccountId writer = add_account(blueprint.firm, 3000, {{alfa_call, 0, -100}});
    const AccountId rich = add_account(blueprint.firm, 1e6, {{alfa_call, 0, -100}});
    blueprint.run_time = 5s;
    start();
    ASSERT_EQ(reason(0, sale(writer, 1)), Reason::none);
    cluster().market().set(alfa_call, price_near(1.2));
    world().run_for(20ms);
    for (std::uint32_t turn = 0; turn < 30; ++turn) {
        EXPECT_NE(reason(turn % 3, sale(writer, 1)), Reason::none) << turn;
        EXPECT_EQ(reason(turn % 3, sale(rich, 1)), Reason::none) << turn;
        world().run_for(5ms);
    }
    cluster().market().set(alfa_call, price_near(0.3));
    world().run_for(50ms);
    EXPECT_EQ(reason(0, sale(writer, 1), 100ms), Reason::none);
}

class MorningJump : public Jump {
protected:
    void begin_second_day() {
        blueprint.settings.topology.shards = 1;
        start();
        command({.kind = CommandKind::close_day});
        world().run_for(100ms);
        command({.kind = CommandKind::open_day});
    }
    void quote_old_shares() {
        for (int turn = 1; turn <= 30; ++turn) print(100 + 0.01 * turn, 20ms);
    }
};

TEST_F(MorningJump, ASplitIsNoRoomHoweverLongTheOldSharesWereQuoted) {
    begin_second_day();
    quote_old_shares();
    print(2500, gain_wait + 10s);
    EXPECT_FALSE(may_spend(geared));
    print(100);
    EXPECT_EQ(reason(0, order(geared, 1), 100ms), Reason::none);
}

TEST_F(MorningJump, ASplitIsNoRoomThoughNobodyLedWhenItCame) {
    begin_second_day();
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    print(2500, gain_wait + 10s);
    EXPECT_FALSE(may_spend(geared));
    cluster().apply(Fault::start, leader);
    print(100);
}

class MorningFailover : public MorningJump {
protected:
    void slide_by_a_third() {
        begin_second_day();
        for (int step = 1; step <= 67; ++step) print(100 - 0.5 * step, 20ms);
        ASSERT_TRUE(insist(0, order(roomy, 1), 1s));
    }
    void lose_the_leader(std::optional<double> price = {}) {
        const NodeId leader = cluster().leader(0);
        cluster().apply(Fault::power_loss, leader);
        if (price) cluster().market().set(alfa, price_near(*price));
        world().run_for(2s);
        cluster().apply(Fault::start, leader);
    }
};

TEST_F(MorningFailover, ANewLeaderTakesNoSlideForASplit) {
    slide_by_a_third();
    lose_the_leader();
    EXPECT_TRUE(insist(0, order(roomy, 1), 1s));
}

TEST_F(MorningFailover, ASplitAfterASlideIsFoundThoughNobodyLed) {
    slide_by_a_third();
    lose_the_leader(133);
    EXPECT_EQ(reason(0, order(roomy, 1), 100ms), Reason::restricted);
    print(66.5);
}

TEST_F(MorningFailover, AMoveThatAnOperatorHasConfirmedIsNotDoubtedAgain) {
    begin_second_day();
    print(50, 1s);
    ASSERT_EQ(reason(0, order(roomy, 1), 100ms), Reason::restricted);
    command({.kind = CommandKind::restrict, .flag = raw(Restriction::none), .target = raw(alfa)});
    world().run_for(100ms);
    lose_the_leader();
    EXPECT_TRUE(insist(0, order(roomy, 1), 1s));
}

TEST_F(MorningJump, ATakeoverStopsNobody) {
    begin_second_day();
    quote_old_shares();
    print(150, 1s);
    EXPECT_EQ(reason(0, order(investor, 1), 100ms), Reason::none);
}

TEST_F(Jump, ASmallHoldingHoldsUpNoRun) {
    const AccountId rich = add_account(blueprint.firm, 1e6, {{alfa, 0, 10}});
    start();
    print(140);
    EXPECT_NEAR(limit(rich), 1e6 + 400 * 0.88, 1);
}

}  // namespace
}  // namespace headroom::sim
