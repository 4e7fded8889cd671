// What the check does with loans, against a lender that the test plays.
#include <gtest/gtest.h>

#include "desk.h"

namespace headroom::gateway {
namespace {

class Borrowing : public testing::Test {
protected:
    Borrowing() { desk.board.lenders[0].open(0, 1); }

    // Leaves an order of ten lots waiting, and returns what it lacks.
    Money ask() {
        EXPECT_FALSE(desk.checker->submit(desk.order(10), {}));
        return desk.lender.asked.need;
    }
    Reason outcome() {
        desk.checker->poll(desk);
        return desk.answers.empty() ? Reason::gateway_down : desk.answers.back().reason;
    }
    Reason without_asking(Quantity quantity) {
        if (const auto answer = desk.checker->submit(desk.order(quantity), {})) {
            return answer->reason;
        }
        desk.now += 1ms;
        return outcome();
    }

    Desk desk;
};

TEST_F(Borrowing, ALoanLetsTheOrderOverdrawTheBudget) {
    desk.fund(30);
    const Money need = ask();
    desk.lender.reply(need);
    ASSERT_EQ(outcome(), Reason::none);
    EXPECT_TRUE(desk.answers.back().asked);
    EXPECT_EQ(desk.free(), dollars(30) - desk.answers.back().charge);
    EXPECT_NEAR(to_double(need), -to_double(desk.free()), 1e-5);
}

TEST_F(Borrowing, OrdersBehindItDoNotWait) {
    desk.fund(30);
    ask();
    EXPECT_EQ(desk.checker->submit(desk.order(1), {}).value_or(Answer{}).reason, Reason::none);
}

TEST_F(Borrowing, WithNoReplyItIsRefusedInTimeAndALateOneServesTheRetry) {
    const Money need = ask();
    desk.now += 39us;
    desk.checker->poll(desk);
    ASSERT_TRUE(desk.answers.empty());
    desk.now += 1us;
    ASSERT_EQ(outcome(), Reason::budget_elsewhere);
    desk.now += 1ms;
    desk.lender.reply(need);
    EXPECT_EQ(desk.reason_for(desk.order(10)), Reason::none);
}

TEST_F(Borrowing, AReplyThatWasGivenUpDoesNotHideTheNext) {
    ask();
    desk.now += 21ms;
    ASSERT_EQ(outcome(), Reason::budget_elsewhere);
    desk.lender.reply({});
    const Money need = ask();
    desk.checker->poll(desk);
    desk.lender.reply(need);
    EXPECT_EQ(outcome(), Reason::none);
}

TEST_F(Borrowing, ARepeatedReplyCountsOnce) {
    const Money need = ask();
    desk.lender.reply(need);
    ASSERT_EQ(outcome(), Reason::none);
    const LoanAsk first = desk.lender.asked;
    ask();
    desk.lender.asked = first;
    desk.lender.reply(need);
    desk.now += 1ms;
    EXPECT_EQ(outcome(), Reason::budget_elsewhere);
}

TEST_F(Borrowing, AReplyThatItsRepaymentOvertookAddsNothing) {
    const Money need = ask();
    desk.board.scenario_lines[0].repaid = Total{} += need;
    desk.line().free_micros += need.micros;
    desk.lender.reply(need);
    ASSERT_EQ(outcome(), Reason::none);
    EXPECT_EQ(without_asking(10), Reason::budget_elsewhere);
}

TEST_F(Borrowing, ANewSessionVoidsLoansAndRepliesOnTheirWay) {
    desk.lender.reply(ask() + dollars(500));
    ASSERT_EQ(outcome(), Reason::none);
    ASSERT_EQ(without_asking(1), Reason::none);
    desk.board.lenders[0].open(1, 2);
    EXPECT_EQ(without_asking(1), Reason::budget_elsewhere);

    desk.board.lenders[0].open(2, 3);
    desk.lender.reply(dollars(5000));
    EXPECT_EQ(without_asking(1), Reason::budget_elsewhere);
}

TEST_F(Borrowing, ALoanDoesNotLiftAStop) {
    desk.lender.reply(ask());
    desk.line().terms.publish({.stop = Reason::recalled});
    EXPECT_EQ(outcome(), Reason::recalled);
    EXPECT_EQ(desk.free(), Money{});
}

class LateLender : public Borrowing {
protected:
    // Each step has a ping, or an order that lacks budget. The first ask to find the link free is
    // refused a round trip later. Returns how many were sent.
    std::uint64_t asks_in(Duration time, Duration round_trip, bool has_orders) {
        const std::uint64_t before = desk.lender.asked.number;
        for (const Instant end = desk.now + time; desk.now < end; desk.now += step) {
            ScenarioLoans::Ticket ticket = 0;
            if (has_orders) borrower.ask(desk.now, {Desk::account, dollars(1), dollars(1)}, ticket);
            if (!has_orders) borrower.ping();
            if (!reply_due && desk.lender.asked.number != desk.lender.replied.number) {
                desk.lender.reply({});
                reply_due = desk.now + round_trip;
            }
            desk.lender.has_reply = reply_due && desk.now >= *reply_due;
            if (desk.lender.has_reply) reply_due.reset();
            borrower.collect();
        }
        return desk.lender.asked.number - before;
    }
    bool is_late() { return desk.board.lenders[0].is_late.load(); }

