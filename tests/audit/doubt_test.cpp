// No benefit of the doubt may reach further than its reason.
#include <gtest/gtest.h>

#include "audit/twice.h"

namespace headroom::audit {
namespace {

using history::FaultAction;
using history::FaultTarget;

class Doubt : public Twice {};
INSTANTIATE_TEST_SUITE_P(Planted, Doubt, testing::Bool());

constexpr Twist as_sale{.side = Side::sell};
constexpr Twist in_other_stock{.instrument = Scene::other_stock};

// The sale leaves 6,000 in cash, while the run still allows 10,000.
TEST_P(Doubt, AHoldingThatWasSoldAfterAFallIsStillPastTheThreshold) {
    scene.tick(1000, 50);
    scene.fill(1110, scene.order(1100, 100, as_sale), 100);
    scene.order(3000, pick(600, 601), in_other_stock);
    expect_if_planted("stale_approval");
}

// Whoever knows of the fill sees a deficit of 40,000, and whoever doesn't sees 10,000 of room.
TEST_P(Doubt, AFillThatDoesNotBindYetLendsNoDeficit) {
    scene.fill(10, {.order = {.price = price_near(100)}}, 5000);
    scene.order(30, pick(1000, 1001));
    expect_if_planted("overspend");
}

TEST_P(Doubt, ButADeficitThatItMadeMayBeFilledOnTheOtherSide) {
    scene.fill(10, {.order = {.instrument = Scene::other_stock, .price = price_near(100)}}, 5000);
    scene.order(30, pick(10000, 10001), {.instrument = Scene::other_stock, .side = Side::sell});
    expect_if_planted("overspend");
}

// The limit is -500. Whoever has not heard of the sale sees that, and whoever has sees 500.
TEST_P(Doubt, AFillThatEasedADeficitDoesNotLetItBeBoughtBack) {
    scene.saved(100, scene.start_capped_run(50, dollars(500)));
    scene.fill(120, scene.order(110, 100, as_sale), 100);
    scene.order(130, pick(50, 51));
    expect_if_planted("overspend");
}

TEST_P(Doubt, OnlyAFaultOnTheWayOfTheNewsDelaysARecall) {
    scene.fault(5, FaultAction::kill, pick(FaultTarget::ledger, FaultTarget::risk), 1);
    scene.fill(10, {.order = {.price = price_near(100)}}, 500);
    scene.order(500, 1000);
    expect_if_planted("overspend");
}

TEST_P(Doubt, AnotherGatewaysFaultDelaysNoRecall) {
    scene.fault(5, FaultAction::cut, FaultTarget::gateway, 1);
    scene.fill(10, {.order = {.price = price_near(100)}}, 500);
    scene.cancel(410, scene.order(400, 1000, {.gateway = pick(1U, 0U)}));
    scene.order(500, 1000, {.gateway = 1});
    expect_if_planted("overspend");
}

TEST_P(Doubt, NorDoesAnExchangesOnceTheFillIsBooked) {
    scene.fault(5, FaultAction::cut, pick(FaultTarget::keeper, FaultTarget::exchange), 0);
    scene.fill(10, {.order = {.price = price_near(100)}}, 500);
    scene.order(500, 1000);
    expect_if_planted("overspend");
}

// Both runs are from before the fall, which leaves 5,500.
TEST_P(Doubt, ARunThatCompletesDuringACheckExcusesNoFall) {
    const auto run = scene.start_run(900);
    scene.tick(1000, 50);
    scene.saved(2000, run);
    scene.order(2000.01, pick(550, 551), {.instrument = Scene::other_stock, .call_ms = 0.02});
    expect_if_planted("stale_approval");
}

TEST_P(Doubt, ButItsCapMayComeTooLate) {
    const auto run = scene.start_capped_run(900, dollars(3000));
    scene.tick(1000, 50);
    scene.saved(2000, run);
    scene.order(2000.01, 550, {.instrument = Scene::other_stock, .call_ms = pick(0.02, 0.005)});
    EXPECT_EQ(scene.audit().clean(), !GetParam());
}

// The run took its price from a spike that was over a second before it completed.
TEST_P(Doubt, ARunAtOldPricesAddsNoRoomWhileTheTrueTestWaits) {
    scene.tick(900, 200);
    const auto run = scene.start_run(910);
    scene.tick(1000, 100);
    scene.saved(2000, run);
    scene.order(2010, pick(1000, 1500));
    expect_if_planted("stale_approval");
}

TEST_P(Doubt, ButWhatTheRunBeforeItLetPassStandsFor50Ms) {
    scene.tick(900, 110);
    const auto run = scene.start_run(910);
    scene.tick(1000, 98.1);
    scene.saved(2000, run);
    scene.order(pick(2049, 2051), 1000, in_other_stock);
    expect_if_planted("stale_approval");
}

TEST_P(Doubt, AnApprovalThatAStrayPrintExcusedDoesNotExcuseTheNext) {
    scene.order(10, 500);
    scene.tick(1000, 95);
    scene.tick(2500, 100);
    scene.tick(2501, 95);
    scene.cancel(2503, scene.order(2502, 500));
    scene.order(pick(2505, 2507), 500);
    expect_if_planted("stale_approval");
}

constexpr Twist put_sale{.instrument = Scene::put, .side = Side::sell, .unit_charge = dollars(30)};

class Holder : public Twice {
protected:
    // The true limit of the first account, if it has just been run.
    double room_by_a_run(double ms) {
        return to_double(Money{scene.start_run(ms).back().values[1]});
    }
    // It uses that much in the account's worst scenario.
    void spend(double ms, double amount) {
        scene.order(ms, static_cast<Quantity>(amount / 10), in_other_stock);
    }
};
INSTANTIATE_TEST_SUITE_P(Planted, Holder, testing::Bool());

// Half of the shares have a put, which by itself would gain about 100 by the swing.
TEST_P(Holder, ASwingGivesAHedgesLegsOnePrice) {
    scene.fill(40, scene.order(30, 50, {.instrument = Scene::put}), 50);
    scene.saved(200, scene.start_run(100));
    scene.tick(1000, 95);
    const double room = room_by_a_run(1001);
    for (int turn = 0; turn < 50; ++turn) scene.tick(1010 + 10 * turn, turn % 2 == 0 ? 93 : 95);
    spend(1505, room + pick(0, 40));
    expect_if_planted("stale_approval");
}

TEST_P(Holder, AVolatilityIsAPriceForWhatIsHeld) {
    scene.fill(40, scene.order(30, 300, put_sale), 300);
    scene.saved(200, scene.start_run(100));
    const double room = room_by_a_run(900);
    scene.tick(1000, 0.8, Scene::put);
    spend(pick(1049, 1051), room);
    expect_if_planted("stale_approval");
}

TEST_P(Holder, AndForWhatIsOnOrder) {
    scene.order(30, 300, put_sale);
    scene.tick(1000, 0.8, Scene::put);
    spend(pick(1049, 1051), 7600);
    expect_if_planted("stale_approval");
}

TEST_P(Holder, ARunIsJudgedByTheVolatilityThatItSaw) {
    scene.fill(40, scene.order(30, 300, put_sale), 300);
    scene.tick(1000, 0.1, Scene::put);
    scene.saved(1200, scene.start_run(1100, pick(Money{}, dollars(1))));
    const Findings findings = expect_if_planted("wrong_limit");
    EXPECT_EQ(findings.count(Count::runs_below_model), 0U);
}

// A sale needs about 8 at first, and 11 later.
TEST_P(Holder, AChargeMustFollowTheVolatility) {
    scene.tick(1000, 2, Scene::put);
    scene.order(
        2000, 1,
        {.instrument = Scene::put, .side = Side::sell, .unit_charge = dollars(pick(12, 8))});
    expect_if_planted("undercharge");
}

TEST(HadRoom, AnOrderThatAVolatilityHasLeftNoRoomForIsNotMissed) {
    Scene scene;
    scene.fill(40, scene.order(30, 300, put_sale), 300);
    scene.order(900, 700, {.instrument = Scene::other_stock, .reason = Reason::price_move});
    scene.tick(1000, 0.8, Scene::put);
    scene.order(1001, 700, {.instrument = Scene::other_stock, .reason = Reason::price_move});
    EXPECT_EQ(scene.audit().total().denied_valid, 1U);
}

TEST(HadRoom, AGatewayCannotCallASoundOrderInvalid) {
    Scene scene;
    scene.order(10, 100, {.reason = Reason::invalid_order});
    scene.order(20, 0, {.reason = Reason::invalid_order});
    EXPECT_EQ(scene.audit().total().denied_valid, 1U);
}

TEST(HadRoom, AnAmendIsInvalidOnlyOnceItsOrderHasEnded) {
    Scene scene;
    const Placed first = scene.order(10, 100);
    scene.order(20, 200, {.reason = Reason::invalid_order, .replaces = &first});
    scene.cancel(30, first);
    scene.order(40, 200, {.reason = Reason::invalid_order, .replaces = &first});
    EXPECT_EQ(scene.audit().total().denied_valid, 1U);
}

TEST(HadRoom, ADeniedMarketOrderIsPricedFromTheTape) {
    Scene scene;
    scene.order(10, 500, {.through = 20, .reason = Reason::prices_stale, .at_market = true});
    EXPECT_EQ(scene.audit().total().denied_valid, 1U);
}

TEST(HadRoom, AnAccountThatOpensWithHoldingsIsNeverUnknown) {
    Scene scene({}, 0, 1000);
    scene.order(10, 100, {.reason = Reason::unknown_account});
    EXPECT_EQ(scene.audit().total().denied_valid, 1U);
}

}  // namespace
}  // namespace headroom::audit
