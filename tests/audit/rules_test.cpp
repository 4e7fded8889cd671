// Each test plays one history twice: as a correct system would, and with one bug planted.
#include <gtest/gtest.h>

#include "audit/twice.h"

namespace headroom::audit {
namespace {

using history::FaultAction;
using history::FaultTarget;

class Rule : public Twice {};
INSTANTIATE_TEST_SUITE_P(Planted, Rule, testing::Bool());

TEST_P(Rule, ALeaseRunsFromTheRequestNotTheRenewal) {
    scene.renewed_until_ms[0] = 100;
    scene.order(pick(1099.9, 1100.1), 1);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, ALeaseCannotBeUsedBeforeItIsGranted) {
    scene.order(pick(-499.0, -499.9), 1);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, ABudgetIsCutWithin50MsOfAShockWhateverTheFaults) {
    scene.fault(900, FaultAction::cut, FaultTarget::gateway, 0);
    scene.tick(1000, 95);
    scene.order(pick(1049.9, 1050.1), 1000, {.through = 0.5, .unit_charge = dollars(11)});
    EXPECT_EQ(expect_if_planted("stale_approval").count(Count::over_true_limit), 1U);
}

TEST_P(Rule, ABudgetThatWasCutIsNotStale) {
    scene.tick(1000, 95);
    scene.order(3000, pick(1005, 1006));  // The true limit is 9,550, and a lot loses 9.50.
    expect_if_planted("stale_approval");
}

TEST_P(Rule, ARestingOrderIsMarkedAgainAfterAShock) {
    scene.order(10, 500);
    scene.tick(1000, 95);  // It now loses 14.50 a lot, which leaves 2,300.
    scene.order(3000, pick(242, 243));
    expect_if_planted("stale_approval");
}

// Only the other stock moves, and the run holds none of it.
constexpr Twist other{.instrument = Scene::other_stock};

TEST_P(Rule, AFillIsMarkedToTheMarketHoweverSmallTheMove) {
    scene.fill(20, scene.order(10, 500, other), 500);
    scene.tick(1000, 99.8, Scene::other_stock);
    scene.order(pick(1049, 1051), 500);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, OnlyOlderRelaysMayKeepBackAMove) {
    scene.scales_threshold = pick(false, true);
    scene.fill(20, scene.order(10, 500, other), 500);
    scene.tick(1000, 99.99, Scene::other_stock);
    scene.order(3000, 500);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, AndThenOnlyATinyOne) {
    scene.scales_threshold = false;
    scene.fill(20, scene.order(10, 500, other), 500);
    scene.tick(1000, 99.98, Scene::other_stock);
    scene.tick(1100, pick(99.97, 99.95), Scene::other_stock);
    scene.order(3000, 500);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, AnOrderAloneCanPassTheThreshold) {
    scene.order(10, 500, other);
    scene.tick(1000, pick(98.1, 97.9), Scene::other_stock);
    scene.order(3000, 500, {.gateway = 1});
    EXPECT_EQ(expect_if_planted("stale_approval").count(Count::over_true_limit), 1U);
}

// The scan range is 10%, so the setting's 2.4% comes to 2%.
TEST_P(Rule, TheThresholdShrinksWithTheScanRangeExceptInOlderHistories) {
    scene.scales_threshold = pick(false, true);
    scene.tick(1000, 97.8);
    scene.order(3000, 1010);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, APriceThatCameBackWithin50MsExcusesAnApproval) {
    scene.order(10, 500);
    scene.tick(1000, 95);
    scene.tick(2500, 100);
    scene.tick(2510, 95);
    scene.order(pick(2559, 2561), 500);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, AStrayPrintExcusesOnly5Ms) {
    scene.order(10, 500);
    scene.tick(1000, 95);
    scene.tick(2500, 100);
    scene.tick(2501, 95);
    scene.order(pick(2505, 2507), 500);
    expect_if_planted("stale_approval");
}

TEST_P(Rule, ARunThatMissedTheFallDoesNotStartTheClockAgain) {
    const auto run = scene.start_run(900);
    scene.tick(1000, 95);
    scene.saved(1040, run);
    scene.order(pick(1049, 1051), 1020);
    expect_if_planted("stale_approval");
}

// At 110 the margin is 1,100, and the gain is above the cap.
TEST_P(Rule, ACapOnEquityHoldsInTheTrueTest) {
    scene.saved(100, scene.start_capped_run(50, dollars(6600)));
    scene.tick(1000, 110);
    scene.order(3000, pick(500, 501), {.through = -10, .unit_charge = dollars(11)});
    expect_if_planted("stale_approval");
}

TEST_P(Rule, OnlyASystemThatAddedUpChargesHasItsFreeClosingsReportedApart) {
    scene.counts_by_scenario = pick(false, true);
    scene.order(10, 1000);
    scene.order(20, 10, {.side = Side::sell, .through = 11, .unit_charge = {}});
    EXPECT_EQ(expect_if_planted("overspend").count(Count::unsound_closings), pick(1U, 0U));
}

TEST_P(Rule, AnAcknowledgedApprovalIsRecorded) {
    scene.order(10, 1, {.sent = false, .recorded = false, .acknowledged = pick(false, true)});
    scene.fault(20, FaultAction::wipe, FaultTarget::gateway, 0);
    EXPECT_EQ(expect_if_planted("lost_approval").count(Count::unacknowledged_lost), pick(1U, 0U));
}

TEST_P(Rule, AnApprovalThatReachedAnExchangeIsRecorded) {
    scene.order(10, 1, {.sent = pick(false, true), .recorded = false, .acknowledged = false});
    scene.fault(20, FaultAction::power_loss, FaultTarget::gateway, 0);
    expect_if_planted("lost_approval");
}

TEST_P(Rule, AnApprovalOnAMachineThatSurvivedIsRecorded) {
    scene.order(10, 1, {.sent = false, .recorded = pick(true, false), .acknowledged = false});
    scene.fault(20, FaultAction::kill, FaultTarget::gateway, 0);
    expect_if_planted("lost_approval");
}

TEST_P(Rule, AnExchangeGetsNoOrderThatNobodyApproved) {
    Placed placed = scene.order(10, 1, {.sent = false});
    placed.answer.token.serial += pick(0, 7);
    scene.exchange(11, history::OrderEventKind::accepted, placed);
    expect_if_planted("lost_approval");
}

TEST_P(Rule, ASurvivingGatewayAcknowledgesEverything) {
    scene.order(10, 1, {.acknowledged = false});
    scene.fault(20, FaultAction::kill, FaultTarget::gateway, pick(0, 1));
    expect_if_planted("unacknowledged");
}

TEST_P(Rule, OnlyItsOwnRestartExcusesAGatewayFromAcknowledging) {
    scene.order(10, 1, {.acknowledged = false});
    scene.restart(pick(0, 1));
    expect_if_planted("unacknowledged");
}

TEST_P(Rule, ARestartExcusesOnlyWhatTheIncarnationHadNotSaved) {
    const std::uint64_t serial = scene.order(10, 1, {.acknowledged = false}).answer.token.serial;
    scene.restart(0, pick(serial - 1, serial));
    expect_if_planted("unacknowledged");
}

TEST_P(Rule, TheNextIncarnationsAcknowledgementIsNoSubstitute) {
    const std::uint64_t serial = scene.order(10, 1, {.acknowledged = false}).answer.token.serial;
    scene.acknowledge(20, 0, pick(serial, serial + 1));
    scene.restart(0, serial);
    expect_if_planted("unacknowledged");
}

TEST_P(Rule, ARestartExcusesNoApprovalFromTheRecords) {
    scene.order(10, 1, {.sent = false, .recorded = pick(true, false), .acknowledged = false});
    scene.restart(0);
    expect_if_planted("lost_approval");
}

TEST_P(Rule, ARepeatedIdGetsItsFirstToken) {
    const Placed first = scene.order(10, 500);
    scene.repeat(20, first);
    scene.order(30, 500, {.sequence = first.order.id.sequence + pick(1, 0)});
    expect_if_planted("double_charge");
}

TEST_P(Rule, AnOrderReachesAnExchangeOnce) {
    const Placed placed = scene.order(10, 1, {.sent = pick(false, true)});
    scene.exchange(30, history::OrderEventKind::accepted, placed);
    expect_if_planted("double_charge");
}

TEST_P(Rule, BooksOfChargesHoldNoMoreThanLiveBudgetsAndCharges) {
    scene.counts_by_scenario = false;
    const Placed placed = scene.order(10, 100);
    scene.fill(20, placed, 30);
    scene.cancel(30, placed);
    scene.held = dollars(300) + Money{pick(0, 1)};
    expect_if_planted("leaked_budget");
}

TEST_P(Rule, BooksOfChargesHoldAtLeastTheCharges) {
    scene.counts_by_scenario = false;
    scene.fill(20, scene.order(10, 30), 30);
    scene.budget = {};
    scene.held = dollars(pick(300, 299));
    expect_if_planted("lost_approval");
}

TEST_P(Rule, TheLedgerNetsItsFills) {
    scene.fill(20, scene.order(10, 30), 30);
    scene.fill(40, scene.order(30, 30, {.side = Side::sell}), 30);
    scene.held = Money{pick(0, 10'000)};
    expect_if_planted("leaked_budget");
}

TEST_P(Rule, TheLedgerGivesCreditForASale) {
    scene.fill(20, scene.order(10, 30, {.side = Side::sell}), 30);
    scene.held = dollars(pick(-300, -250));
    expect_if_planted("leaked_budget");
}

TEST_P(Rule, TheLedgerHoldsAtLeastItsFillsWhateverGatewaysHaveFree) {
    scene.fill(20, scene.order(10, 30), 30);
    scene.held = dollars(pick(300, 295));
    expect_if_planted("lost_approval");
}

TEST_P(Rule, TheLedgerMarksItsFillsToTheMarket) {
    scene.fill(20, scene.order(10, 30), 30);
    scene.tick(1000, 99);
    scene.held = dollars(pick(327, 300));
    expect_if_planted("lost_approval");
}

TEST_P(Rule, TheLedgerMayAlsoHoldWhatPricesHaveCostThePortfolio) {
    scene.fill(20, scene.order(10, 30), 30);
    scene.tick(1000, 95);
    scene.held = dollars(435 + pick(450, 500));
    expect_if_planted("leaked_budget");
}

// The fill loses 273 in its worst scenario, and has gained 30, which buys no room under a cap.
TEST_P(Rule, UnderACapTheLedgerHoldsWhatFillsHaveGainedToo) {
    scene.saved(100, scene.start_capped_run(50, dollars(6600)));
    scene.fill(220, scene.order(210, 30), 30);
    scene.tick(1000, 101);
    scene.held = dollars(pick(303, 273));
    expect_if_planted("lost_approval");
}

// At 110 the fill loses 30 and has gained 300, and the portfolio's margin has risen by 100.
TEST_P(Rule, UnderACapTheLedgerHoldsNoMoreThanThatAndARiseInTheMargin) {
    scene.saved(100, scene.start_capped_run(50, dollars(6600)));
    scene.fill(220, scene.order(210, 30), 30);
    scene.tick(1000, 110);
    scene.held = dollars(pick(430, 470));
    expect_if_planted("leaked_budget");
}

TEST_P(Rule, NoBudgetIsHeldForAnOrderThatHasEnded) {
    scene.cancel(30, scene.order(10, 100));
    scene.held = Money{};
    scene.budget += Money{pick(0, 1)};
    expect_if_planted("leaked_budget");
}

TEST_P(Rule, AFillIsBookedAtLeastOnce) {
    scene.fill(20, scene.order(10, 5), 5, pick(1, 0));
    expect_if_planted("fill_count");
}

TEST_P(Rule, AFillIsBookedAtMostOnce) {
    scene.fill(20, scene.order(10, 5), 5, pick(1, 2));
    expect_if_planted("fill_count");
}

TEST_P(Rule, FinalPositionsMatchToTheUnit) {
    scene.fill(20, scene.order(10, 5), 5);
    scene.held = dollars(50);
    scene.position_error = pick(0, 1);
    expect_if_planted("fill_count");
}

TEST_P(Rule, AFillIsBookedWithinTwoSeconds) {
    scene.fill(20, scene.order(10, 5), 5, 1, pick(1999, 2001));
    expect_if_planted("fill_late");
}

TEST_P(Rule, OnlyTwoFaultsAtOnceExcuseALateFill) {
    scene.fault(100, FaultAction::kill, FaultTarget::keeper, 0);
    scene.fault(pick(900, 400), FaultAction::start, FaultTarget::keeper, 0);
    scene.fault(500, FaultAction::pause, FaultTarget::keeper, 1);
    scene.fill(20, scene.order(10, 5), 5, 1, 3000);
    expect_if_planted("fill_late");
}

TEST_P(Rule, OnlyFaultsOfThoseThatBookAFillExcuseIt) {
    scene.fault(100, FaultAction::kill, FaultTarget::keeper, 0);
    scene.fault(500, FaultAction::pause, pick(FaultTarget::ledger, FaultTarget::risk), 1);
    scene.fill(20, scene.order(10, 5), 5, 1, 3000);
    expect_if_planted("fill_late");
}

TEST_P(Rule, OnlyLedgersOfItsOwnShardExcuseALateFill) {
    scene.topology().ledgers = 6;
    scene.fault(100, FaultAction::kill, FaultTarget::ledger, 0);
    scene.fault(500, FaultAction::pause, FaultTarget::ledger, pick(2, 3));
    scene.fill(20, scene.order(10, 5), 5, 1, 3000);
    expect_if_planted("fill_late");
}

TEST_P(Rule, OnlyKeepersOfItsOwnShardExcuseALateFill) {
    scene.topology().keepers = 6;
    scene.fault(100, FaultAction::kill, FaultTarget::keeper, 0);
    scene.fault(500, FaultAction::pause, FaultTarget::keeper, pick(2, 3));
    scene.fill(20, scene.order(10, 5), 5, 1, 3000);
    expect_if_planted("fill_late");
}

TEST_P(Rule, TwoFaultsExcuseALateFillOnlyUntilSoonAfterTheirRepair) {
    for (const std::uint32_t keeper : {0, 1}) {
        scene.fault(100, FaultAction::pause, FaultTarget::keeper, keeper);
        scene.fault(200, FaultAction::resume, FaultTarget::keeper, keeper);
    }
    scene.fill(20, scene.order(10, 5), 5, 1, pick(4100, 4300));
    expect_if_planted("fill_late");
}

TEST_P(Rule, OnlyAFaultOfItsOwnExchangeExcusesALateFill) {
    scene.fault(100, FaultAction::pause, FaultTarget::exchange, pick(0, 1));
    scene.fill(20, scene.order(10, 5), 5, 1, 3000);
    expect_if_planted("fill_late");
}

TEST_P(Rule, EveryOrderIsAnswered) {
    scene.order(10, 1);
    scene.orders_dropped = pick(0, 1);
    expect_if_planted("unanswered");
}

TEST_P(Rule, ALimitIsNoHigherThanTheModels) {
    scene.fill(20, scene.order(10, 300), 300);
    scene.saved(100, scene.start_run(50, dollars(pick(0, 1))));
    expect_if_planted("wrong_limit");
}

TEST_P(Rule, OnlyASavedDepositAddsCash) {
    auto run = scene.start_run(10, dollars(500));
    run.back().values[3] += dollars(500).micros;
    scene.saved(20, {{TraceKind::transfer_saved, 0, {dollars(pick(500, 499)).micros}}});
    scene.saved(100, run);
    expect_if_planted("wrong_limit");
}

TEST_P(Rule, AnOlderRunNeverReplacesANewerOne) {
    const auto older = scene.start_run(10);
    const auto newer = scene.start_run(20);
    scene.saved(pick(100, 300), older);
    scene.saved(200, newer);
    expect_if_planted("wrong_limit");
}

TEST_P(Rule, OnlyAnAmendThatAddsNothingKeepsItsCharge) {
    const Money charge{10'000'000};
    const auto first = scene.order(10, 2, {.unit_charge = charge});
    scene.order(20, 1, {.through = pick(0.0, 1.0), .unit_charge = charge, .replaces = &first});
    expect_if_planted("undercharge");
}

TEST_P(Rule, AChargeCoversTheWorstLoss) {
    scene.order(10, 1, {.unit_charge = {pick(10'000'000, 9'990'000)}});
    expect_if_planted("undercharge");
}

}  // namespace
}  // namespace headroom::audit
