// Doubt has one judge, only refuses, outlives every restart, and ends everywhere at one word.
#include <gmock/gmock.h>

#include "bad_print.h"

namespace headroom::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class OneDoubt : public BadPrint {
protected:
    double limit(AccountId account) { return to_double(detail(account).row.limit); }
    void restart(NodeId node) {
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    void restart_all(Role role) {
        for (const NodeId node : world().nodes()) {
            if (node.role == role) restart(node);
        }
    }
    bool ever_spends(AccountId account) { return insist(0, order(account, 1000, delta), 2s); }
};

TEST_F(OneDoubt, ThreePrintsAreNoMoveOfTheMarket) {
    start();
    for (const InstrumentId id : {alfa, bravo, corn})
        print(id, 1.4 * to_double(cluster().market().price(id)), 50ms);
    EXPECT_NEAR(charge(order(roomy, 1), 140), 40 + 12 + 9.6, 0.01);
}

// An open bid counts in the highest scenario as its charge less the distance from the lowest.
TEST_F(OneDoubt, ABidAtAHighPrintCountsItsTrueLossInEveryScenario) {
    start();
    print(alfa, 200, 50ms);
    const double distance = 2 * 0.12 * 200;
    EXPECT_GE(charge(order(roomy, 1), 200) - distance, 200 - 112);
}

class SmallGain : public OneDoubt, public testing::WithParamInterface<double> {};

// It has 3,000 of room, and needs 7,500.
TEST_P(SmallGain, IsNoRoomUntilItHasLasted) {
    start();
    print(alfa, GetParam(), 4s);
    EXPECT_FALSE(ever_spends(geared));
    EXPECT_NEAR(limit(geared), 3000, 1);
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(geared));
}

TEST_P(SmallGain, NorOnFillsSinceTheRun) {
    const AccountId buyer = add_account(blueprint.firm, 15'000);
    blueprint.settings.topology.risk_workers = 1;
    start();
    cluster().apply(Fault::kill, {Role::risk, 0});
    ASSERT_TRUE(insist(0, filling(order(buyer, 1000)), 100ms));
    world().run_for(50ms);
    print(alfa, GetParam(), 100ms);
    EXPECT_FALSE(ever_spends(buyer));
    world().run_for(gain_wait);
    EXPECT_FALSE(ever_spends(buyer));
    cluster().apply(Fault::start, {Role::risk, 0});
    EXPECT_TRUE(ever_spends(buyer));
}

// An account in deficit is run in spite of a doubt. At the true price the deposit leaves it 1,000
// short, whether it is long or short of the stock.
TEST_P(SmallGain, NorThroughARunThatHasSeenIt) {
    for (const Quantity lots : {1000, -1000})
        add_account(blueprint.firm, -30'000, {{alfa, 0, lots}});
    const auto last = static_cast<std::uint32_t>(blueprint.firm.accounts().size() - 1);
    start();
    for (const auto& [account, price] :
         {std::pair{AccountId{last - 1}, GetParam()}, {AccountId{last}, 200 - GetParam()}}) {
        print(alfa, price, 4s);
        ASSERT_GT(limit(account), -25'000);
        command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(29'000)});
        EXPECT_FALSE(insist(0, order(account, 10, delta), 1s)) << price;
        print(alfa, price, gain_wait);
        EXPECT_TRUE(insist(0, order(account, 10, delta), 1s)) << price;
        print(alfa, 100, gain_wait + 3s);
    }
}

INSTANTIATE_TEST_SUITE_P(, SmallGain, testing::Values(108, 123));

// The fall of 10% takes 8,800 of its room.
TEST_F(OneDoubt, AGainOfOverAScanRangeHidesNoLoss) {
    const AccountId holder =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, 1000}});
    start();
    print(bravo, 49, 200ms);
    print(alfa, 90, 20ms);
    EXPECT_FALSE(ever_spends(holder));
}

TEST_F(OneDoubt, AShockOfFivePercentStopsNoHedgedBookAndAddsNoCharge) {
    const AccountId neutral =
        add_account(blueprint.firm, 9000, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    start();
    cluster().market().move({alfa, bravo, corn, delta}, 0.95);
    world().run_for(100ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 95), 0.12 * 95, 0.01);
    EXPECT_TRUE(may_spend(neutral));
    world().run_for(3s);
    EXPECT_LT(limit(geared), 0);
}

TEST_F(OneDoubt, AJumpRefusesButNeitherBlocksNorCancelsUntilItHasLasted) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 100, delta), 100ms));
    print(alfa, 60, gain_wait - 2s);
    EXPECT_EQ(reason(0, order(geared, 100), 100ms), Reason::price_move);
    EXPECT_EQ(detail(geared).row.deficit, 0);
    EXPECT_EQ(open_orders(), 1);
    world().run_for(12s);
    EXPECT_EQ(reason(0, order(geared, 100), 100ms), Reason::deficit);
    EXPECT_EQ(open_orders(), 0);
}

