// What a caller is told, and what becomes of its requests, across amends and incarnations.
#include <gmock/gmock.h>

#include "guest.h"
#include "protocol/labels.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using testing::ElementsAre;

constexpr NodeId exchange{Role::exchange, 0};

struct Requests : Guest, Listener {
    Token approve(const Order& order) {
        const Answer answer = checker().check(order);
        EXPECT_EQ(answer.reason, Reason::none);
        run_for(20ms);
        return answer.token;
    }
    void poll() {
        while (checker().poll(*this) != 0) continue;
    }
    std::uint64_t resting() { return cluster->tool().exchange(exchange.index).value().open_orders; }
    void on_report(const Report& report) override { kinds.push_back(report.kind); }
    void on_acknowledged(std::uint64_t serial) override { acknowledged = serial; }

    std::vector<ReportKind> kinds;
    std::uint64_t acknowledged = 0;
};

TEST_F(Requests, ACancelUnderTheTokenThatAnAmendReplacedEndsTheOrder) {
    start();
    const Token old = approve(order(roomy, 10));
    approve(order(roomy, 20, {old, 10}));
    ASSERT_TRUE(checker().cancel(old));
    run_for(20ms);
    poll();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::amended, ReportKind::cancelled));
}

TEST_F(Requests, SoDoesOneUnderAnAmendThatWasRejectedOrBuiltOnThat) {
    start();
    const Token old = approve(order(roomy, 10));
    Order doomed = order(roomy, 20, {old, 10});
    doomed.venue_data = venue::pack({.fate = venue::Fate::reject});
    const Token rejected = approve(doomed);
    ASSERT_TRUE(checker().cancel(approve(order(roomy, 30, {rejected, 20}))));
    run_for(20ms);
    poll();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::amend_rejected, ReportKind::amend_rejected,
                                   ReportKind::cancelled));
}

TEST_F(Requests, ACancelTakesItsOwnLabelsToTheExchange) {
    start();
    const Token token = approve(order(roomy, 10));
    run_for(20ms);
    std::vector<PlacedLabels> sent;
    world().on_send = [&](NodeId, NodeId, Frame frame) {
        if (frame.type == LabelledBatch::type)
            sent = wire::decode<LabelledBatch>(frame.body).value().labels;
        return true;
    };
    const Labels labels{.trader = "RISK", .fields = {{1028, "Y"}}};
    ASSERT_TRUE(checker().label({.incarnation = token.incarnation,
                                 .sequence = token.serial,
                                 .entry = gateway::Entry::cancel_labels},
                                pack(labels)));
    ASSERT_TRUE(checker().cancel(token));
    run_for(20ms);
    world().on_send = {};
    ASSERT_EQ(sent.size(), 1);
    EXPECT_EQ(unpack_labels(sent.front().packed), labels);
}

struct FirstToken : Requests {
    Token amend_often(int amends) {
        const Token first = approve(order(roomy, 10));
        for (Token token = first; amends > 0; --amends) {
            token = approve(order(roomy, 10, {token, 10}));
            poll();
        }
        return first;
    }
};

TEST_F(FirstToken, CancelsAnOrderAfterMoreAmendsThanItsGatewayRemembers) {
    blueprint.settings.ring_records = 256;
    start();
    ASSERT_TRUE(checker().cancel(amend_often(300)));
    run_for(20ms);
    poll();
    EXPECT_EQ(resting(), 0U);
    EXPECT_EQ(kinds.back(), ReportKind::cancelled);
}

TEST_F(FirstToken, CancelsAnOrderAfterARestart) {
    start();
    const Token first = amend_often(2);
    world().kill(node);
    world().start(node);
    run_for(1s);
    ASSERT_EQ(resting(), 1U);
    ASSERT_TRUE(checker().cancel(first));
    run_for(20ms);
    poll();
    EXPECT_EQ(resting(), 0U);
    EXPECT_EQ(kinds.back(), ReportKind::cancelled);
}

TEST_F(Requests, ACancelThatWaitsForItsExchangeOutlivesItsIncarnation) {
    start();
    const Token token = approve(order(roomy, 10));
    world().isolate(node);
    ASSERT_TRUE(checker().cancel(token));
    run_for(3s);
    world().heal(node);
    world().cut(node, exchange);
    run_for(1s);
    ASSERT_NE(core->board().incarnation.load(), token.incarnation);
    ASSERT_EQ(resting(), 1U);
    world().heal_all();
    run_for(500ms);
    EXPECT_EQ(resting(), 0U);

    poll();
    ASSERT_TRUE(checker().cancel(token, roomy));
    run_for(20ms);
    poll();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::cancelled));
}

