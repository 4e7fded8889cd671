// Fills can't be refused, so the books must stay safe however large they are.
#include <gtest/gtest.h>

#include "checkpoint.h"
#include "valuer.h"

namespace headroom::ledger {
namespace {

using namespace records;

constexpr AccountId large_account{0};

struct LargeAmounts : testing::Test {
    static Books new_books() {
        Reference reference;
        (void)reference.add(
            Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
        (void)reference.add(Account{.name = "A", .desk = "D"});
        return {Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, reference};
    }

    LargeAmounts() { books.apply(AccountOpened{large_account, Money{7}}); }

    // Each is for a million lots, and has no token.
    void fill(int count, Side side, double price, Money unit_charge = Money{1}) {
        for (int each = 0; each < count; ++each) {
            const DropEvent event{.token = {.unit_charge = unit_charge},
                                  .price = price_near(price),
                                  .id = ++fills,
                                  .quantity = 1'000'000,
                                  .side = side};
            books.apply(Dropped{0, {event}});
        }
    }
    void complete_run() { books.apply(RunCompleted{large_account, book().run_started}); }
    const AccountBook& book() { return books.account(large_account); }

    Books books = new_books();
    std::uint64_t fills = 0;
};

TEST_F(LargeAmounts, ADebtOfAnySizeStaysADebtAndIsPaidBackExactly) {
    for (int count = 0; count < 30; ++count) {
        fill(1, Side::buy, 1e6);
        ASSERT_LT(model::limit_from_tables({book().cash}), Money{});
    }
    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    books = std::move(copy);
    fill(29, Side::sell, 1e6);
    EXPECT_EQ(book().cash, Money{7} - money_max);
    fill(1, Side::sell, 1e6);
    EXPECT_EQ(book().cash, Money{7});
}

TEST_F(LargeAmounts, OneFillIsBookedAtItsWholeCost) {
    fill(1, Side::buy, 2e7);
    fill(20, Side::sell, 1e6);
    EXPECT_EQ(book().cash, Money{7});
}

TEST_F(LargeAmounts, FillsBeyondCountingLeaveNoRoom) {
    books.apply(RunStarted{large_account});
    complete_run();
    for (int count = 0; count < 30; ++count) {
        fill(1, Side::buy, 1e6);
        ASSERT_LT(model::least(Valuer(books).room().by_scenario()), -9e11);
    }
}

TEST_F(LargeAmounts, NoGainLiftsARunThatGaveTheLeastLimit) {
    books.apply(RunStarted{large_account});
    books.apply(RunCompleted{.run = 1, .outcome = {.limit = Money{} - money_max}});
    fill(2, Side::sell, 1e6);
    EXPECT_LT(model::least(Valuer(books).room().by_scenario()), -9e11);
}

// A gateway's debt stops at cash_max, but an account can have one at every gateway.
TEST_F(LargeAmounts, DebtsAtManyGatewaysNeverAddUpToRoom) {
    for (Seat seat = 0; seat < 60; ++seat) {
        for (std::uint32_t exchange = 0; exchange < 3; ++exchange) {
            books.apply(FillsReported{large_account, seat, exchange, cash_max});
        }
        books.apply(Reported{.account = large_account, .seat = seat, .debt = cash_max});
        ASSERT_GT(book().claimed, WideMicros{cash_max.micros} * (seat + 1));
    }
    for (Seat seat = 0; seat < 60; ++seat) {
        for (std::uint32_t exchange = 0; exchange < 3; ++exchange) {
            books.apply(FillsReported{large_account, seat, exchange, Money{} - cash_max});
        }
        books.apply(Reported{.account = large_account, .seat = seat});
    }
    EXPECT_EQ(book().claimed, 0);
}

TEST_F(LargeAmounts, ARunCountsADebtBeyondTheLargestLimit) {
    const Contract& contract = books.reference().contract({});
    const model::Holding holding{
        .quantity = 9'000'000'000, .underlying_price = price_near(100), .contract = contract};
    const Money cash{-3 * money_max.micros / 2};
    EXPECT_NEAR(to_double(model::run_from_tables({cash, {holding}}).equity), -6e11, 1);
}

TEST_F(LargeAmounts, OpeningCashPaysForAllOfALargePosition) {
    const Account large{.positions = {{.quantity = 25'000'000'000}}};
    EXPECT_EQ(model::opening_cash(books.reference(), large), Money{-5 * money_max.micros / 2});
}

}  // namespace
}  // namespace headroom::ledger