// Its offer needs 12,000 of 15,000 at the true price, and its gateway marks it at the print.
TEST_F(OneDoubt, AnOrderThatRestsInAJumpedNameBlocksNoOther) {
    const AccountId seller = add_account(blueprint.firm, 15'000);
    start();
    ASSERT_TRUE(insist(0, sale(seller, 1000), 100ms));
    print(alfa, 200, 2s);
    EXPECT_EQ(reason(0, sale(seller, 10, delta), 100ms), Reason::price_move);
    EXPECT_EQ(reason(1, sale(seller, 10, delta), 100ms), Reason::price_move);
    EXPECT_EQ(detail(seller).row.deficit, 0);
    EXPECT_EQ(open_orders(), 1);
    print(alfa, 100, 1s);
    EXPECT_EQ(reason(1, sale(seller, 10, delta), 100ms), Reason::none);
}

TEST_F(OneDoubt, AnOrderThatRestsInAJumpedNameCountsOnceTheJumpHasLasted) {
    const AccountId seller = add_account(blueprint.firm, 15'000);
    start();
    ASSERT_TRUE(insist(0, sale(seller, 1000), 100ms));
    print(alfa, 200, 2s);
    confirm();
    EXPECT_EQ(open_orders(), 0);
}

// The fall of DELTA takes 13,200 of its room, and the print hides less than 500.
TEST_F(OneDoubt, ADeficitThatHoldsAtTheBestOfAJumpIsFound) {
    const AccountId holder = add_account(blueprint.firm, 3000, {{alfa, 0, 10}, {delta, 0, 1000}});
    start();
    print(alfa, 60, 50ms);
    print(delta, 0.8 * to_double(cluster().market().price(delta)));
    EXPECT_EQ(detail(holder).row.deficit, 1);
}

TEST_F(OneDoubt, TheAlertNamesTheSymbolAndWhoWaits) {
    start();
    print(alfa, 60, 100ms);
    EXPECT_THAT(cluster().alerts(), Not(Contains(HasSubstr("in doubt"))));
    world().run_for(1s);
    EXPECT_THAT(cluster().alerts(),
                Contains(AllOf(HasSubstr("ALFA (60 to 100)"),
                               HasSubstr(blueprint.firm.account(geared).name),
                               Not(HasSubstr(blueprint.firm.account(farmer).name)))));
}

enum class Word : std::uint8_t { for_the_symbol, for_all, of_the_feed };

class ConfirmedJump : public OneDoubt, public testing::WithParamInterface<Word> {};

TEST_P(ConfirmedJump, EndsAtOnceOnEveryShardAndGateway) {
    blueprint.settings.topology.shards = 2;
    start();
    print(alfa, 60, 1s);
    print(bravo, 80, 1s);
    ASSERT_NE(reason(0, closing(geared, 1000), 100ms), Reason::none);
    if (GetParam() == Word::of_the_feed) {
        cluster().market().set(alfa, price_near(60), prices::Remark::of(true, 0));
    } else {
        command({.kind = CommandKind::confirm_prices,
                 .scope = GetParam() == Word::for_all ? Scope::firm : Scope::instrument,
                 .target = raw(alfa)});
    }
    world().run_for(50ms);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        for (const AccountId account : {roomy, roomy_too}) {
            const Answer answer = ask(gateway, sale(account, 1), 100ms).answer.value_or(Answer{});
            EXPECT_NEAR(to_double(answer.charge), 0.12 * 60, 0.7);
        }
    }
    EXPECT_NEAR(charge(order(roomy, 1, bravo), 80), GetParam() == Word::for_all ? 12 : 46 + 12,
                0.01);
    EXPECT_TRUE(insist(0, closing(geared, 1000), 2s));
}

INSTANTIATE_TEST_SUITE_P(, ConfirmedJump,
                         testing::Values(Word::for_the_symbol, Word::for_all, Word::of_the_feed));

class RestartInDoubt : public OneDoubt, public testing::WithParamInterface<Role> {};

TEST_P(RestartInDoubt, KeepsBothEndsOfTheSpan) {
    start();
    for (const double price : {40, 180, 70}) print(alfa, price, 100ms);
    restart_all(GetParam());
    world().run_for(5s);
    print(alfa, 70, 100ms);
    EXPECT_NEAR(charge(order(roomy, 1), 70), 30 + 4.8 + 7.2, 0.01);
    EXPECT_NEAR(charge(sale(roomy, 1), 70), 110 + 21.6, 0.01);
}

INSTANTIATE_TEST_SUITE_P(, RestartInDoubt,
                         testing::Values(Role::feed, Role::prices, Role::gateway, Role::ledger));

// The fall leaves 2,960 of its room.
TEST_F(OneDoubt, ARestartedFeedsOldCloseHandsNoRoomBack) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}});
    blueprint.run_time = 60s;
    start();
    print(alfa, 92, 1s);
    cluster().apply(Fault::kill, Market::feed);
    print(alfa, 100, 1s);
    cluster().apply(Fault::start, Market::feed);
    world().run_for(1s);
    EXPECT_FALSE(ever_spends(holder));
    EXPECT_TRUE(insist(0, order(holder, 100, delta), 100ms));
    world().run_for(gain_wait);
    EXPECT_TRUE(ever_spends(holder));
}