TEST_F(Requests, AndAProcessThatStopsInGoodOrder) {
    start();
    const Token token = approve(order(roomy, 10));
    world().cut(node, exchange);
    ASSERT_TRUE(checker().cancel(token));
    run_for(100ms);
    core->bequeath_cancels();
    world().kill(node);
    world().heal_all();
    ASSERT_EQ(resting(), 1U);
    world().start(node);
    run_for(1s);
    EXPECT_EQ(resting(), 0U);
}

// The other gateway's order is held up on its way for as long as it can be.
struct OvertakingCancel : Requests {
    void send_both() {
        start();
        constexpr NodeId sender{Role::gateway, 0};
        world().cut(sender, exchange);
        cluster->record(Cluster::Fault::cut, sender);
        const Ticket& ticket = cluster->gateway(0).send(order(roomy, 10), 10ms);
        run_for(20ms);
        ASSERT_TRUE(ticket.approved());
        ASSERT_TRUE(checker().cancel(ticket.answer.value_or(Answer{}).token, roomy));
        run_for(250ms);
    }
    void let_it_arrive() {
        world().heal_all();
        run_for(1s);
        poll();
        EXPECT_EQ(cluster->tool().exchange(exchange.index).value().orders, 1U);
        EXPECT_EQ(resting(), 0U);
    }
};

TEST_F(OvertakingCancel, EndsTheOrderWhenThatArrives) {
    send_both();
    let_it_arrive();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::cancelled));
}

TEST_F(OvertakingCancel, OutlivesAProcessThatStopsInGoodOrder) {
    send_both();
    core->bequeath_cancels();
    world().kill(node);
    world().start(node);
    let_it_arrive();
}

TEST_F(OvertakingCancel, IsRefusedOnceTheOrderCanNoLongerArrive) {
    send_both();
    poll();
    EXPECT_THAT(kinds, ElementsAre());
    run_for(400ms);
    poll();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::cancel_rejected));
    let_it_arrive();
}

TEST_F(Requests, AnApprovalThatOnlyTheNextIncarnationSavesIsNotAcknowledged) {
    start();
    world().pause(node);
    const Token token = approve(order(roomy, 10));
    run_for(3s);
    world().resume(node);
    run_for(1s);
    poll();
    poll();
    EXPECT_EQ(view().unsaved_records, 0U);
    EXPECT_LT(acknowledged, token.serial);

    connect();
    const Token next = approve(order(roomy, 10));
    run_for(50ms);
    poll();
    EXPECT_GE(acknowledged, next.serial);
}

TEST_F(Requests, WhatAnIncarnationSavedIsAcknowledgedThoughItEndsBeforeThePoll) {
    start();
    const Token token = approve(order(roomy, 10));
    world().run_for(50ms);
    ASSERT_EQ(view().unsaved_records, 0U);
    ASSERT_LT(acknowledged, token.serial);
    world().pause(node);
    world().run_for(3s);
    world().resume(node);
    world().run_for(1s);
    ASSERT_NE(view().incarnation, token.incarnation);
    poll();
    EXPECT_GE(acknowledged, token.serial);
}

TEST_F(Requests, AnAmendOfALiveStopCannotTakeItsCollarToAStopFurtherOut) {
    start();
    const auto stop_order = [&](double stop, double price, Replaced replaces = {}) {
        Order made = order(roomy, 10, replaces);
        made.price = price_near(price);
        made.handling.stop_price = price_near(stop);
        return approve(made);
    };
    const Token live = stop_order(90, 100);
    const Token waiting = stop_order(120, 120);
    run_for(100ms);
    stop_order(150, 150, {live, 10});
    stop_order(90, 101, {live, 10});
    stop_order(150, 150, {waiting, 10});
    poll();
    EXPECT_THAT(kinds,
                ElementsAre(ReportKind::amend_rejected, ReportKind::amended, ReportKind::amended));
}

TEST_F(Requests, AnAmendThatItsCallerHadUnderchargedIsRejected) {
    start();
    const Token old = approve(order(roomy, 10));
    for (const Standing& lie : {Standing{.filled = 9}, Standing{.worst_price = price_near(102)}}) {
        Order dearer = order(roomy, 10, {old, 10});
        dearer.price = price_near(101);
        EXPECT_EQ(checker().submit(dearer, {}, lie).value().reason, Reason::none);
        run_for(20ms);
    }
    poll();
    EXPECT_THAT(kinds, ElementsAre(ReportKind::amend_rejected, ReportKind::amend_rejected));
}

}  // namespace
}  // namespace headroom::sim
