#include "ledger/books/books.h"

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
        books.apply(Dropped{exchange,
                            {{.token = token,
                              .price = price_near(100),
                              .id = id,
                              .quantity = quantity,
                              .kind = kind}}});
    }
    const AccountBook& book() { return books.account(account); }
    Money claimed() { return {static_cast<std::int64_t>(book().claimed)}; }
    Quantity unabsorbed() { return book().holdings.at(0).quantity - book().holdings.at(0).in_run; }
    Quantity adopted() {
        Quantity sum = 0;
        for (const Lot& lot : book().resting) sum += lot.seat == adopted_seat ? lot.quantity : 0;
        return sum;
    }

    Books books = new_books();
};

TEST_F(Shard, AFillCountsOnceInWhateverOrderItComes) {
    for (const std::uint64_t id : {2, 1, 2, 4, 1, 3, 4}) drop(DropKind::fill, 1, id);
    EXPECT_EQ(book().positions().at(0).quantity, 4);
    EXPECT_TRUE(books.cursor(0).fills_ahead.empty());
}

TEST_F(Shard, OnlyWhatAFillAddsCountsForTheDaysValue) {
    std::uint64_t id = 0;
    const auto value_after = [&](DropKind kind, FillRole role, std::uint16_t new_parts = 0) {
        DropEvent event{.price = price_near(100), .id = ++id, .quantity = 3, .kind = kind};
        event.set_role(role);
        event.set_new_parts(new_parts);
        books.apply(Dropped{0, {event}});
        return to_double(books.credit().traded_by(0));
    };
    EXPECT_EQ(value_after(DropKind::fill, FillRole::trade), 300);
    for (const FillRole role : {FillRole::reversal, FillRole::rebooking, FillRole::transfer})
        EXPECT_EQ(value_after(DropKind::fill, role), 300);
    EXPECT_EQ(value_after(DropKind::busted, FillRole::reversal), 300);
    EXPECT_EQ(value_after(DropKind::fill, FillRole::rebooking, DropEvent::value_parts / 3), 400);
    EXPECT_EQ(value_after(DropKind::counted, FillRole::trade), 700);
    EXPECT_EQ(book().positions().at(0).quantity, 15);
    EXPECT_EQ(value_after(DropKind::busted, FillRole::trade), 400);  // An earlier release's.
}

TEST_F(Shard, ASurplusFillFreesNoOrderOfItsLogin) {
    drop(DropKind::resting, 10);
    for (const std::uint32_t exchange : {0, 1}) drop(DropKind::login_closed, 0, 0, exchange);
    DropEvent late{.token = token, .price = price_near(100), .id = 1, .quantity = 4};
    late.mark_surplus();
    late.set_generation(0);
    books.apply(Dropped{0, {late}});
    EXPECT_EQ(book().positions().at(0).quantity, 4);
    EXPECT_EQ(adopted(), 10);
}

struct Successor : Shard {
    void hand_over() {
        const Revision revision{.extent = books.reference().extent(),
                                .reassignments = {{.account = {.name = "B", .desk = "D"}}}};
        books.apply(Command{.id = 1, .kind = CommandKind::revise, .revision = {revision}});
    }
    void fill_for(std::uint8_t generation, InstrumentId instrument = {}) {
        DropEvent fill{.token = token,
                       .price = price_near(100),
                       .id = ++fills,
                       .instrument = instrument,
                       .quantity = 5};
        fill.set_generation(generation);
        books.apply(Dropped{0, {fill}});
    }

    std::uint64_t fills = 0;
};

TEST_F(Successor, GetsNoFillFromAnAdapterThatHasYetToHearOfIt) {
    hand_over();
    books.apply(FillsReported{account, 0, 0, Money{50}});
    fill_for(0);
    EXPECT_TRUE(book().positions().empty());
    EXPECT_EQ(book().cash, Money{});
    EXPECT_TRUE(books.held_counts().empty());
    EXPECT_TRUE(book().in_transit == 0);
}

TEST_F(Successor, KeepsAFillFromAnAdapterThatHeardOfItBeforeItsShard) {
    fill_for(1);
    hand_over();
    books.apply(HeldFillsBooked{{Money{10}}});
    EXPECT_EQ(book().position_in({}), 5);
    EXPECT_TRUE(books.held_counts().empty());
}

