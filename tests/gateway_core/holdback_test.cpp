// Orders that are answered at once, and leave only when their caller says so.
#include <gmock/gmock.h>

#include "gateway/orders/holdback.h"
#include "gateway/orders/mass_cancels.h"
#include "guest.h"

namespace headroom::sim {
namespace {

using testing::ElementsAre;

struct Holdbacks : Guest, Listener {
    void begin() {
        start();
        ASSERT_TRUE(checker().send_through({connection}));
    }
    Token approve(const Order& order) {
        const Answer answer = checker().check(order);
        EXPECT_EQ(answer.reason, Reason::none);
        run_for(20ms);
        return answer.token;
    }
    std::uint64_t resting_after(const OrderId& last_to_leave) {
        EXPECT_TRUE(checker().send_through(last_to_leave));
        run_for(20ms);
        while (checker().poll(*this) != 0) continue;
        const std::uint64_t count = cluster->tool().exchange(0).value().open_orders;
        run_for({});
        return count;
    }
    void on_report(const Report& report) override {
        kinds.push_back(report.kind);
        last = report;
    }

    std::vector<ReportKind> kinds;
    Report last;
};

TEST_F(Holdbacks, OrdersLeaveUpToTheOneThatIsNamedAndNoOtherConnectionWaits) {
    begin();
    const Order first = order(roomy, 10);
    const Order second = order(roomy, 10);
    const Order third = order(roomy, 10);
    approve(first);
    approve(second);
    EXPECT_EQ(resting_after({connection}), 0U);
    EXPECT_EQ(resting_after(first.id), 1U);
    connect();
    approve(order(roomy, 10));
    EXPECT_EQ(resting_after(first.id), 2U);
    EXPECT_EQ(resting_after(third.id), 3U);
    approve(third);
    EXPECT_EQ(resting_after(first.id), 4U) << "one that was let go before its approval";
}

TEST_F(Holdbacks, OneThatIsLetAheadLeavesAtOnceButNotAheadOfAnotherInItsInstrument) {
    begin();
    const auto approve_ahead = [&](const Order& next) {
        ASSERT_TRUE(checker().send_through(next.id, /*alone=*/true));
        approve(next);
    };
    approve_ahead(order(roomy, 10));
    EXPECT_EQ(resting_after({connection}), 1U);
    const Order waiting = order(roomy, 10);
    approve(waiting);
    approve_ahead(order(roomy, 10));
    approve(order(roomy, 10));
    EXPECT_EQ(resting_after({connection}), 1U);
    EXPECT_EQ(resting_after(waiting.id), 3U);
}

TEST_F(Holdbacks, NoOptionOvertakesAnOrderInItsStock) {
    begin();
    const Order stock = order(roomy, 10);
    approve(stock);
    Order put = order(roomy, 1);
    put.instrument = blueprint.firm.find_instrument("ALFA-C105").value();
    put.price = market_price;
    ASSERT_TRUE(checker().send_through(put.id, /*alone=*/true));
    approve(put);
    EXPECT_EQ(resting_after({connection}), 0U) << "overtaken";
    EXPECT_EQ(resting_after(stock.id), 2U);
}

// Or in a steady flow of amends, a busy instrument's orders would never catch up.
TEST(Holdback, OneThatIsLetAheadWaitsForNoOtherUnderlying) {
    gateway::Holdback holdback;
    holdback.send_through(1, 0);
    const auto hold = [&](std::uint64_t sequence, gateway::Holdback::Underlying underlying) {
        ASSERT_TRUE(holdback.holds(1, sequence, underlying));
        holdback.add({{.serial = sequence, .client_sequence = sequence, .connection = 1},
                      {},
                      {},
                      {},
                      underlying});
    };
    hold(1, 1);
    hold(2, 2);
    for (const std::uint64_t sequence : {3, 4, 5}) holdback.let_ahead(1, sequence);
    hold(3, 1);
    hold(4, 2);
    EXPECT_FALSE(holdback.holds(1, 5, 3));
    std::vector<std::uint64_t> freed;
    for (const auto& each : holdback.send_through(1, 1)) freed.push_back(each.request.serial);
    EXPECT_THAT(freed, ElementsAre(1, 3));
}

TEST_F(Holdbacks, AnOrderHasPassedOnceItsExchangeHasItOrHasBeenSilentForAWhile) {
    begin();
    const auto has_passed_after = [&](const Order& next, Duration time) {
        approve(next);
        EXPECT_TRUE(checker().send_through(next.id));
        const std::uint64_t release = checker().check(order(roomy, 1)).token.serial - 1;
        run_for(time);
        return core->passed_serial() >= release;
    };
    EXPECT_TRUE(has_passed_after(order(roomy, 10), 20ms));
    world().cut(node, {Role::exchange, 0});
    EXPECT_FALSE(has_passed_after(order(roomy, 10), 20ms));
    EXPECT_TRUE(has_passed_after(order(roomy, 10), 150ms));
}

// Another gateway's mass cancel waits for what has not arrived.
TEST_F(Holdbacks, AWaitingOrderIsNotToldAsArrived) {
    begin();
    const NodeId asker{Role::gateway, 0};
    gateway::TransitView told;
    world().on_send = [&](NodeId, NodeId, Frame frame) {
        if (frame.type == told.type) told = wire::decode<gateway::TransitView>(frame.body).value();
        return true;
    };
    const auto arrived = [&] {
        for (int turn = 0; turn < 3; ++turn, run_for(20ms))
            world().host(asker).send(node, gateway::TransitQuery{});
        return told.arrived;
    };
    const Order waiting = order(roomy, 10);
    const Token token = approve(waiting);
    EXPECT_LT(arrived(), token.serial);
    EXPECT_GE(told.last_serial, token.serial);
    ASSERT_EQ(resting_after(waiting.id), 1U);
    EXPECT_GE(arrived(), token.serial);
    world().on_send = nullptr;
}

TEST_F(Holdbacks, ACancelEndsAWaitingOrderAndFreesItsCharge) {
    begin();
    const Token token = approve(order(roomy, 10));
    const Order amend = order(roomy, 20, {token, 10});
    ASSERT_TRUE(checker().cancel(approve(amend)));
    EXPECT_EQ(resting_after({connection}), 0U);
    EXPECT_EQ(last.cause(), CancelCause::request);
    EXPECT_EQ(resting_after(amend.id), 0U);
    EXPECT_THAT(kinds, ElementsAre(ReportKind::cancelled, ReportKind::amend_rejected));
    EXPECT_EQ(view().open_orders, 0U);
}

TEST_F(Holdbacks, AMassCancelEndsAndCountsOnlyItsAccountsWaitingOrders) {
    begin();
    approve(order(roomy, 10));
    ASSERT_TRUE(checker().cancel_all(tight, any_instrument));
    ASSERT_TRUE(checker().cancel_all(roomy, any_instrument));
    const Order later = order(roomy, 10);
    approve(later);
    EXPECT_EQ(resting_after(later.id), 1U);
    EXPECT_THAT(kinds, ElementsAre(ReportKind::cancelled, ReportKind::mass_cancelled,
                                   ReportKind::mass_cancelled));
    EXPECT_EQ(last.quantity, 1);
}

TEST_F(Holdbacks, AnOrderThatHasWaitedTooLongNeverTrades) {
    begin();
    const Order late = order(roomy, 10);
    approve(late);
    run_for(blueprint.settings.lease_term);
    EXPECT_EQ(resting_after(late.id), 0U);
    EXPECT_THAT(kinds, ElementsAre(ReportKind::rejected));
}

TEST_F(Holdbacks, WhatIsNeverLetGoIsRejectedHereAndFreesItsCharge) {
    begin();
    const Order first = order(roomy, 10);
    const Token resting = approve(first);
    ASSERT_EQ(resting_after(first.id), 1U);
    std::size_t sent = 0;
    world().on_send = [&](NodeId from, NodeId /*to*/, Frame frame) {
        if (from == node && frame.type == OrderBatch::type)
            sent += wire::decode<OrderBatch>(frame.body).value().requests.size();
        return true;
    };
    approve(order(roomy, 20, {resting, 10}));
    const Token held = approve(order(roomy, 100));
    approve(order(roomy, 90, {held, 100}));
    run_for(2 * order_age_max(blueprint.settings));
    EXPECT_EQ(view().open_orders, 1U);
    EXPECT_EQ(resting_after(first.id), 1U);
    EXPECT_THAT(kinds, ElementsAre(ReportKind::amend_rejected, ReportKind::rejected,
                                   ReportKind::amend_rejected));
    EXPECT_EQ(sent, 0U);
    world().on_send = nullptr;
    const Order again = order(roomy, 100);
    approve(again);
    EXPECT_EQ(resting_after(again.id), 2U);
}

using AtOnce = Guest;

TEST_F(AtOnce, NoRequestWaitsForATickOrAConfirmation) {
    start();
    std::size_t sent = 0;
    world().on_send = [&](NodeId from, NodeId /*to*/, Frame frame) {
        if (from == node && frame.type == OrderBatch::type) {
            sent += wire::decode<OrderBatch>(frame.body).value().requests.size();
        }
        return true;
    };
    const auto sent_by_now = [&] {
        core->send_orders(world().clock(node));
        return sent;
    };
    const Token first = checker().check(order(roomy, 1)).token;
    EXPECT_EQ(sent_by_now(), 1U);
    ASSERT_TRUE(checker().cancel(first));
    EXPECT_EQ(sent_by_now(), 2U);

    ASSERT_TRUE(checker().send_through({connection}));
    const Order held = order(roomy, 1);
    ASSERT_EQ(checker().check(held).verdict, Verdict::approve);
    EXPECT_EQ(sent_by_now(), 2U);
    ASSERT_TRUE(checker().send_through(held.id));
    EXPECT_EQ(sent_by_now(), 3U);
    world().on_send = {};
}

}  // namespace
}  // namespace headroom::sim