TEST_F(OneDoubt, AnUnprovedVolatilityNeverLasts) {
    const AccountId holder = add_account(blueprint.firm, 1000, {{alfa_put, 0, 500}});
    start();
    cluster().market().set(alfa_put, price_near(0.9), {prices::Remark::unproved_bit});
    world().run_for(gain_wait + 6s);
    EXPECT_FALSE(ever_spends(holder));
    print(alfa_put, 0.9, gain_wait + 6s);
    EXPECT_TRUE(ever_spends(holder));
}

// What a feed that starts is given.
class VolatilityInForce : public OneDoubt {
protected:
    double after_a_restart_without_the_feed() {
        world().run_for(500ms);
        restart_all(Role::ledger);
        world().run_for(6s);
        const auto view = cluster().tool().shard(0, {.brief = 1, .with_marks = 1});
        cluster().apply(Fault::start, Market::feed);
        return to_double(
            price_among(view.value_or(ShardView{}).volatilities, alfa_call).value_or(Price{}));
    }
    void quote_and_lose_the_feed() {
        start();
        print(alfa_call, 0.44, 1s);
        cluster().apply(Fault::kill, Market::feed);
        world().run_for(1s);
    }
    // The audit knows only the first edition.
    void TearDown() override {}
};

TEST_F(VolatilityInForce, IsTheFeedsLastAfterARestart) {
    quote_and_lose_the_feed();
    EXPECT_NEAR(after_a_restart_without_the_feed(), 0.44, 1e-5);
}

TEST_F(VolatilityInForce, IsAnOperatorsLaterOneThoughTheLeaderChanges) {
    quote_and_lose_the_feed();
    Contract contract = blueprint.firm.contract(alfa_call);
    contract.volatility = 0.6;
    command({.kind = CommandKind::revise,
             .revision = {
                 {.extent = blueprint.firm.extent(), .contracts = {{alfa_call, 0, contract}}}}});
    restart(cluster().leader(0));
    world().run_for(3s);
    const auto view = cluster().tool().shard(0, {.brief = 1, .with_marks = 1});
    EXPECT_EQ(price_among(view.value_or(ShardView{}).volatilities, alfa_call), price_near(0.6));
    EXPECT_NEAR(after_a_restart_without_the_feed(), 0.6, 1e-5);
}

