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
    scene.tick(20, 99);
    scene.saved(100, scene.start_run(50));
    scene.order(110, 1000, {.call_ms = pick(11.0, 9.0)});
}

TEST_P(Overspend, APendingAmendHoldsTheLargerQuantityAtTheLargerCharge) {
    const Placed first = scene.order(10, 400);
    const Placed amend = scene.order(20, 100, {.unit_charge = dollars(20), .replaces = &first});
    scene.order(25, 200);
    scene.exchange(30, amended, amend);
    scene.order(pick(31, 29), 600);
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

TEST_P(Overspend, AFillWithNoTokenBindsWithinALease) {
    scene.fill(10, {.order = {.instrument = Scene::stock}}, 500);
    scene.order(pick(1000, 1100), 1000);
}

TEST_P(Overspend, APositionClosesOnlyOnce) {
    const Placed first = scene.order(10, 60, {.side = Side::sell, .unit_charge = {}});
    scene.fill(20, first, 50);
    scene.cancel(30, first);
    scene.order(40, pick(50, 51), {.gateway = 1, .side = Side::sell, .unit_charge = {}});
}

TEST_P(Overspend, AClosingOrderMustBeOnTheOtherSide) {
    scene.order(10, 1, {.side = pick(Side::sell, Side::buy), .unit_charge = {}});
}

TEST_P(Overspend, AnUnknownAccountHasNoLimit) {
    scene.order(
        10, 1,
        {.account = AccountId{UINT32_MAX}, .reason = pick(Reason::unknown_account, Reason::none)});
}

}  // namespace
}  // namespace headroom::audit
