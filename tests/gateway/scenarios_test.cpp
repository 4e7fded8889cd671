// Counting by scenario on one gateway: the agent's tally, and the check's second try.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

#include "desk.h"
#include "gateway/orders/open_orders.h"
#include "model/rounded.h"
#include "model/widths.h"

namespace headroom::gateway {
namespace {

// The account holds the stock, so it has this much slack where that rises most.
ByScenario slack_of(double most) {
    const model::CellMap cells = model::stand_in.cells_of(Desk::stock, 0);
    const auto slack = [&](std::size_t scenario) {
        return most * (model::shock_of(cells[scenario]).price_level + 4) / 8;
    };
    return model::rounded(model::Rounding::down, slack, most);
}

// A Desk with the agent's books behind it. The test stands for the ledger and the exchange.
struct Counter : Desk {
    Counter() : Desk(AnswerWhen::recorded, 1 << 14) {}

    Order sale(Quantity quantity) {
        Order made = order(quantity);
        made.side = Side::sell;
        return made;
    }

    // The agent's calls.
    void grant(double amount) {
        budget.granted += dollars(amount);
        purses.on_budget(budget);
    }
    void recall(float keep) {
        Budget recalled = budget;
        recalled.keep = keep;
        purses.on_budget(recalled);
    }
    void read_ring() {
        for (const std::uint64_t head = ring.head(); position < head; ring.set_tail(++position)) {
            const RingRecord& record = ring.at(position);
            if (!record.approves()) continue;
            purses.on_order(record);
            orders.add(position + 1, record);
            open.push_back({position + 1, record.side, record.quantity});
            lots[raw(record.side)] += record.quantity;
        }
    }
    void end_oldest(ReportKind kind) {
        const auto [serial, side, quantity] = open.front();
        open.pop_front();
        orders.on_report({.token = {life, serial}, .quantity = quantity, .kind = kind});
        lots[raw(side)] -= quantity;
    }
    // As the ledger has it after this turn.
    const Usage& settle() {
        orders.claims().settle();
        purses.settle();
        BudgetReport report{.sequence = 1};
        purses.take_usage(0, report);
        if (!report.usage.empty()) usage = report.usage.front();
        if (!report.by_scenario.empty()) held = report.by_scenario.front().held;
        loans_settled = report.loans_settled;
        return usage;
    }
    const Usage& turn() { return read_ring(), settle(); }

    struct Open {
        std::uint64_t serial = 0;
        Side side = Side::buy;
        std::int32_t quantity = 0;
    };
    Purses purses{board};
    Closings closings{board};
    Credit credit{board};
    OpenOrders orders{purses, closings, credit, guard, 1024};
    Budget budget{.room = {1e9, 1e9, 1e9, 1e9}};
    Usage usage;
    ByScenario held;
    std::uint64_t loans_settled = 0;
    std::uint64_t position = 0;
    std::deque<Open> open;
    std::array<Quantity, 2> lots{};  // Open, by side.
};

TEST(SecondTry, AdviceEndsWithTheLifeThatWasGivenIt) {
    const auto some = static_cast<std::uint32_t>(model::stand_in.probes[0]);
    for (const Budget& advice : {Budget{.room = {1, 1, 1, 1}},
                                 Budget{.room = {1e9, 1e9, 1e9, 1e9}, .other_room = {1, some}}}) {
        Desk desk;
        {
            Purses former(desk.board);
            former.on_budget(advice);
            EXPECT_EQ(desk.reason_for(desk.order(100)), Reason::no_headroom);
        }
        EXPECT_EQ(desk.reason_for(desk.order(100)), Reason::budget_elsewhere);
    }
}

TEST(SecondTry, TwoSidesShareOneBudget) {
    model::on_each_width([] {
        Counter desk;
        desk.grant(1100);
        desk.turn();
        EXPECT_EQ(desk.reason_for(desk.order(100)), Reason::none);
        desk.turn();
        EXPECT_EQ(desk.reason_for(desk.sale(110)), Reason::budget_elsewhere);
        EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
        desk.turn();
        EXPECT_NEAR(to_double(desk.free()), 1100 - 1015, 15);
        EXPECT_EQ(desk.reason_for(desk.sale(10)), Reason::budget_elsewhere);
        EXPECT_EQ(desk.reason_for(desk.order(10)), Reason::budget_elsewhere);
    });
}

// At 70 the calls lose next to nothing in any scenario, and are charged for what a rally would add.
struct Writer : testing::Test {
    Writer() {
        desk.move_to(70);
        charge = to_double(desk.check(calls()).charge);
        desk.grant(1.5 * charge);
        desk.turn();
    }
    Order calls() {
        Order made = desk.sale(1000);
        made.instrument = call;
        made.price = price_near(0.01);
        return made;
    }
    void lend_slope(double slope) {
        desk.purses.on_stock(Desk::account, {.slope = static_cast<float>(slope)});
    }
    // As the ledger has it.
    double bound() {
        const Usage& usage = desk.usage;
        return to_double(std::max(desk.budget.granted - usage.returned, usage.used)) +
               desk.held.slope;
    }
    void sell_and_count() {
        ASSERT_EQ(desk.reason_for(calls()), Reason::none);
        desk.purses.touch(Desk::account).is_pressed = true;
        desk.turn();
    }

