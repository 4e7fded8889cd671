#include <gtest/gtest.h>

#include "checkpoint.h"
#include "support/stored.h"
#include "v2/story.h"

namespace headroom::ledger {
namespace {

Books restored() {
    const Buffer checkpoint = support::stored("v2/checkpoint.bin");
    EXPECT_EQ(checkpoint.at(0), 2);
    Books books = story::new_books();
    EXPECT_TRUE(books.restore(checkpoint));
    return books;
}

// Version 2 kept no closes, which today's books take from a revision. Nor did it
// keep how its contracts came about, so those are compared unpacked. Nor the day's gross values.
Buffer without_closes(Books books) {
    books.apply(records::ClosesNoted{});
    books.apply(records::ClosingFiguresNoted{.is_first = 1});
    Buffer bytes = checkpoint_of(books);
    for (const Buffer& part :
         {wire::encode(books.credit()), wire::encode(books.reference().packed_since(0))}) {
        const auto first = std::search(bytes.begin(), bytes.end(), part.begin(), part.end());
        if (first != bytes.end()) bytes.erase(first, first + std::ssize(part));
    }
    wire::put(bytes, books.reference().revised_since(0));
    return bytes;
}

TEST(Version2, ACheckpointGivesAllOfTheBooksThatWereWritten) {
    Books expected = story::new_books();
    story::tell_v2([&]<class Record>(Record record) {
        if constexpr (std::is_same_v<Record, Command>) {
            for (Revision& revision : record.revision) revision.era = Revision::Era::v2;
        }
        expected.apply(record);
    });
    EXPECT_EQ(without_closes(restored()), without_closes(expected));
}

TEST(Version2, AnEntryGivesTheSameBooksAsItsCheckpoint) {
    const Buffer entry = support::stored("v2/entry.bin");
    ASSERT_EQ(entry.at(0), 2);
    Books books = story::new_books();
    ASSERT_TRUE(records::for_each_record(entry, [&](const auto& record) { books.apply(record); }));
    EXPECT_EQ(without_closes(books), without_closes(restored()));
}

// Those two would pass if today's code left out the same part on both sides.
TEST(Version2, ACheckpointGivesTheFiguresOfItsStory) {
    const Books books = restored();
    const AccountBook& book = books.account(story::first);
    EXPECT_EQ(book.position_in(story::acme), 40);
    EXPECT_EQ(book.position_in(story::acme_call), 16);
    EXPECT_EQ(book.cash, cash_max);
    EXPECT_EQ(book.limit, Money{800});
    EXPECT_EQ(book.allotted, Money{70});
    EXPECT_EQ(book.stake_of(0).debt, Money{15});
    EXPECT_EQ(book.fills_of(0, 1).reported, Total{65});
    EXPECT_EQ(book.fills_of(0, 1).booked, Total{40});
    EXPECT_EQ(book.fills_of(0, 1).risen, Total{});
    EXPECT_EQ(book.in_transit, WideMicros{50});
    EXPECT_TRUE(books.is_silent(Incarnation{7}));
    EXPECT_EQ(books.held_counts().at(story::first), 1U);
    EXPECT_TRUE(books.awaits_price(story::first));
    EXPECT_TRUE(books.standing().day_closed);
    EXPECT_EQ(books.client_terms_of(story::first, story::acme)[Term::quantity_max], 21);
    EXPECT_EQ(books.reference().contract(story::acme).scan_range, 0.15);
    EXPECT_EQ(books.reference().contract(story::acme_call).expiry_days, 29U);
    EXPECT_EQ(books.close_of(story::acme), price_near(51));
    EXPECT_EQ(books.opening_of(AccountId{2}).equity, Money{88});
    EXPECT_EQ(books.commands().span.count, 14U);
}

TEST(Version2, ACheckpointThatIsCutShortAnywhereIsRefused) {
    const Buffer checkpoint = support::stored("v2/checkpoint.bin");
    for (std::size_t size = 1; size < checkpoint.size(); ++size) {
        ASSERT_FALSE(story::new_books().restore(Bytes(checkpoint).first(size))) << size;
    }
}

}  // namespace
}  // namespace headroom::ledger
