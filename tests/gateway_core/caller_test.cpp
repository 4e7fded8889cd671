// Callers that have their own exchange connection, or don't do all that they should.
#include "guest.h"

namespace headroom::sim {
namespace {

struct Caller : Guest, Listener {
    Token approve(const Order& order) {
        const Answer answer = checker().check(order);
        EXPECT_EQ(answer.reason, Reason::none);
        return answer.token;
    }
    void report(Token token, ReportKind kind, std::int32_t quantity = 0) {
        ASSERT_TRUE(checker().report({.token = token, .quantity = quantity, .kind = kind}));
    }
    std::uint64_t open_orders() {
        run_for(10ms);
        return view().open_orders;
    }
    void on_answer(const Order& /*order*/, const Answer& answer) override { last = answer; }

    Answer last;
};

TEST_F(Caller, AnAmendOfAPendingAmendEndsTheOrderThatItReplaces) {
    start(/*own_exchange_connection=*/true);
    const Token first = approve(order(roomy, 10));
    const Token second = approve(order(roomy, 20, {first, 10}));
    const Token third = approve(order(roomy, 30, {second, 20}));
    report(first, ReportKind::fill, 4);
    report(second, ReportKind::amended);
    report(third, ReportKind::amended);
    EXPECT_EQ(open_orders(), 1U);
    report(third, ReportKind::fill, 26);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(Caller, ARejectedAmendOrCancelLeavesTheOrderCharged) {
    start(/*own_exchange_connection=*/true);
    const Token first = approve(order(roomy, 10));
    const Token smaller = approve(order(roomy, 1, {first, 10}));
    report(smaller, ReportKind::cancel_rejected);
    report(smaller, ReportKind::amend_rejected);
    report(first, ReportKind::amend_rejected);
    EXPECT_EQ(open_orders(), 1U);
    report(first, ReportKind::cancelled);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(Caller, AWithdrawnAmendOfAnEndedOrderHoldsNothing) {
    blueprint.settings.answer_when = AnswerWhen::saved;
    start(/*own_exchange_connection=*/true);
    ASSERT_FALSE(checker().submit(order(roomy, 10), {}));
    run_for(15ms);
    checker().poll(*this);
    ASSERT_EQ(last.reason, Reason::none);
    report(last.token, ReportKind::cancelled);

    for (std::uint32_t index = 0; index < 3; ++index) {
        world().stall(node, {Role::keeper, index}, 100ms);
    }
    ASSERT_FALSE(checker().submit(order(roomy, 20, {last.token, 10}), {}));
    run_for(50ms);
    checker().poll(*this);
    ASSERT_EQ(last.reason, Reason::deadline_passed);
    EXPECT_EQ(open_orders(), 0U);
}

TEST_F(Caller, OnlyTheExchangeCanEndAnOrderOfTheBuiltInConnection) {
    start();
    report(approve(order(roomy, 10)), ReportKind::cancelled);
    EXPECT_EQ(open_orders(), 1U);
}

// The old incarnation's fills are never reported, so its order must not seem to end without them.
TEST_F(Caller, ACancelIsCarriedOutButNotReportedUntilTheCallerKnowsOfTheRestart) {
    start();
    const Token before = approve(order(roomy, 10));
    const Token after = approve(order(roomy, 10));
    run_for(50ms);
    world().pause(node);
    run_for(3s);
    world().resume(node);
    run_for(500ms);

    struct : Listener {
        void on_report(const Report& report) override { kinds.push_back(report.kind); }
        std::vector<ReportKind> kinds;
    } heard;
    ASSERT_TRUE(checker().cancel(before));
    run_for(50ms);
    checker().poll(heard);
    EXPECT_TRUE(heard.kinds.empty());
    EXPECT_EQ(cluster->tool().exchange(0).value().open_orders, 1U);
    for (const Token& token : {after, before, before}) {
        ASSERT_TRUE(checker().cancel(token));
        run_for(50ms);
    }
    run_for(1s);
    checker().poll(heard);
    EXPECT_EQ(heard.kinds, (std::vector{ReportKind::cancelled, ReportKind::cancelled,
                                        ReportKind::cancel_rejected}));
}

TEST_F(Caller, ReportsThatAreNeverPolledStopOrdersAndNoneIsLost) {
    blueprint.settings.open_orders_max = 100;
    start();
    std::size_t approved = 0;
    Reason reason = Reason::none;
    while (reason == Reason::none && approved < 2 * blueprint.settings.ring_records) {
        const Answer answer = checker().check(order(roomy, 1));
        reason = answer.reason;
        approved += reason == Reason::none && checker().cancel(answer.token) ? 1 : 0;
        run_for(1ms);
    }
    EXPECT_EQ(reason, Reason::too_many_orders);

    struct : Listener {
        void on_report(const Report& /*report*/) override { ++reports; }
        std::size_t reports = 0;
    } counter;
    for (int turn = 0; turn < 100; ++turn, run_for(1ms)) checker().poll(counter);
    EXPECT_EQ(counter.reports, approved);
    approve(order(roomy, 1));
}

// No ledger would hear of the fills, and a restart would forget them.
TEST_F(Caller, AnOwnConnectionWithNoAdapterApprovesNothing) {
    has_adapter = false;
    start(/*own_exchange_connection=*/true);
    EXPECT_EQ(checker().check(order(roomy, 10)).reason, Reason::no_adapter);
    ASSERT_FALSE(cluster->alerts().empty());
    EXPECT_NE(cluster->alerts()[0].find("no adapter"), std::string::npos);
}

TEST_F(Caller, AnOwnConnectionStopsWhileItsAdapterIsAway) {
    start(/*own_exchange_connection=*/true);
    world().pause({Role::exchange, 0});
    run_for(600ms);
    EXPECT_EQ(checker().check(order(roomy, 10)).reason, Reason::no_adapter);
    world().resume({Role::exchange, 0});
    run_for(300ms);
    approve(order(roomy, 10));
}

TEST_F(Caller, AFillAfterItsCancelIsNotSpentAgain) {
    start(/*own_exchange_connection=*/true);
    ASSERT_FALSE(checker().submit(order(tight, 100), 1s));
    for (int turn = 0; turn < 100; ++turn, run_for(1ms)) checker().poll(*this);
    ASSERT_EQ(last.reason, Reason::none);
    report(last.token, ReportKind::cancelled);
    run_for(50ms);
    report(last.token, ReportKind::fill, 100);
    run_for(50ms);
    if (const auto answer = checker().submit(order(tight, 100), 100ms)) last = *answer;
    for (int turn = 0; turn < 200; ++turn, run_for(1ms)) checker().poll(*this);
    // The fill is in no drop copy yet. It holds its room, but does not prove the account full.
    EXPECT_EQ(last.reason, Reason::budget_elsewhere);
    EXPECT_GT(cluster->tool().accounts(1).value().front().row.exposure, money_below(1200));
}

TEST_F(Caller, AFillThatCannotBeChargedEndsTheIncarnation) {
    start(/*own_exchange_connection=*/true);
    Token token = approve(order(roomy, 10));
    token.serial += 100;
    report(token, ReportKind::fill, 1);
    run_for(500ms);
    EXPECT_EQ(checker().check(order(roomy, 10)).reason, Reason::stale_connection);
    connect();
    approve(order(roomy, 10));
}

TEST_F(Caller, MayObjectToAnOrderThatHasWaited) {
    start();
    ASSERT_FALSE(checker().submit(order(tight, 100), 1s));
    checker().review_waiting([](const Order&) { return Reason::not_permitted; });
    for (int turn = 0; turn < 100; ++turn, run_for(1ms)) checker().poll(*this);
    EXPECT_EQ(last.reason, Reason::not_permitted);
    EXPECT_EQ(open_orders(), 0U);
}

}  // namespace
}  // namespace headroom::sim
