// Each test plays one history twice: as a correct system would, and with one bug planted.
#include <gtest/gtest.h>

#include "audit/scene.h"

namespace headroom::audit {
namespace {

using enum history::OrderEventKind;
using history::FaultAction;
using history::FaultTarget;

class Overspend : public testing::TestWithParam<bool> {
protected:
    // The correct value, or the planted one.
    template <class Value>
    static Value pick(Value correct, Value planted) {
        return GetParam() ? planted : correct;
    }
    void TearDown() override {
        EXPECT_EQ(violations_in(scene.audit()), pick(Counts{}, Counts{{"overspend", 1}}));
    }

    Scene scene;
};
INSTANTIATE_TEST_SUITE_P(Planted, Overspend, testing::Bool());

TEST_P(Overspend, GatewaysShareOneLimitToTheLastLot) {
    scene.order(10, 600);
    scene.order(20, pick(400, 401), {.gateway = 1});
}

TEST_P(Overspend, OnlyTheExchangesCancelFreesBudget) {
    scene.cancel(50, scene.order(10, 1000));
    scene.order(pick(50.001, 49.999), 1000);
}

TEST_P(Overspend, ARejectFreesBudget) {
    scene.exchange(50, rejected, scene.order(10, 1000, {.sent = false}));
    scene.order(pick(51, 49), 1000);
}

TEST_P(Overspend, ACancelFreesOnlyTheUnfilledPart) {
    const Placed first = scene.order(10, 1000);
    scene.fill(20, first, 300);
    scene.cancel(30, first);
    scene.order(40, pick(700, 701));
}

TEST_P(Overspend, AFillStaysUntilARunThatSawItCompletes) {
    const Placed first = scene.order(10, 300);
    const auto blind_run = scene.start_run(15);
    scene.fill(20, first, 300);
    scene.saved(100, blind_run);
    scene.order(110, pick(700, 701));
}

TEST_P(Overspend, ARunSwapsItsFillsForALowerLimit) {
    scene.fill(20, scene.order(10, 300), 300);
    scene.saved(100, scene.start_run(50));
    scene.order(110, pick(700, 701));
}

TEST_P(Overspend, ADeficitIsNoViolationUntilMoreIsApproved) {
    scene.order(10, 1000);
    scene.tick(20, 99);
    scene.saved(100, scene.start_run(50));
    scene.order(110, 1, {.reason = pick(Reason::deficit, Reason::none)});
}

TEST_P(Overspend, ACapInTheSameEntryAsARunComesAfterIt) {
    auto events = scene.start_run(50);
    events.push_back(events.back());
    events.back().values[1] = dollars(5000).micros;
    scene.saved(100, events);
    scene.order(110, pick(500, 501));
}

TEST_P(Overspend, ACheckThatBeganBeforeALowerLimitMayUseTheOldOne) {
    scene.saved(100, scene.start_capped_run(50, dollars(10'999)));
    scene.order(110, 1000, {.call_ms = pick(11.0, 9.0)});
}

TEST_P(Overspend, APendingAmendHoldsTheLargerQuantityAtTheWorsePrice) {
    const Placed first = scene.order(10, 400);
    const Placed amend =
        scene.order(20, 100, {.through = 10, .unit_charge = dollars(20), .replaces = &first});
    scene.order(25, 200);
    scene.exchange(30, amended, amend);
    scene.order(pick(31, 29), 600);
}

// 100 lots can lose 20 each, and the 400 that the amend adds only 10.
TEST_P(Overspend, TheLotsThatAnAmendAddsAreHeldAtItsOwnPrice) {
    const Placed first = scene.order(10, 100, {.through = 10, .unit_charge = dollars(20)});
    scene.exchange(30, amended, scene.order(20, 500, {.replaces = &first}));
    scene.order(25, pick(400, 401));
}

TEST_P(Overspend, AFillThatRacesAnAmendLeavesFewerLotsAtTheOldPrice) {
    const Placed first =
        scene.order(10, 100, {.side = Side::sell, .through = 10, .unit_charge = dollars(20)});
    scene.exchange(30, amended, scene.order(20, 500, {.side = Side::sell, .replaces = &first}));
    scene.fill(22, first, 60);
    scene.order(25, pick(600, 601), {.side = Side::sell});  // Its 100 shares leave room for 200.
}

TEST_P(Overspend, AnAmendToAWorsePriceHoldsEveryLotAtThat) {
    const Placed first = scene.order(10, 100);
    const Placed amend =
        scene.order(20, 300, {.through = 10, .unit_charge = dollars(20), .replaces = &first});
    scene.exchange(30, amended, amend);
    scene.order(25, pick(400, 401));
}

// The three hundreds can lose 30, 20 and 10 a lot. The audit takes the last at 20 too.
TEST_P(Overspend, EveryAmendOfAChainHoldsItsPrice) {
    const Placed first = scene.order(10, 100, {.through = 20, .unit_charge = dollars(30)});
    const Placed second =
        scene.order(20, 200, {.through = 10, .unit_charge = dollars(20), .replaces = &first});
    const Placed third = scene.order(21, 300, {.replaces = &second});
    scene.exchange(30, amended, second);
    scene.exchange(31, amended, third);
    scene.order(25, pick(300, 401));
}

TEST_P(Overspend, ARejectedAmendLeavesTheOldOrder) {
    const Placed first = scene.order(10, 400);
    scene.exchange(30, amend_rejected, scene.order(20, 900, {.replaces = &first}));
    scene.order(40, pick(600, 601));
}

TEST_P(Overspend, OnlyAnAmendThatReachesAnExchangeHoldsBudget) {
    const Placed first = scene.order(10, 400);
    const Placed amend = scene.order(20, 900, {.replaces = &first});
    scene.order(30, 600);
    if (GetParam()) scene.exchange(40, amend_rejected, amend);
}

TEST_P(Overspend, AnUnsentApprovalHoldsBudgetUntilItIsReclaimed) {
    scene.order(10, 1000, {.sent = false});
    scene.fault(11, FaultAction::kill, FaultTarget::gateway, 0);
    scene.renewed_until_ms[0] = 0;
    scene.reclaim(1200, 0);
    scene.order(pick(1201, 1199), 1, {.gateway = 1});
}

TEST_P(Overspend, AReclaimDoesNotFreeRestingOrders) {
    scene.order(10, 900);
    scene.fault(11, FaultAction::kill, FaultTarget::gateway, 0);
    scene.renewed_until_ms[0] = 0;
    scene.reclaim(1200, 0);
    scene.order(1300, pick(100, 101), {.gateway = 1});
}

TEST_P(Overspend, AFillWithNoTokenBindsWithin50Ms) {
    scene.fill(10, {.order = {.price = price_near(100)}}, 500);
    scene.order(pick(61, 63), 1000);
}

TEST_P(Overspend, DuringAFaultItBindsWithinALease) {
    scene.fault(5, FaultAction::cut, FaultTarget::gateway, 0);
    scene.fill(10, {.order = {.price = price_near(100)}}, 500);
    scene.order(pick(1000, 1100), 1000);
}

constexpr Twist sale{.side = Side::sell};

// The holding gains 1,000 where a sale loses most, and loses 1,000 in its own worst scenario.
TEST_P(Overspend, ASaleGetsTheSlackOfItsScenarioOnce) {
    scene.order(10, 700, sale);
    scene.order(20, pick(500, 501), {.gateway = 1, .side = Side::sell});
}

TEST_P(Overspend, WorkingBuysAndSellsNeitherAddUpNorOffset) {
    scene.order(10, 1200, sale);
    scene.order(20, pick(1000, 1001));
}

TEST_P(Overspend, OrdersInDifferentNamesAddUpWhereBothLose) {
    scene.order(10, 600);
    scene.order(20, pick(400, 401), {.instrument = Scene::other_stock});
}

// Some scenario has one sector down and the other up.
TEST_P(Overspend, AFillInAnotherSectorIsNoHedge) {
    scene.fill(20, scene.order(10, 300, {.instrument = Scene::other_stock, .side = Side::sell}),
               300);
    scene.order(30, pick(700, 701));
}

TEST_P(Overspend, APriceThroughTheMarketLosesWhatItLocksIn) {
    scene.order(10, pick(800, 801), {.through = 2.5, .unit_charge = dollars(13)});
}

TEST_P(Overspend, APassivePriceEarnsNoCredit) {
    scene.order(10, pick(1000, 1001), {.through = -5});
}

TEST_P(Overspend, AFillCountsAtItsTradedPrice) {
    scene.fill(20, scene.order(10, 1000, {.through = -5}), 1000);
    scene.order(30, pick(500, 501));
}

TEST_P(Overspend, ARoundTripLeavesOnlyWhatItCost) {
    scene.fill(20, scene.order(10, 500, {.through = 1, .unit_charge = dollars(11)}), 500);
    scene.fill(40, scene.order(30, 500, sale), 500);
    scene.order(50, pick(950, 951));
}

TEST_P(Overspend, AFilledSaleGivesCreditButAWorkingOneDoesNot) {
    const Placed placed = scene.order(10, 100, sale);
    scene.fill(pick(20, 40), placed, 100);
    scene.order(30, 1100);
}

TEST_P(Overspend, ARunThatAbsorbsACreditDoesNotLeaveItBehind) {
    scene.fill(20, scene.order(10, 100, sale), 100);
    scene.saved(100, scene.start_run(50));
    scene.order(110, pick(1100, 1101));
}

TEST_P(Overspend, ANewRunTakesAwayTheOldOnesSlack) {
    scene.fill(20, scene.order(10, 100, sale), 100);
    scene.saved(100, scene.start_run(50));
    scene.order(110, pick(1100, 1101), sale);
}

// A put at the money is worth 2.29, and next to nothing once the stock has risen by 10%. The
// stock's own gain there gives 2,000 of slack.
TEST_P(Overspend, AnOptionLosesByTheModel) {
    scene.order(10, pick(5200, 5400), {.instrument = Scene::put, .unit_charge = dollars(3)});
}

TEST_P(Overspend, TheSystemsOwnChargesCountForNothing) {
    scene.order(10, 999, {.unit_charge = dollars(50)});
    scene.order(20, pick(1, 2), {.unit_charge = {}});
}

// The limit is -500, and the slack where a sale loses most is 2,000.
TEST_P(Overspend, InADeficitASaleMayUseTheSlackAndNoMore) {
    scene.saved(100, scene.start_capped_run(50, dollars(500)));
    scene.order(110, 150, sale);
    scene.order(120, pick(50, 51), sale);
}

TEST_P(Overspend, InADeficitASaleMayLockInNoLossWhereTheDeficitIs) {
    scene.saved(100, scene.start_capped_run(50, dollars(500)));
    scene.order(110, 10,
                {.side = Side::sell, .through = pick(10.0, 10.1), .unit_charge = dollars(21)});
}

TEST_P(Overspend, AFillThatEasesADeficitIsKnownWithin50Ms) {
    scene.saved(100, scene.start_capped_run(50, dollars(500)));
    scene.fill(120, scene.order(110, 100, sale), 100);
    scene.order(pick(171, 173), 100, sale);
}

TEST_P(Overspend, ABustTakesBackACreditWithin50Ms) {
    scene.fill(20, scene.order(10, 100, sale), 100);
    scene.fill(30, {.order = {.price = price_near(100)}}, 100);
    scene.order(pick(81, 83), 1100);
}

TEST_P(Overspend, AFillWithNoTokenGivesItsCreditAtOnce) {
    scene.fill(30, {.order = {.side = Side::sell, .price = price_near(100)}}, 100);
    scene.order(40, pick(1100, 1101));
}

TEST_P(Overspend, AFillAfterACancelBindsWithin50MsOfItsBooking) {
    const Placed first = scene.order(10, 500);
    scene.cancel(20, first);
    scene.fill(30, first, 500, 1, 500);
    scene.order(pick(579, 581), 1000);
}

TEST_P(Overspend, AFillAtTheInstantOfItsCancelIsLateIfTheCancelLeftItNoPlace) {
    const Placed first = scene.order(10, 500);
    scene.fill(15, first, 300);
    if (!GetParam()) scene.cancel(20, first);
    scene.fill(20, first, 100);
    if (GetParam()) scene.cancel(20, first);
    scene.order(30, 700);
}

TEST_P(Overspend, OnlyTheExcessOfAnOverfillWaits) {
    scene.fill(20, scene.order(10, 200), 500);
    scene.order(30, pick(800, 801));
}

TEST_P(Overspend, AnOverfillBindsWithin50Ms) {
    scene.fill(20, scene.order(10, 200), 500);
    scene.order(pick(71, 73), 800);
}

// Only the other stock moves, and the account holds none of it, so the true test never applies.
constexpr Twist dearer_stock{.instrument = Scene::other_stock, .unit_charge = dollars(12)};

TEST_P(Overspend, AnOrderMayBeValuedAtAPriceUpTo50MsOld) {
    scene.tick(10, 80, Scene::other_stock);
    scene.tick(1000, 100, Scene::other_stock);
    Twist passive = dearer_stock;
    passive.through = -20;
    scene.order(pick(1049, 1051), 1250, passive);
}

TEST_P(Overspend, AnOrderIsNotValuedAtTheRunsPrice) {
    scene.tick(10, 110, Scene::other_stock);
    Twist passive = dearer_stock;
    passive.through = -10;
    scene.order(3000, pick(909, 910), passive);
}

// At 105 the purchase would have gained 5 a lot, whether that is the last price or the run's.
TEST_P(Overspend, AFillGainsNothingFromAPriceBeforeItTraded) {
    scene.tick(10, 105, Scene::other_stock);
    scene.saved(100, scene.start_run(50));
    scene.tick(1000, 100, Scene::other_stock);
    scene.fill(1002, scene.order(1001, 900, dearer_stock), 900);
    scene.order(1010, pick(100, 101));
}

TEST_P(Overspend, NorDoesASaleAfterARise) {
    Twist short_sale = dearer_stock;
    short_sale.side = Side::sell;
    scene.tick(1300, 95, Scene::other_stock);
    scene.tick(2000, 100, Scene::other_stock);
    scene.fill(2002, scene.order(2001, 900, short_sale), 900);
    scene.order(2010, pick(145, 146));  // As an order at 95, it loses 9.50 a lot.
}

TEST_P(Overspend, ANewFillTakesNoPricesFromAnOlderOne) {
    scene.fill(20, scene.order(10, 500, dearer_stock), 500);
    scene.tick(1000, 95, Scene::other_stock);
    scene.fill(1002, scene.order(1001, 100, dearer_stock), 100);
    scene.order(1010, pick(405, 406));
}

TEST_P(Overspend, AnOrderThatAFallHasJustFilledMayStillCountAsItDid) {
    const Placed resting = scene.order(10, 900, dearer_stock);
    scene.tick(1000, 92, Scene::other_stock);
    scene.fill(1001, resting, 900);
    scene.order(1040, pick(100, 101));
}

TEST_P(Overspend, AnUnknownAccountHasNoLimit) {
    scene.order(
        10, 1,
        {.account = AccountId{UINT32_MAX}, .reason = pick(Reason::unknown_account, Reason::none)});
}

}  // namespace
}  // namespace headroom::audit
