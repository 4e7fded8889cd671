#include <gtest/gtest.h>

#include "checkpoint.h"
#include "support/stored.h"
#include "v5/story.h"

namespace headroom::ledger {
namespace {

// Version 1's story put a 2 in the shared field of every event. For a fill, that meant this.
void give_meaning(DropEvent& event) {
    if (event.replaces != 2 || event.kind != DropKind::fill) return;
    event.replaces = 0;
    event.set_filled_before(1);
}

TEST(Version5, AnEntryGivesEachRecordAsItWasWritten) {
    std::vector<Buffer> told;
    std::vector<Buffer> read;
    story::tell_v5([&]<class Record>(Record record) {
        if constexpr (std::is_same_v<Record, records::Dropped>)
            std::ranges::for_each(record.events, give_meaning);
        records::put_record(told.emplace_back(), record);
    });
    const Buffer entry = support::stored("v5/entry.bin");
    ASSERT_EQ(entry.at(0), 5);
    ASSERT_TRUE(records::for_each_record(
        entry, [&](const auto& record) { records::put_record(read.emplace_back(), record); }));
    EXPECT_EQ(read, told);
}

TEST(Version5, ACheckpointGivesAllOfTheBooksThatWereWritten) {
    Books expected = story::new_books();
    story::tell_v5([&](const auto& record) { expected.apply(record); });
    const Buffer checkpoint = support::stored("v5/checkpoint.bin");
    ASSERT_EQ(checkpoint.at(0), 5);
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(checkpoint));
    EXPECT_EQ(checkpoint_of(books), checkpoint_of(expected));
    EXPECT_EQ(books.held_counts().at(story::first), 4U);
    EXPECT_EQ(books.reference().contract(story::acme).scan_range, 0.15);
    EXPECT_EQ(books.reference().contract(story::acme_call).strike, 90);
}

TEST(Version5, ACheckpointThatIsCutShortAnywhereIsRefused) {
    const Buffer checkpoint = support::stored("v5/checkpoint.bin");
    for (std::size_t size = 1; size < checkpoint.size(); ++size) {
        ASSERT_FALSE(story::new_books().restore(Bytes(checkpoint).first(size))) << size;
    }
}

TEST(Version5, AnEntryOfALaterReleaseIsRefused) {
    const auto read =
        records::for_each_record(Buffer{records::shard_format + 1}, [](const auto&) {});
    ASSERT_FALSE(read);
    EXPECT_NE(read.error().find("can't read"), std::string::npos);
}

}  // namespace
}  // namespace headroom::ledger