TEST_F(Successor, GetsNoFillThatWasHeldForTheFormerHolder) {
    fill_for(0, InstrumentId{1});
    ASSERT_FALSE(books.held_counts().empty());
    hand_over();
    EXPECT_TRUE(books.held_fills().empty());
    EXPECT_TRUE(books.held_counts().empty());
}

TEST_F(Shard, ARunAbsorbsOnlyTheFillsThatItSaw) {
    drop(DropKind::fill, 5, 1);
    books.apply(RunStarted{account});
    drop(DropKind::fill, 7, 2);
    EXPECT_EQ(unabsorbed(), 12);
    EXPECT_DOUBLE_EQ(book().proceeds_since_run, -1200);
    complete_run();
    EXPECT_EQ(unabsorbed(), 7);
    EXPECT_DOUBLE_EQ(book().proceeds_since_run, -700);
}

TEST_F(Shard, AFillIsClaimedUntilItIsBothReportedAndBooked) {
    const auto report_five_lots = [&](std::uint32_t exchange) {
        books.apply(FillsReported{account, 0, exchange, Money{50}});
        books.apply(Reported{account, 0, Money{50}});
    };
    report_five_lots(0);
    EXPECT_EQ(claimed(), Money{600});
    drop(DropKind::fill, 5, 1);
    EXPECT_EQ(claimed(), Money{550});
    drop(DropKind::fill, 5, 2);
    EXPECT_EQ(claimed(), Money{550});
    report_five_lots(1);
    EXPECT_EQ(claimed(), Money{550});
    report_five_lots(0);
    EXPECT_EQ(claimed(), Money{500});
}

TEST_F(Shard, WhatAFillHadRisenIsClaimedOnlyUntilItIsBooked) {
    const auto report_five_lots = [&] {
        books.apply(FillsReported{account, 0, 0, Money{50}});
        books.apply(FillsRisen{account, 0, 0, Money{30}});
        books.apply(Reported{account, 0, Money{80}});
    };
    report_five_lots();
    EXPECT_EQ(claimed(), Money{600});
    drop(DropKind::fill, 5, 1);
    EXPECT_EQ(claimed(), Money{520});
    drop(DropKind::fill, 5, 2);
    report_five_lots();
    EXPECT_EQ(claimed(), Money{440});
    EXPECT_EQ(book().fills_of(0, 0).risen, Total{60});
}

TEST_F(Shard, DeadBudgetIsHeldUntilEveryExchangeHasAnswered) {
    drop(DropKind::fill, 5, 1);
    drop(DropKind::resting, 20);
    drop(DropKind::login_closed, 0);
    drop(DropKind::fill, 3, 2);
    EXPECT_EQ(claimed(), Money{600});
    drop(DropKind::login_closed, 0, 0, 1);
    EXPECT_TRUE(books.was_reclaimed(life));
    EXPECT_EQ(claimed(), Money{});
    EXPECT_EQ(adopted(), 17);
    drop(DropKind::released, 17);
    EXPECT_EQ(adopted(), 0);
    EXPECT_EQ(unabsorbed(), 8);
}

