#include "ledger/order_marks.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

constexpr AccountId account{0};

Books books_with_two_gateways() {
    Reference reference;
    EXPECT_TRUE(reference.add(Account{.name = "A", .desk = "D"}));
    Books books(Settings{.topology = {.shards = 1}}, 0, reference);
    books.apply(records::AccountOpened{account});
    books.apply(records::RunStarted{account});
    books.apply(records::RunCompleted{.account = account, .run = 1, .limit = money_below(5000)});
    for (Seat seat = 0; seat < 2; ++seat) {
        books.apply(records::Joined{Incarnation{seat + 1U}});
        books.apply(records::Granted{account, seat, money_below(1000)});
    }
    return books;
}

struct Sweeps : testing::Test {
    void sweep(Seat seat, double odometer, float rise) {
        marks.on_sweep(now, seat, odometer, std::array{Rise{account, rise}});
    }
    Marks after(Duration time, double odometer) {
        marks.on_tick(now += time, odometer);
        return marks.of(account);
    }

    Books books = books_with_two_gateways();
    OrderMarks marks{books};
    Instant now{1s};
};

TEST_F(Sweeps, EachReplacesTheSameGatewaysLast) {
    sweep(0, 0, 10);
    sweep(1, 0, 5);
    sweep(0, 0, 2);
    EXPECT_EQ(after(1ms, 0).rises, 7);
    marks.on_reclaimed(1);
    EXPECT_EQ(after(1ms, 0).rises, 2);
}

TEST_F(Sweeps, AGatewayThatFallsBehindIsChargedOnlyForWhatItHolds) {
    sweep(0, 0, 0);
    sweep(1, 0, 0);
    EXPECT_EQ(after(1ms, 0.05).unswept, 0.05);
    sweep(0, 0.05, 0);
    EXPECT_EQ(after(1ms, 0.05).unswept, 0.05);

    const Marks later = after(100ms, 0.05);
    EXPECT_EQ(later.unswept, 0);
    EXPECT_DOUBLE_EQ(later.lagging, 1000 * 0.05);
}

TEST_F(Sweeps, ANewLeaderDoubtsTheOrdersOfAGatewayThatItNeverHears) {
    after(1ms, 0);
    sweep(0, 0.3, 0);
    EXPECT_DOUBLE_EQ(after(100ms, 0).unmarked, 1000);
}

}  // namespace
}  // namespace headroom::ledger