    static constexpr Duration step = 250us;
    const Clock clock = [this] { return desk.now; };
    Borrower borrower{desk.board, desk.settings, clock, &desk.lender};
    std::optional<Instant> reply_due;
};

TEST_F(LateLender, ItIsSeldomPingedButIsSoonKnownToBePromptAgain) {
    asks_in(1500ms, 5ms, false);
    ASSERT_TRUE(is_late());
    EXPECT_LT(asks_in(500ms, 5ms, false), 10U);
    asks_in(250ms, {}, false);
    EXPECT_FALSE(is_late());
}

TEST_F(LateLender, ItIsAskedLessThanOnceInARoundTrip) {
    asks_in(1s, 5ms, true);
    ASSERT_TRUE(is_late());
    const std::uint64_t asks = asks_in(1s, 5ms, true);
    EXPECT_GT(asks, 10U);
    EXPECT_LT(asks, 40U);
}

TEST_F(LateLender, AStallDoesNotMakeAPromptOneLateButASlowLinkDoes) {
    asks_in(100ms, {}, false);
    asks_in(100ms, 5ms, true);
    EXPECT_FALSE(is_late());
    asks_in(200ms, 5ms, true);
    EXPECT_TRUE(is_late());
}

TEST_F(LateLender, AFloodJustAfterItsFirstReplyDoesNotMakeItLate) {
    asks_in(step, {}, true);
    asks_in(40ms, 1ms, true);
    EXPECT_FALSE(is_late());
}

TEST(Promptness, ALenderThatIsBehindGetsFewAsksUntilItAnswers) {
    constexpr Duration wait = 40us;
    Promptness lender;
    Instant now = Instant{} + 1s;
    std::uint64_t asks = 0;
    for (; asks < 20; now += 1us) lender.on_sent(now, ++asks);
    ASSERT_FALSE(lender.is_overrun(now));
    lender.on_time(now += wait, wait);
    EXPECT_TRUE(lender.is_overrun(now));
    EXPECT_FALSE(lender.is_overrun(now + 1ms));
    lender.on_reply(now, asks, wait);
    EXPECT_FALSE(lender.is_overrun(now));
}

TEST_F(Borrowing, OrdersThatAMoveRefusesStopWaitingInVainUnlessTheirAccountHasPassed) {
    const Clock clock = [this] { return desk.now; };
    Borrower borrower{desk.board, desk.settings, clock, &desk.lender};
    int waits = 0;
    for (; waits < 1000 && borrower.is_worth_asking_for_prices(desk.now, Desk::account); ++waits)
        borrower.on_wait_for_prices(desk.now, Desk::account, /*has_passed=*/false);
    EXPECT_EQ(waits, 33);
    EXPECT_TRUE(borrower.is_worth_asking_for_prices(desk.now + 4ms, Desk::account));
    borrower.on_wait_for_prices(desk.now, Desk::account, /*has_passed=*/true);
    EXPECT_TRUE(borrower.is_worth_asking_for_prices(desk.now, Desk::account));
}

}  // namespace
}  // namespace headroom::gateway