    Counter desk;
    InstrumentId call = desk.list_call();
    double charge = 0;
};

TEST_F(Writer, AFarOptionKeepsItsWholeChargeUntilItsSlopeIsLent) {
    sell_and_count();
    EXPECT_NEAR(to_double(desk.usage.used), charge, charge / 100);
    EXPECT_EQ(desk.reason_for(calls()), Reason::budget_elsewhere);
    lend_slope(1.25 * charge);
    desk.turn();
    EXPECT_LT(to_double(desk.usage.used), charge / 10);
    EXPECT_EQ(desk.reason_for(calls()), Reason::none);
}

TEST_F(Writer, MoneyThatGoesBackLeavesItsSlopeBehind) {
    sell_and_count();
    desk.budget.gap_max = 0;
    desk.recall(0);
    desk.turn();
    EXPECT_EQ(desk.budget.granted, desk.usage.returned);
    EXPECT_LT(model::largest(desk.held), charge / 10);
    EXPECT_GE(bound(), charge);
}

TEST_F(Writer, SlopeStaysForAnOrderThatTheAgentHasNotSeen) {
    lend_slope(1.25 * charge);
    desk.recall(static_cast<float>(charge / 10));
    desk.turn();
    ASSERT_EQ(desk.reason_for(calls()), Reason::none);
    lend_slope(0);
    desk.settle();
    EXPECT_GE(bound(), charge);
    desk.turn();
    EXPECT_GE(bound(), charge);
    desk.end_oldest(ReportKind::cancelled);
    desk.turn();
    EXPECT_TRUE(desk.held.empty());
}

struct LoanByScenario : testing::Test {
    LoanByScenario() {
        desk.board.lenders[0].open(0, 1);
        desk.grant(0);
        desk.turn();
    }
    void ask(const Order& order) { ASSERT_FALSE(desk.checker->submit(order, {})); }
    void lend() {
        desk.lender.reply({});
        desk.lender.replied.left = {};
        desk.lender.replied.by_scenario = 1;
    }
    Reason outcome() {
        desk.checker->poll(desk);
        desk.now += 50us;
        desk.checker->poll(desk);
        return desk.answers.back().reason;
    }
    Reason borrow(const Order& order) {
        ask(order);
        lend();
        return outcome();
    }
    Counter desk;
};

TEST_F(LoanByScenario, IsForWhatTheOrderLacksAndGoesBackWithIt) {
    desk.grant(400);
    desk.turn();
    ASSERT_EQ(borrow(desk.order(100)), Reason::none);
    desk.turn();
    EXPECT_NEAR(model::largest(desk.held), 600, 2);
    EXPECT_GT(std::ranges::count(desk.held.steps, 0), 128);
    desk.end_oldest(ReportKind::cancelled);
    desk.turn();
    EXPECT_TRUE(desk.held.empty());
    EXPECT_EQ(desk.free(), dollars(400));
}

TEST_F(LoanByScenario, IsNotSettledBeforeTheAgentHasItsOrder) {
    ASSERT_EQ(borrow(desk.order(100)), Reason::none);
    desk.settle();
    EXPECT_LT(desk.loans_settled, desk.lender.asked.number);
    desk.turn();
    EXPECT_EQ(desk.loans_settled, desk.lender.asked.number);
}

TEST_F(LoanByScenario, DoesNotMakeTheNextOrderAskForMoreNorServeIt) {
    for (int turn = 0; turn < 3; ++turn) {
        ASSERT_EQ(borrow(desk.order(100)), Reason::none);
    }
    desk.turn();
    EXPECT_NEAR(model::largest(desk.held), 3000, 6);
    EXPECT_EQ(desk.free(), Money{});
}

TEST_F(LoanByScenario, ThatComesLateIsVoid) {
    ask(desk.order(100));
    ASSERT_EQ(outcome(), Reason::budget_elsewhere);
    desk.turn();
    EXPECT_EQ(desk.loans_settled, desk.lender.asked.number);
    lend();
    ask(desk.order(100));
    EXPECT_EQ(outcome(), Reason::budget_elsewhere);
}

TEST_F(LoanByScenario, IsVoidInANewSession) {
    ask(desk.order(100));
    lend();
    desk.board.lenders[0].open(1, 2);
    EXPECT_EQ(outcome(), Reason::budget_elsewhere);
}

TEST_F(LoanByScenario, PassesAStopOnlyIfThatHasStoodSinceTheAsk) {
    const Terms stop{.stop = Reason::recalled, .reduces = 1};
    desk.line().terms.publish(stop);
    EXPECT_EQ(borrow(desk.sale(100)), Reason::none);
    ask(desk.sale(100));
    lend();
    desk.line().terms.publish({.stop = Reason::recalled});
    desk.line().terms.publish(stop);
    EXPECT_EQ(outcome(), Reason::recalled);
}

struct Holder : testing::Test {
    Holder() {
        desk.grant(0);
        desk.purses.on_stock(Desk::account, slack_of(2100));
        desk.turn();
    }
    Counter desk;
};

TEST_F(Holder, ASaleNeedsOnlyItsGatewaysStock) {
    EXPECT_EQ(desk.reason_for(desk.order(1)), Reason::budget_elsewhere);
    EXPECT_EQ(desk.reason_for(desk.sale(210)), Reason::budget_elsewhere);
    EXPECT_EQ(desk.reason_for(desk.sale(150)), Reason::none);
    // The agent has not seen that one yet.
    EXPECT_EQ(desk.reason_for(desk.sale(60)), Reason::budget_elsewhere);
    desk.turn();
    EXPECT_EQ(desk.free(), Money{});
    EXPECT_EQ(desk.reason_for(desk.sale(60)), Reason::budget_elsewhere);
    EXPECT_EQ(desk.reason_for(desk.sale(50)), Reason::none);
}

TEST_F(Holder, ASmallerStockLeavesWhatOrdersRestOn) {
    EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
    desk.turn();
    desk.purses.on_stock(Desk::account, {});
    desk.turn();
    EXPECT_NEAR(model::largest(desk.held), 1000, 0.1);
    EXPECT_EQ(desk.usage.used, Money{});
    EXPECT_EQ(desk.reason_for(desk.sale(1)), Reason::budget_elsewhere);
}

TEST_F(Holder, ItDoesSoEvenForAnOrderThatTheAgentHasNotSeen) {
    EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
    desk.purses.on_stock(Desk::account, {});
    desk.settle();
    EXPECT_GE(model::largest(desk.held), 1000);
    EXPECT_LT(desk.turn().used, dollars(0.01));
}

TEST_F(Holder, AStopLetsPassOnlyWhatLosesWhereThereIsAStock) {
    desk.grant(1e6);
    desk.turn();
    desk.line().terms.publish(Terms{.stop = Reason::deficit, .reduces = 1});
    EXPECT_EQ(desk.reason_for(desk.order(1)), Reason::deficit);
    EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
    for (const Terms terms :
         {Terms{.stop = Reason::recalled}, {.stop = Reason::kill_switch, .reduces = 1}}) {
        desk.line().terms.publish(terms);
        EXPECT_EQ(desk.reason_for(desk.sale(1)), terms.stop);
    }
}

// The ledger lends again whatever a report gives up. So the orders that are approved around a
// report, and after it, must fit what it says that the gateway keeps.
TEST(SecondTry, NeverLeansOnMoneyOrSlackThatWasGivenUp) {
    constexpr auto relaxed = std::memory_order_relaxed;
    Counter desk;
    std::atomic<std::uint64_t> turns = 0;  // Unordered, so that it hides no race.
    std::atomic<std::uint64_t> leant = 0;
    const std::jthread check_thread([&](const std::stop_token& stop) {
        for (std::minstd_rand dice(1); !stop.stop_requested(); turns.fetch_add(1, relaxed)) {
            const Quantity quantity = 1 + static_cast<Quantity>(dice() % 40);
            const Money free = desk.free();
            const Answer answer =
                desk.check(dice() % 3 == 0 ? desk.order(quantity) : desk.sale(quantity));
            if (answer.reason == Reason::none && answer.charge > free) leant.fetch_add(1, relaxed);
            if (dice() % 64 == 0) std::this_thread::yield();
        }
    });

    std::minstd_rand dice(2);
    for (int round = 0; round < 5000; ++round) {
        // Each change opens some room and takes it away again, while the check is going for it.
        desk.grant(static_cast<double>(dice() % 300));
        desk.purses.on_stock(Desk::account, slack_of(4000));
        while (!desk.open.empty() && dice() % 8 != 0) {
            desk.end_oldest(dice() % 8 == 0 ? ReportKind::fill : ReportKind::cancelled);
        }
        desk.turn();
        if (dice() % 2 == 0) desk.read_ring();
        if (dice() % 2 == 0)
            desk.purses.on_stock(Desk::account, slack_of(static_cast<double>(dice() % 1000)));
        desk.budget.gap_max = dice() % 2 == 0 ? -1 : 0;
        desk.recall(static_cast<float>(dice() % 200));
        const Usage& usage = desk.settle();
        const double claim = to_double(std::max(desk.budget.granted - usage.returned, usage.used));

        for (const std::uint64_t before = turns.load(relaxed); turns.load(relaxed) < before + 2;) {
            std::this_thread::yield();
        }
        desk.read_ring();
        ASSERT_LE(10.0 * desk.lots[raw(Side::buy)],
                  claim + desk.held[model::corner_cells[0]] + 1e-3)
            << round;
        ASSERT_LE(10.0 * desk.lots[raw(Side::sell)],
                  claim + desk.held[model::corner_cells[3]] + 1e-3)
            << round;
    }
    EXPECT_GT(leant.load(), 1000U);
}

}  // namespace
}  // namespace headroom::gateway
