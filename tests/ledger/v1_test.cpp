#include <gtest/gtest.h>

#include "checkpoint.h"
#include "support/stored.h"
#include "v1/story.h"
#include "valuer.h"

namespace headroom::ledger {
namespace {

Books told_today() {
    Books books = story::new_books();
    story::tell([&](const auto& record) { books.apply(record); });
    return books;
}

Buffer without_stakes(const AccountBook& book) {
    Buffer bytes;
    const auto put = [&](const auto&... fields) { (wire::put(bytes, fields), ...); };
    put(book.limit, book.closings, book.resting, book.opened, book.halt, book.cash, book.cap,
        book.transfers_since_snapshot, book.transfers_since_run, book.holdings, book.run_started,
        book.run_completed, book.snapshot_cash, book.run_cash, book.run_wall_ns, book.run_cpu,
        book.outcome.equity, book.outcome.limit);
    return bytes;
}

TEST(Version1, AnEntryGivesTheRecordsThatWereWritten) {
    ASSERT_EQ(support::stored("v1/entry.bin").at(0), 1);
    Buffer read;
    Buffer written;
    ASSERT_TRUE(records::for_each_record(support::stored("v1/entry.bin"), [&](const auto& record) {
        records::put_record(read, record);
    }));
    story::tell([&](const auto& record) { records::put_record(written, record); });
    EXPECT_EQ(read, written);
}

TEST(Version1, ACheckpointGivesTheBooksThatWereWritten) {
    ASSERT_EQ(support::stored("v1/checkpoint.bin").at(0), 1);
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(support::stored("v1/checkpoint.bin")));
    // Version 1 kept what a seat holds, where today's books keep the totals behind that.
    const Books expected = told_today();
    ASSERT_EQ(books.size(), expected.size());
    EXPECT_EQ(books.account({}).claimed, WideMicros{550});
    for (const AccountId id : {AccountId{0}, AccountId{1}}) {
        EXPECT_EQ(without_stakes(books.account(id)), without_stakes(expected.account(id)));
    }
    EXPECT_EQ(wire::encode(books.holders()), wire::encode(expected.holders()));
    EXPECT_EQ(wire::encode(books.commands().kept_from(0)),
              wire::encode(expected.commands().kept_from(0)));
    for (const std::uint32_t exchange : {0, 1}) {
        EXPECT_EQ(wire::encode(books.cursor(exchange)), wire::encode(expected.cursor(exchange)));
    }
    EXPECT_EQ(books.runs(), expected.runs());
    EXPECT_EQ(books.fills(), expected.fills());
    EXPECT_EQ(books.account(AccountId{0}).positions().at(0).quantity, 8);
    EXPECT_EQ(books.halt_of(AccountId{1}), Halt::stop_and_cancel);
    EXPECT_EQ(books.seat_of(Incarnation{7}), 0U);
    EXPECT_TRUE(books.was_reclaimed(Incarnation{8}));
}

TEST(Version1, ACheckpointGivesEachSeatWhatItHeld) {
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(support::stored("v1/checkpoint.bin")));
    const Books expected = told_today();
    for (const AccountId id : {AccountId{0}, AccountId{1}}) {
        for (Seat seat = 0; seat < 2; ++seat) {
            const Stake stake = books.account(id).stake_of(seat);
            EXPECT_EQ(stake.budget(), Money{raw(id) == 0 && seat == 0 ? 550 : 0});
            EXPECT_EQ(stake.claim(), stake.budget());
            EXPECT_EQ(stake.budget(), expected.account(id).stake_of(seat).budget());
        }
    }
}

TEST(Version1, ACheckpointGivesTheRulesAndTheReferenceData) {
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(support::stored("v1/checkpoint.bin")));
    const Books expected = told_today();
    const Standing& standing = books.standing();
    EXPECT_EQ(wire::encode(standing.controls), wire::encode(expected.standing().controls));
    EXPECT_EQ(standing.controls.quantity_max, 11);
    EXPECT_TRUE(standing.controls_set);
    EXPECT_FALSE(books.terms().book.has_any());
    EXPECT_EQ(books.restricted(), std::vector{InstrumentId{1}});
    EXPECT_EQ(books.closable(), expected.closable());
    EXPECT_EQ(standing.firm, expected.standing().firm);
    EXPECT_EQ(standing.desks, expected.standing().desks);
    EXPECT_EQ(standing.gateways, expected.standing().gateways);

    ASSERT_EQ(books.reference().extent(), (Extent{.instruments = 2, .accounts = 2}));
    EXPECT_EQ(wire::encode(books.reference().since({})),
              wire::encode(expected.reference().since({})));
    EXPECT_EQ(books.founding(), expected.founding());
    EXPECT_EQ(wire::encode(books.opening_of(AccountId{1})),
              wire::encode(expected.opening_of(AccountId{1})));
}

// It kept no quantities for its runs, so they are worked out from the fills since, closing or not.
TEST(Version1, ACheckpointGivesWhatEachRunSawAndTheSameRoom) {
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(support::stored("v1/checkpoint.bin")));
    const AccountBook& book = books.account({});
    ASSERT_EQ(book.holdings.size(), 1U);
    EXPECT_EQ(book.holdings[0].in_run, 20);
    EXPECT_EQ(book.holdings[0].in_snapshot, 12);
    EXPECT_EQ(book.holdings[0].quantity, 8);
    EXPECT_EQ(book.holdings[0].run_price, price_near(101));
    EXPECT_DOUBLE_EQ(book.proceeds_since_run, 3000);
    EXPECT_DOUBLE_EQ(book.proceeds_since_snapshot, 1000);

    const Books expected = told_today();
    for (const double price : {101.0, 90.0, 115.0}) {
        std::array valuers{Valuer(books), Valuer(expected)};
        for (Valuer& valuer : valuers) valuer.set({}, price_near(price));
        const model::Losses room = valuers[0].room().by_scenario();
        const model::Losses wanted = valuers[1].room().by_scenario();
        EXPECT_LT(model::most_of([&](std::size_t s) { return std::abs(room[s] - wanted[s]); }),
                  1e-6);
    }
}

TEST(Version1, WhatIsCutShortOrFromALaterReleaseIsRefused) {
    Buffer entry = support::stored("v1/entry.bin");
    Buffer checkpoint = support::stored("v1/checkpoint.bin");
    entry.pop_back();
    checkpoint.pop_back();
    EXPECT_FALSE(records::for_each_record(entry, [](const auto&) {}));
    EXPECT_FALSE(story::new_books().restore(checkpoint));
    EXPECT_FALSE(records::for_each_record(Buffer{200}, [](const auto&) {}));
    EXPECT_FALSE(story::new_books().restore(Buffer{200}));
}

}  // namespace
}  // namespace headroom::ledger
