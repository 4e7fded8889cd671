// How the ledger and the gateways share one small limit, and what they say when it runs out.
#include "protocol/budget.h"
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class Splitting : public Scenario {
protected:
    // The budget entries for the tight account that cross the network, either way, during `action`.
    std::size_t entries_during(const std::function<void()>& action) {
        std::size_t entries = 0;
        const auto count = [&](const auto& list) {
            for (const auto& entry : list) entries += entry.account == tight ? 1 : 0;
        };
        world().on_send = [&](NodeId, NodeId to, Frame frame) {
            Host& host = world().host(to);
            host.dispatch<BudgetReport>(frame, [&](const auto& report) { count(report.usage); });
            host.dispatch<BudgetUpdate>(frame, [&](const auto& update) { count(update.budgets); });
            return true;
        };
        action();
        world().on_send = nullptr;
        return entries;
    }

    // Asks on every gateway, so that each can learn the answer.
    void ask_everywhere(Quantity quantity) {
        for (std::uint32_t gateway = 0; gateway < 3; ++gateway)
            ask(gateway, order(tight, quantity));
        world().run_for(100ms);
    }

    // What a client is told of the roomy account's room, when it sends an order that can never fit.
    double room_told(std::uint32_t gateway) {
        const Ticket& blocked = ask(gateway, order(roomy, 100'000'000));
        return to_double(cluster().gateway(gateway).room_left(blocked).value_or(money_max));
    }
    void keep_busy(Duration time) {
        for (const Duration end = world().now() + time; world().now() < end;) {
            const Ticket& ticket = ask(1, order(roomy, 1));
            world().run_for(10ms);
            cluster().gateway(1).cancel(ticket.answer.value_or(Answer{}).token);
        }
    }
    double room() { return to_double(detail(roomy).row.room); }
};

TEST_F(Splitting, AnExhaustedAccountIsBlockedWithoutAStormOfRequests) {
    start();
    ASSERT_TRUE(insist(0, order(tight, 100), 200ms));
    ask_everywhere(10);
    const std::size_t entries = entries_during([&] {
        for (std::uint32_t turn = 0; turn < 600; ++turn) {
            ASSERT_EQ(reason(turn % 3, order(tight, 10)), Reason::no_headroom) << turn;
            world().run_for(5ms);
        }
    });
    EXPECT_LT(entries, 60U);
}