// The market pays 3 less than the model's value, which is 30 a lot.
class Discount : public OneDoubt {
protected:
    void discount(float amount) {
        const Contract& put = blueprint.firm.contract(alfa_put);
        cluster().market().set(alfa_put, price_near(put.volatility),
                               prices::Remark::of(false, amount));
        world().run_for(100ms);
    }
    // The audit knows no discounts.
    void TearDown() override {}
};

TEST_F(Discount, IsNoRoomForABuyerBeforeOrAfterItsRunOrAFailover) {
    const AccountId buyer = add_account(blueprint.firm, 30'000);
    start();
    discount(3);
    Order bid = filling(order(buyer, 500, alfa_put));
    bid.price = price_near(model::value_of(blueprint.firm.contract(alfa_put), price_near(100)) - 3);
    ASSERT_TRUE(insist(0, bid, 100ms));
    for (int turn = 0; turn < 3; ++turn) {
        world().run_for(100ms);
        EXPECT_FALSE(insist(0, order(buyer, 3500, delta), 500ms)) << turn;
        EXPECT_LE(to_double(detail(buyer).row.equity), 30'001) << turn;
        if (turn == 0) restart(cluster().leader(0));
        world().run_for(gain_wait);
    }
    EXPECT_LT(limit(buyer), 24'000);
    discount(0);
    EXPECT_FALSE(insist(0, order(buyer, 3500, delta), gain_wait - 1s));
    EXPECT_TRUE(insist(0, order(buyer, 3500, delta), 8s));
}

TEST_F(Discount, MakesNoDeficitUntilItHasLasted) {
    const AccountId holder = add_account(blueprint.firm, 1000, {{alfa_put, 0, 100}});
    start();
    discount(3);
    world().run_for(gain_wait - 2s);
    EXPECT_NEAR(limit(holder), 1000, 1);
    world().run_for(8s);
    EXPECT_NEAR(limit(holder), 1000 - 3000, 1);
}

// A discount of 1 has lasted, and takes 5,000 of the holder's 10,000.
class LastedDiscount : public Discount {
protected:
    void SetUp() override {
        start();
        discount(1);
        world().run_for(gain_wait + 6s);
        ASSERT_NEAR(limit(holder), 5000, 1);
        ASSERT_TRUE(insist(0, order(holder, 100, delta), 100ms));
    }

    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa_put, 0, 500}});
};

TEST_F(LastedDiscount, IsNotLiftedByAFalseQuote) {
    discount(0);
    EXPECT_FALSE(insist(0, sale(holder, 1000, delta), 3s));
    discount(1);
    EXPECT_FALSE(insist(0, sale(holder, 1000, delta), 3s));
    EXPECT_TRUE(insist(0, sale(holder, 500, delta), 100ms));
}

TEST_F(LastedDiscount, EndsWithARestartedFeedsFirstQuoteThatFits) {
    cluster().apply(Fault::kill, Market::feed);
    print(alfa_put, blueprint.firm.contract(alfa_put).volatility, 1s);
    cluster().apply(Fault::start, Market::feed);
    world().run_for(gain_wait + 8s);
    EXPECT_GT(limit(holder), 9000);
}

TEST_F(LastedDiscount, StaysWhileARestartedFeedHasNoQuote) {
    cluster().apply(Fault::kill, Market::feed);
    cluster().market().set(alfa_put, price_near(blueprint.firm.contract(alfa_put).volatility),
                           {prices::Remark::inherited_bit});
    cluster().apply(Fault::start, Market::feed);
    world().run_for(gain_wait + 8s);
    EXPECT_NEAR(limit(holder), 5000, 1);
}

TEST_F(LastedDiscount, GrowsAtOnceForTheRoomButNotForADeficit) {
    discount(4);
    EXPECT_FALSE(insist(0, sale(holder, 100, delta), gain_wait - 2s));
    EXPECT_NEAR(limit(holder), 5000, 1);
    EXPECT_EQ(open_orders(), 1);
}

}  // namespace
}  // namespace headroom::sim
