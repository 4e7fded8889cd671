#include "ledger/books.h"

#include <gtest/gtest.h>

#include "checkpoint.h"

namespace headroom::ledger {
namespace {

using namespace records;

constexpr AccountId account{0};
constexpr Incarnation life{7};
constexpr Token token{life, 1, Money{10}};

Books new_books() {
    Reference reference;
    (void)reference.add(
        Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
    (void)reference.add(Account{.name = "A", .desk = "D"});
    return {Settings{.topology = {.exchanges = 2, .shards = 1}}, 0, reference};
}

struct Shard : testing::Test {
    Shard() {
        books.apply(AccountOpened{account});
        books.apply(RunStarted{account});
        complete_run();
        books.apply(Joined{life});
        books.apply(Granted{account, 0, Money{600}});
    }
    void complete_run() {
        books.apply(
            RunCompleted{.account = account, .run = book().run_started, .limit = Money{1000}});
    }
    void drop(DropKind kind, std::int32_t quantity, std::uint64_t id = 0,
              std::uint32_t exchange = 0) {
        books.apply(
            Dropped{exchange, {{.token = token, .id = id, .quantity = quantity, .kind = kind}}});
    }
    const AccountBook& book() { return books.account(account); }

    Books books = new_books();
};

TEST_F(Shard, AFillCountsOnceInWhateverOrderItComes) {
    for (const std::uint64_t id : {2, 1, 2, 4, 1, 3, 4}) drop(DropKind::fill, 1, id);
    EXPECT_EQ(book().positions.at(0).quantity, 4);
    EXPECT_TRUE(books.cursor(0).fills_ahead.empty());
}

TEST_F(Shard, ARunAbsorbsOnlyTheFillsThatItSaw) {
    drop(DropKind::fill, 5, 1);
    books.apply(RunStarted{account});
    drop(DropKind::fill, 7, 2);
    EXPECT_EQ(book().held(), Money{600});
    complete_run();
    EXPECT_EQ(book().held(), Money{550});
    EXPECT_EQ(book().unabsorbed, Money{70});
}

TEST_F(Shard, DeadBudgetIsHeldUntilEveryExchangeHasAnswered) {
    drop(DropKind::fill, 5, 1);
    drop(DropKind::resting, 20);
    drop(DropKind::login_closed, 0);
    drop(DropKind::fill, 3, 2);
    EXPECT_EQ(book().held(), Money{600});
    drop(DropKind::login_closed, 0, 0, 1);
    EXPECT_TRUE(books.was_reclaimed(life));
    EXPECT_EQ(book().held(), Money{250});
    drop(DropKind::released, 17);
    EXPECT_EQ(book().held(), Money{80});
    books.apply(RunStarted{account});
    complete_run();
    EXPECT_EQ(book().held(), Money{});
}

TEST_F(Shard, ACheckpointGivesTheSameBooks) {
    drop(DropKind::fill, 5, 2);
    books.apply(Command{
        .kind = CommandKind::add_accounts, .target = 1, .accounts = {{.name = "B", .desk = "E"}}});
    books.apply(Command{.kind = CommandKind::kill, .scope = Scope::desk, .desk = "E"});
    Command enough_for_several_parts{.kind = CommandKind::add_accounts, .target = 2};
    for (int number = 0; number < 100; ++number) {
        enough_for_several_parts.accounts.push_back({.name = std::to_string(number), .desk = "F"});
    }
    books.apply(enough_for_several_parts);
    ASSERT_EQ(books.size(), 102U);
    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    EXPECT_EQ(checkpoint_of(copy), checkpoint_of(books));
    EXPECT_EQ(copy.seat_of(life), 0U);
    EXPECT_EQ(copy.halt_of(AccountId{1}), Halt::stop);
    EXPECT_EQ(copy.halt_of(account), Halt::none);
}

TEST_F(Shard, AGrantBeyondTheLimitStopsTheProcess) {
    EXPECT_DEATH(books.apply(Granted{account, 0, Money{401}}), "broken invariant");
}

}  // namespace
}  // namespace headroom::ledger
