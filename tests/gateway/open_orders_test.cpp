#include "gateway/orders/open_orders.h"

#include <gtest/gtest.h>

#include <thread>

#include "desk.h"

namespace headroom::gateway {
namespace {

struct Books : testing::Test {
    Books() {
        purses.on_budget({.account = Desk::account, .granted = granted()});
        orders.claims().settle();
        purses.settle();
    }
    static Total granted() { return Total{} += dollars(100'000); }

    Token approve(const Order& order) {
        const Token token = desk.check(order).token;
        const RingRecord& record = desk.ring.at(token.serial - 1);
        purses.on_order(record);
        if (record.related == 0) {
            orders.add(token.serial, record);
        } else {
            EXPECT_TRUE(orders.amend(token.serial, record));
        }
        return token;
    }
    Token amend(Token token, Quantity from, Quantity to, double price) {
        Order order = desk.order(to, price);
        order.replaces = {token, from};
        return approve(order);
    }
    void report(Token token, ReportKind kind, std::int32_t quantity = 0) {
        orders.on_report({.token = token, .quantity = quantity, .kind = kind});
    }
    // By open orders and fills.
    std::int64_t used() {
        orders.claims().settle();
        purses.settle();
        return (dollars(100'000) - purses[Desk::account].free()).micros;
    }

    Desk desk;
    Purses purses{desk.board};
    Closings closings{desk.board};
    Credit credit{desk.board};
    OpenOrders orders{purses, closings, credit, desk.guard, 4};
};

TEST_F(Books, ACancelFreesOnlyTheUnfilledPartAndOnlyOnce) {
    const Token token = approve(desk.order(10));
    report(token, ReportKind::fill, 4);
    EXPECT_EQ(used(), 10 * token.unit_charge.micros);
    report(token, ReportKind::cancelled);
    report(token, ReportKind::cancelled);
    EXPECT_EQ(used(), 4 * token.unit_charge.micros);
    EXPECT_EQ(orders.size(), 0U);
}

TEST_F(Books, APendingAmendHoldsTheLargerOfEachAndFillsAreReportedAtTheirOwnCharge) {
    const Token old = approve(desk.order(10));
    const Token dearer = amend(old, 10, 6, 103);
    EXPECT_EQ(used(), 10 * dearer.unit_charge.micros);
    report(old, ReportKind::fill, 2);
    report(dearer, ReportKind::amended);
    EXPECT_EQ(used(), 6 * dearer.unit_charge.micros);
    report(dearer, ReportKind::fill, 4);
    BudgetReport sent;
    purses.settle();
    purses.take_usage(0, sent);
    EXPECT_EQ(sent.fills.at(0).filled - Total{}, 2 * old.unit_charge + 4 * dearer.unit_charge);
    EXPECT_EQ(orders.size(), 0U);
}

TEST_F(Books, AnAmendThatLosesTheRaceToAFillCostsNothing) {
    const Token old = approve(desk.order(10));
    const Token larger = amend(old, 10, 50, 100);
    report(old, ReportKind::fill, 10);
    report(larger, ReportKind::amend_rejected);
    EXPECT_EQ(used(), 10 * old.unit_charge.micros);
}

TEST_F(Books, TheLotsThatAnAmendAddsStayChargedUntilItsAnswerThoughTheOthersHaveFilled) {
    for (const double price : {100, 99}) {
        const std::int64_t before = used();
        const Token old = approve(desk.order(10));
        const Token larger = amend(old, 10, 50, price);
        report(old, ReportKind::fill, 10);
        EXPECT_EQ(used() - before, 50 * old.unit_charge.micros);
        report(larger, ReportKind::amended);
        EXPECT_EQ(orders.size(), 1U);
        report(larger, ReportKind::cancelled);
        EXPECT_EQ(used() - before, 10 * old.unit_charge.micros);
        EXPECT_EQ(orders.size(), 0U);
    }
}

TEST_F(Books, AFillBeyondTheOpenQuantityIsChargedInFullDespiteAPendingAmend) {
    const Token old = approve(desk.order(10));
    const Token larger = amend(old, 10, 50, 100);
    EXPECT_EQ(orders.serials_of(larger.serial), (std::array{old.serial, larger.serial}));
    report(old, ReportKind::fill, 12);
    EXPECT_EQ(used(), 12 * old.unit_charge.micros);
    EXPECT_EQ(orders.find(old.serial), nullptr);
    EXPECT_EQ(orders.find(larger.serial), nullptr);
}

// After the fall a lot at the old price can lose 28, and one at the new price 8.
TEST_F(Books, TheLotsThatAnAmendAddsAreMarkedAtItsOwnPrice) {
    const auto move_to = [&](double price) {
        // Only an account that is short of budget has its orders marked exactly.
        Purse& purse = purses.touch(Desk::account);
        purse.is_pressed = purse.is_short = true;
        orders.claims().on_prices(desk.move_to(price));
        orders.claims().settle();
    };
    const Token old = approve(desk.order(7, 100));
    move_to(80);
    const std::int64_t before = used();
    const Token rejected = amend(old, 7, 110, 80);
    const std::int64_t added = 103 * old.unit_charge.micros;
    EXPECT_GE(used(), dollars(7 * 28).micros + added);
    EXPECT_LE(used(), before + added);
    EXPECT_EQ(orders.size(), 1U);
    report(rejected, ReportKind::amend_rejected);
    EXPECT_GE(used(), dollars(7 * 28).micros);
    EXPECT_LE(used(), before);

    const Token taken = amend(old, 7, 110, 80);
    report(old, ReportKind::fill, 3);
    EXPECT_GE(used(), dollars(7 * 28).micros + added);
    EXPECT_LE(used(), before + added);
    move_to(70);
    EXPECT_GE(used(), dollars(3 * 28 + 4 * 37 + 103 * 17).micros);
    EXPECT_LE(used(), dollars(3 * 29 + 4 * 38 + 103 * 18).micros);
    report(taken, ReportKind::amended);
    EXPECT_GE(used(), dollars(3 * 28 + 107 * 17).micros);
    EXPECT_LE(used(), dollars(3 * 29 + 107 * 18).micros);

    amend(taken, 110, 200, 70);
    report(taken, ReportKind::cancelled);
    EXPECT_LE(used(), dollars(3 * 29).micros);
    EXPECT_EQ(orders.size(), 0U);
}

TEST_F(Books, AnAmendThatMisstatesTheOldOrderIsNotTaken) {
    const Token old = approve(desk.order(10));
    Order order = desk.order(500);
    order.replaces = {old, 499};
    const Token token = desk.check(order).token;
    EXPECT_FALSE(orders.amend(token.serial, desk.ring.at(token.serial - 1)));
}

TEST_F(Books, TheRisesOfAMillionOrdersAddUp) {
    constexpr std::int64_t count = 1'000'000;
    const Token token = approve(desk.order(1));
    for (std::uint64_t serial = 2; serial <= count; ++serial) orders.add(serial, desk.ring.at(0));
    for (const double price : {98.8, 101.5}) {
        orders.claims().on_prices(desk.move_to(price));
        const double needed = std::max(to_double(token.unit_charge), 100 - 0.9 * price);
        EXPECT_GE(used(), count * needed * 1e6);
        EXPECT_LE(used(), count * (needed + 0.13 * 10) * 1e6);
    }
}

// Its ledger pays each debt to the cent, and so it never has anything free.
TEST_F(Books, AnAccountWithNothingFreeRunsIntoFewDebtsAndIsExactOnceRecalled) {
    approve(desk.order(100));
    Total total = granted();
    const auto recall = [&] {
        purses.on_budget({.account = Desk::account, .keep = 0, .granted = total});
    };
    const Purse& purse = purses[Desk::account];
    recall();
    used();
    int debts = 0;
    double needed = 0;
    for (int step = 1; step <= 600; ++step) {
        const double price = 96 + 0.01 * std::abs(step - 400);
        orders.claims().on_prices(desk.move_to(price));
        used();
        needed = 100 * (100 - 0.9 * price);
        ASSERT_GE(to_double(purse.used), needed) << step;
        ASSERT_LE(to_double(purse.used), needed + 125) << step;
        ASSERT_LE(to_double(purse.stand_alone()) - purse.tally->overheld(), 1.01 * needed) << step;
        if (purse.free() >= Money{}) continue;
        ++debts;
        purses.on_budget({.account = Desk::account, .granted = total += Money{} - purse.free()});
    }
    EXPECT_LT(debts, 25);
    recall();
    used();
    EXPECT_NEAR(to_double(purse.used), needed, 0.1);
}

TEST_F(Books, OnlyTheVolatilityOfAnOptionWithOrdersCallsForAMarking) {
    const InstrumentId call = desk.list_call();
    const auto calls_for_marking = [&](double volatility) {
        const PriceGuard::Moved moved = desk.guard.on_prices(
            std::array{price_near(100), price_near(volatility)}, std::array{call}, {});
        orders.claims().on_prices(moved);
        return moved.has_volatilities;
    };
    EXPECT_FALSE(calls_for_marking(0.31));
    Order bid = desk.order(1, 3);
    bid.instrument = call;
    const Token token = approve(bid);
    EXPECT_TRUE(calls_for_marking(0.32));
    EXPECT_TRUE(calls_for_marking(0.33));
    report(token, ReportKind::cancelled);
    calls_for_marking(0.34);
    EXPECT_FALSE(calls_for_marking(0.35));
}

// Whatever the interleaving, what was spent and what was handed back never exceed the grant.
TEST(Recall, NeverHandsBackMoneyThatACheckSpends) {
    Desk desk(AnswerWhen::recorded, 1 << 18);
    Purses purses(desk.board);
    std::atomic<bool> done = false;
    Total granted;
    std::thread agent([&] {
        while (!done) {
            purses.on_budget({.account = Desk::account, .granted = granted += dollars(25)});
            purses.settle();
            purses.on_budget({.account = Desk::account, .keep = 0, .granted = granted});
            purses.settle();
        }
    });
    Money spent;
    for (int count = 0; count < 200'000; ++count) {
        const Answer answer = desk.check(desk.order(1));
        if (answer.verdict == Verdict::approve) spent += answer.charge;
    }
    done = true;
    agent.join();
    const Total returned = purses[Desk::account].returned;
    EXPECT_GE(desk.free(), Money{});
    EXPECT_EQ(granted - returned, spent + desk.free() + purses[Desk::account].unposted);
}

TEST_F(Books, FillsFarBeyondTheirOrdersNeverWrapIntoFreeBudget) {
    std::vector<Token> tokens(12);
    for (Token& token : tokens) token = approve(desk.order(1, 1000));
    for (const Token& token : tokens) {
        report(token, ReportKind::fill, INT32_MAX);
        orders.claims().settle();
        purses.settle();
        ASSERT_LT(desk.free(), Money{});
    }
}

TEST_F(Books, AFillAfterAnOrdersEndIsUseAtItsOwnTokensCharge) {
    const Token cancelled = approve(desk.order(10));
    report(cancelled, ReportKind::cancelled);
    report(cancelled, ReportKind::fill, 7);
    EXPECT_EQ(used(), 7 * cancelled.unit_charge.micros);

    const Token filled = approve(desk.order(10));
    report(filled, ReportKind::fill, 10);
    report(filled, ReportKind::fill, 3);
    EXPECT_EQ(used(), 20 * filled.unit_charge.micros);
}

TEST_F(Books, SoIsOneUnderEitherTokenThatAnAmendLeftBehind) {
    const Token old = approve(desk.order(10));
    const Token taken = amend(old, 10, 10, 103);
    report(taken, ReportKind::amended);
    const Token rejected = amend(taken, 10, 10, 106);
    report(rejected, ReportKind::amend_rejected);
    report(old, ReportKind::fill, 2);
    report(rejected, ReportKind::fill, 3);
    report(taken, ReportKind::cancelled);
    EXPECT_EQ(used(), 2 * old.unit_charge.micros + 3 * rejected.unit_charge.micros);
}

TEST_F(Books, AFillOfAForgottenOrderIsNotPassedOver) {
    std::vector<Token> tokens(3);
    for (Token& token : tokens) report(token = approve(desk.order(1)), ReportKind::cancelled);
    EXPECT_FALSE(orders.on_report({.token = tokens[0], .quantity = 1}));
    EXPECT_TRUE(orders.on_report({.token = tokens[0], .kind = ReportKind::cancelled}));
    EXPECT_TRUE(orders.on_report({.token = tokens[1], .quantity = 1}));
}

// The ledger takes fills off the position by itself, so the right to close comes back either way.
TEST_F(Books, ClosableQuantityComesBackOnceHoweverItsOrderEnds) {
    orders.add(1, {.quantity = 10, .side = Side::sell, .closes = true});
    report({Desk::life, 1}, ReportKind::fill, 3);
    report({Desk::life, 1}, ReportKind::cancelled);
    report({Desk::life, 1}, ReportKind::fill, 4);
    std::vector<ClosingUsage> usage;
    closings.take_usage(0, usage);
    ASSERT_EQ(usage.size(), 1U);
    EXPECT_EQ(usage[0].key.side, Side::sell);
    EXPECT_EQ(usage[0].returned, 10);
}

}  // namespace
}  // namespace headroom::gateway