TEST_F(Splitting, SmallOrdersLeaveARichAccountBudgetForALargeOne) {
    start();
    ASSERT_EQ(denials_during(2s), 0U);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_EQ(reason(gateway, order(roomy, 200'000)), Reason::none) << gateway;
    }
}

TEST_F(Splitting, ASmallReleaseElsewhereLiftsTheBlock) {
    start();
    const Ticket* small = insist(0, order(tight, 2), 200ms);
    ASSERT_TRUE(small);
    ASSERT_TRUE(insist(0, order(tight, 50), 200ms));
    // The largest order that fits now. Charges are rounded up, so a single lot more may fit too.
    const Money unit = small->answer.value_or(Answer{}).token.unit_charge;
    const Quantity fits = detail(tight).row.limit.micros / unit.micros - 52;
    ask(1, order(tight, fits + 2));
    world().run_for(100ms);
    ASSERT_EQ(reason(1, order(tight, fits + 2)), Reason::no_headroom);

    cluster().gateway(0).cancel(small->answer.value_or(Answer{}).token);
    world().run_for(100ms);
    EXPECT_EQ(reason(1, order(tight, fits + 2), 200ms), Reason::none);
}

TEST_F(Splitting, AnUnreportedReleaseDoesNotBlockAPatientOrder) {
    start();
    const Ticket* small = insist(0, order(tight, 2), 200ms);
    ASSERT_TRUE(small);
    const Answer answer = small->answer.value_or(Answer{});
    const Quantity fits = detail(tight).row.limit.micros / answer.token.unit_charge.micros;
    world().run_for(100ms);
    cluster().gateway(0).cancel(answer.token);
    world().run_for(20ms);
    EXPECT_EQ(reason(1, order(tight, fits), 200ms), Reason::none);
}

TEST_F(Splitting, TheLedgerHearsOfTheSmallestChangeWithinASecond) {
    start();
    ASSERT_TRUE(insist(0, order(roomy, 1), 100ms));
    world().run_for(100ms);
    const Money before = detail(roomy).row.exposure;
    const Answer answer = ask(0, order(roomy, 1)).answer.value_or(Answer{});
    world().run_for(1s);
    EXPECT_EQ(detail(roomy).row.exposure, before + answer.charge);
    cluster().gateway(0).cancel(answer.token);
    world().run_for(1s);
    EXPECT_EQ(detail(roomy).row.exposure, before);
}

TEST_F(Splitting, AnOrderThatCanNeverFitIsBlockedAtOnceAndMovesNothing) {
    start();
    ask_everywhere(1);
    EXPECT_EQ(reason(0, order(tight, 200)), Reason::no_headroom);
    world().run_for(30ms);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway)
        EXPECT_EQ(reason(gateway, order(tight, 15)), Reason::none);
}

TEST_F(Splitting, ARetryMayComeASecondLater) {
    start();
    ASSERT_EQ(reason(1, order(tight, 95)), Reason::budget_elsewhere);
    world().run_for(1s);
    EXPECT_EQ(reason(1, order(tight, 95)), Reason::none);
}

TEST_F(Splitting, AGatewayThatWasSilentDuringAnOrderElsewhereLearnsTheRoom) {
    start();
    for (const std::uint32_t gateway : {0, 1})
        ASSERT_TRUE(ask(gateway, order(roomy, 2'000'000), 50ms).approved());
    world().run_for(1s);
    world().pause(gateway_node(0));
    world().run_for(350ms);
    ASSERT_TRUE(ask(1, order(roomy, 2'000'000), 50ms).approved());
    world().run_for(60ms);
    world().resume(gateway_node(0));
    world().run_for(1s);
    EXPECT_NEAR(room_told(0), room(), 1e7);
}

TEST_F(Splitting, OneOfManyGatewaysLearnsTheRoomOnceItHasBlockedAnOrder) {
    blueprint.settings.topology.gateways = 10;
    start();
    ASSERT_TRUE(ask(1, order(roomy, 2'000'000), 50ms).approved());
    ASSERT_TRUE(ask(0, order(roomy, 1)).approved());
    keep_busy(2s);
    ASSERT_TRUE(ask(1, order(roomy, 2'000'000), 50ms).approved());
    ASSERT_GT(room_told(0), 0);
    keep_busy(1s);
    EXPECT_NEAR(room_told(0), room(), 1e7);
}

TEST_F(Splitting, WhatGatewaysReserveForFurtherMovesIsStillToldAsRoom) {
    start();
    const double limit = to_double(detail(roomy).row.limit);
    double charged = 0;
    for (const std::uint32_t gateway : {0, 1}) {
        const Ticket& resting = ask(gateway, order(roomy, 10'000'000), 50ms);
        ASSERT_TRUE(resting.approved());
        charged += to_double(resting.answer.value_or(Answer{}).charge);
    }
    for (const double factor : {1.002, 1 / 1.002}) {
        cluster().market().move({alfa}, factor);
        world().run_for(1s);
    }
    for (const std::uint32_t gateway : {0, 1, 2})
        EXPECT_NEAR(room_told(gateway), limit - charged, 0.01 * limit) << gateway;
}

TEST_F(Splitting, ASmallReleaseIsToldAsRoomAtOnce) {
    start();
    const Ticket& small = ask(0, order(roomy, 100'000), 50ms);
    ASSERT_TRUE(small.approved());
    world().run_for(1s);
    const double before = room_told(0);
    const Answer answer = small.answer.value_or(Answer{});
    cluster().gateway(0).cancel(answer.token);
    world().run_for(5ms);
    EXPECT_NEAR(room_told(0) - before, to_double(answer.charge), 1000);
}

TEST_F(Splitting, BudgetStandsStillWhenOrdersStop) {
    start();
    for (int turn = 0; turn < 3; ++turn) ask_everywhere(9);
    ask(2, order(tight, 20));
    world().run_for(4s);
    EXPECT_EQ(entries_during([&] { world().run_for(5s); }), 0U);
}

// The three orders need 1,200 in all.
TEST_F(Splitting, KnownIssueAnOrderJustBeyondTheLastRoomComesToBeBlocked) {
    const AccountId account = add_account(blueprint.firm, 1190);
    start();
    ASSERT_TRUE(insist(1, order(account, 60), 1s));
    ASSERT_TRUE(insist(2, order(account, 30), 1s));
    ASSERT_FALSE(insist(0, order(account, 10), 2s));
    support::known_issue("last-room-is-never-blocked", name_of(reason(0, order(account, 10))),
                         {.right = "no_headroom", .wrong = "budget_elsewhere"});
}

}  // namespace
}  // namespace headroom::sim
