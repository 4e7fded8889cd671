#include <gtest/gtest.h>

#include <fstream>

#include "checkpoint.h"
#include "v1/story.h"

namespace headroom::ledger {
namespace {

Buffer stored(const std::string& name) {
    std::ifstream file(V1_FOLDER "/" + name, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
}

Books told_today() {
    Books books = story::new_books();
    story::tell([&](const auto& record) { books.apply(record); });
    return books;
}

TEST(Version1, AnEntryGivesTheRecordsThatWereWritten) {
    ASSERT_EQ(stored("entry.bin").at(0), 1);
    Buffer read;
    Buffer written;
    ASSERT_TRUE(records::for_each_record(
        stored("entry.bin"), [&](const auto& record) { records::put_record(read, record); }));
    story::tell([&](const auto& record) { records::put_record(written, record); });
    EXPECT_EQ(read, written);
}

TEST(Version1, ACheckpointGivesTheBooksThatWereWritten) {
    ASSERT_EQ(stored("checkpoint.bin").at(0), 1);
    Books books = story::new_books();
    ASSERT_TRUE(books.restore(stored("checkpoint.bin")));
    EXPECT_EQ(checkpoint_of(books), checkpoint_of(told_today()));
    EXPECT_EQ(books.account(AccountId{0}).positions.at(0).quantity, 8);
    EXPECT_EQ(books.halt_of(AccountId{1}), Halt::stop_and_cancel);
    EXPECT_EQ(books.seat_of(Incarnation{7}), 0U);
    EXPECT_TRUE(books.was_reclaimed(Incarnation{8}));
}

TEST(Version1, WhatIsCutShortOrFromALaterReleaseIsRefused) {
    Buffer entry = stored("entry.bin");
    Buffer checkpoint = stored("checkpoint.bin");
    entry.pop_back();
    checkpoint.pop_back();
    EXPECT_FALSE(records::for_each_record(entry, [](const auto&) {}));
    EXPECT_FALSE(story::new_books().restore(checkpoint));
    EXPECT_FALSE(records::for_each_record(Buffer{200}, [](const auto&) {}));
    EXPECT_FALSE(story::new_books().restore(Buffer{200}));
}

}  // namespace
}  // namespace headroom::ledger
