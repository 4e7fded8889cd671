// Counting by scenario on one gateway: the agent's tally, and the check's second try.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

#include "desk.h"
#include "gateway/open_orders.h"
#include "model/widths.h"

namespace headroom::gateway {
namespace {

// The account holds the stock, so it has this much slack where that rises most.
Slack slack_of(double most) {
    const model::CellMap cells = model::stand_in.cells_of(Desk::stock, 0);
    Slack slack{.step = static_cast<float>(most / 248)};
    for (std::size_t scenario = 0; scenario < scenarios_max; ++scenario) {
        slack.steps[scenario] = 31 * (model::shock_of(cells[scenario]).price_level + 4);
    }
    return slack;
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
    void grant(double amount, Weight weight = 0) {
        budget.granted += dollars(amount);
        budget.weight_granted += weight;
        purses.on_budget(budget);
    }
    void recall(float keep, Weight weight_keep) {
        Budget recalled = budget;
        recalled.keep = keep;
        recalled.weight_keep = weight_keep;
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
        BudgetReport report;
        purses.take_usage(0, report);
        if (!report.usage.empty()) usage = report.usage.front();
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
    OpenOrders orders{purses, closings, guard, 1024};
    Budget budget{.room = {1e9, 1e9, 1e9, 1e9}};
    Usage usage;
    std::uint64_t position = 0;
    std::deque<Open> open;
    std::array<Quantity, 2> lots{};  // Open, by side.
};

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
    void note(Total asked) {
        desk.budget.slope_noted = asked;
        desk.grant(0);
        desk.turn();
    }
    // As the ledger has it.
    double bound() {
        const Usage& usage = desk.usage;
        return to_double(std::max(desk.budget.granted - usage.returned, usage.used) +
                         (usage.slope_asked - usage.slope_returned));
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

TEST_F(Writer, AFarOptionKeepsItsWholeChargeUntilItsSlopeIsNoted) {
    sell_and_count();
    EXPECT_NEAR(to_double(desk.usage.used), charge, charge / 100);
    EXPECT_EQ(desk.reason_for(calls()), Reason::budget_elsewhere);
    note(desk.usage.slope_asked);
    EXPECT_LT(to_double(desk.usage.used), charge / 10);
    EXPECT_EQ(desk.reason_for(calls()), Reason::none);
}

TEST_F(Writer, AnAnswerThatCrossesTheNotesReturnBringsNothingBack) {
    sell_and_count();
    const Total asked = desk.usage.slope_asked;
    ASSERT_NE(asked, Total{});
    desk.end_oldest(ReportKind::cancelled);
    desk.turn();
    for (int batch = 0; batch < 20; ++batch) desk.purses.refresh_in_turn(desk.now + batch * 1s);
    ASSERT_EQ(desk.turn().slope_returned, asked);
    note(asked);
    sell_and_count();
    EXPECT_EQ(desk.reason_for(calls()), Reason::budget_elsewhere);
}

TEST_F(Writer, ANoteThatGoesBackMakesADebtOfAnOrderThatTheAgentHasNotSeen) {
    sell_and_count();
    note(desk.usage.slope_asked);
    desk.end_oldest(ReportKind::cancelled);
    desk.recall(static_cast<float>(charge / 10), whole_weight);
    desk.turn();
    ASSERT_EQ(desk.reason_for(calls()), Reason::none);
    for (int batch = 0; batch < 20; ++batch) desk.purses.refresh_in_turn(desk.now + batch * 1s);
    ASSERT_EQ(desk.settle().slope_returned, desk.usage.slope_asked);
    EXPECT_GE(bound(), charge);
    desk.turn();
    EXPECT_GE(bound(), charge);
}

struct Holder : testing::Test {
    Holder() {
        desk.grant(0, whole_weight / 2);
        desk.purses.on_slack(Desk::account, slack_of(4200));
        desk.turn();
    }
    Counter desk;
};

TEST_F(Holder, ASaleNeedsOnlyItsWeightsPartOfTheSlack) {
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

TEST_F(Holder, ARecallLeavesTheWeightThatOrdersRestOn) {
    EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
    desk.turn();
    desk.recall(0, 0);
    EXPECT_NEAR(part_of(desk.turn().weight), 0.238, 0.001);
    EXPECT_EQ(desk.usage.used, Money{});
    EXPECT_EQ(desk.reason_for(desk.sale(1)), Reason::budget_elsewhere);
}

TEST_F(Holder, ASmallerLoanMakesADebtEvenOfAnOrderThatTheAgentHasNotSeen) {
    EXPECT_EQ(desk.reason_for(desk.sale(100)), Reason::none);
    desk.purses.on_slack(Desk::account, {});
    EXPECT_GE(desk.settle().used, dollars(1000));
    EXPECT_GE(desk.turn().used, dollars(1000));
}

TEST_F(Holder, AStopLetsPassOnlyWhatLosesWhereSlackIsLent) {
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
    double slack = 0;
    for (int round = 0; round < 5000; ++round) {
        // Each change opens some room and takes it away again, while the check is going for it.
        desk.grant(static_cast<double>(dice() % 300), whole_weight - desk.usage.weight);
        desk.purses.on_slack(Desk::account, slack_of(slack = 4000));
        while (!desk.open.empty() && dice() % 8 != 0) {
            desk.end_oldest(dice() % 8 == 0 ? ReportKind::fill : ReportKind::cancelled);
        }
        desk.turn();
        if (dice() % 2 == 0) desk.read_ring();
        if (dice() % 2 == 0)
            desk.purses.on_slack(Desk::account,
                                 slack_of(slack = static_cast<double>(dice() % 1000)));
        desk.recall(static_cast<float>(dice() % 200),
                    dice() % 2 == 0 ? whole_weight : dice() % whole_weight);
        const Usage& usage = desk.settle();
        const double claim = to_double(std::max(desk.budget.granted - usage.returned, usage.used));

        for (const std::uint64_t before = turns.load(relaxed); turns.load(relaxed) < before + 2;) {
            std::this_thread::yield();
        }
        desk.read_ring();
        ASSERT_LE(10.0 * desk.lots[raw(Side::buy)], claim + 1e-3) << round;
        ASSERT_LE(10.0 * desk.lots[raw(Side::sell)], claim + part_of(usage.weight) * slack + 1e-3)
            << round;
    }
    EXPECT_GT(leant.load(), 1000U);
}

}  // namespace
}  // namespace headroom::gateway