TEST_F(Shard, SumsFreeDeadBudgetAndTheListAfterThemAddsNothing) {
    for (const std::uint32_t exchange : {0, 1}) {
        drop(DropKind::resting_sum, 20, 0, exchange);
        drop(DropKind::sums_ended, 0, 0, exchange);
        EXPECT_EQ(claimed(), Money{exchange == 0 ? 600 : 0});
        drop(DropKind::resting, 20, 0, exchange);
        drop(DropKind::login_closed, 0, 0, exchange);
    }
    EXPECT_EQ(adopted(), 40);
    for (const std::uint32_t exchange : {0, 1}) drop(DropKind::released, 20, 0, exchange);
    EXPECT_EQ(adopted(), 0);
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

TEST_F(Shard, AnEarmarkOfVersion3OutlastsACheckpointAndEndsWithItsGateway) {
    books.apply(SlackEarmarked{account, 0, {0, 70}});
    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    EXPECT_EQ(copy.ceilings().earmarked(account), 70);
    drop(DropKind::login_closed, 0);
    EXPECT_EQ(books.ceilings().earmarked(account), 70);
    drop(DropKind::login_closed, 0, 0, 1);
    EXPECT_EQ(books.ceilings().earmarked(account), 0);
}

TEST_F(Shard, ACeilingReplacesVersion3sLoanAndOutlastsACheckpoint) {
    books.apply(SlackLent{account, {2, {0, 255}}});
    books.apply(SlackEarmarked{account, 0, {0, 70}});
    EXPECT_EQ(books.ceilings().slope(account, books.account(account).ceiling), 510);
    books.apply(CeilingSet{account, 900, {4, {0, 200}}});
    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    EXPECT_EQ(copy.account(account).ceiling[1], 800);
    EXPECT_EQ(copy.ceilings().slope(account, copy.account(account).ceiling), 900);
    EXPECT_EQ(copy.ceilings().earmarked(account), 0);
}

Command import_of(const std::string& symbol) {
    return {
        .kind = CommandKind::add_instruments,
        .instruments = {{symbol, "tools", {.scan_range = 0.1, .opening_price = price_near(5)}}}};
}

TEST_F(Shard, AFillThatComesBeforeItsImportIsHeldAndBookedOnce) {
    const DropEvent early{
        .price = price_near(5), .id = 1, .instrument = InstrumentId{1}, .quantity = 30};
    DropEvent homeless = early;
    homeless.id = 2;
    homeless.account = AccountId{1};
    books.apply(Dropped{0, {homeless, early, early}});
    EXPECT_TRUE(book().positions().empty());
    EXPECT_EQ(books.held_counts(), (std::map{std::pair{account, 1U}, {AccountId{1}, 1U}}));

    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    books = copy;
    books.apply(import_of("NOVA"));
    books.apply(HeldFillsBooked{{Money{2}}});
    books.apply(Dropped{0, {early}});
    EXPECT_EQ(book().positions().at(0).quantity, 30);
    EXPECT_EQ(book().cash, money_below(-150));
    EXPECT_EQ(unabsorbed(), 30);
    EXPECT_FALSE(books.held_counts().contains(account));

    books.apply(
        Command{.kind = CommandKind::add_accounts, .accounts = {{.name = "B", .desk = "D"}}});
    books.apply(HeldFillsBooked{{Money{2}}});
    EXPECT_EQ(books.account(AccountId{1}).positions().at(0).quantity, 30);
    EXPECT_TRUE(books.held_fills().empty());
}

TEST_F(Shard, ImportedPositionsAreKeptOnlyUntilTheAccountOpens) {
    constexpr AccountId added{1};
    const std::size_t before = checkpoint_of(books).size();
    books.apply(Command{
        .kind = CommandKind::add_accounts,
        .accounts = {{.name = "B", .desk = "D", .positions = std::vector<Position>(5000)}}});
    Books copy = new_books();
    ASSERT_TRUE(copy.restore(checkpoint_of(books)));
    EXPECT_EQ(copy.opening_of(added).positions.size(), 5000U);
    copy.apply(AccountOpened{added});
    EXPECT_LT(checkpoint_of(copy).size(), before + 1000);
}

TEST_F(Shard, ACheckpointStopsGrowingWithCommandsAndDeadGateways) {
    std::uint64_t next = 100;
    const auto size_after = [&](std::size_t count) {
        for (; count > 0; --count, ++next) {
            books.apply(Command{.id = next,
                                .kind = next % 2 == 0 ? CommandKind::kill : CommandKind::open_day});
            books.apply(Joined{Incarnation{next}});
            for (const std::uint32_t exchange : {0, 1}) {
                books.apply(Dropped{
                    exchange, {{.token = {Incarnation{next}}, .kind = DropKind::login_closed}}});
            }
        }
        return checkpoint_of(books).size();
    };
    const std::size_t full = size_after(std::max(command_ids_max, reclaimed_max));
    EXPECT_EQ(size_after(100), full);
    const CommandLog& log = books.commands();
    EXPECT_EQ(log.span.ids_from, 100U);
    EXPECT_FALSE(log.find(199));
    EXPECT_TRUE(log.find(200));
    EXPECT_EQ(log.kept_from(0).size(), 2 * commands_kept_max);
    EXPECT_EQ(log.kept_from(0).front().number, log.span.all_from);
    EXPECT_TRUE(books.was_reclaimed(Incarnation{next - 1}));
}

}  // namespace
}  // namespace headroom::ledger
