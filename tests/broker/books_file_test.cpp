// An exchange node's books through power cuts, damage and changed settings.
#include <fstream>

#include "broker/books_fixture.h"

namespace headroom::venue {
namespace {

using testing::HasSubstr;

TEST_F(BooksOnDisk, APowerCutTakesBackNothingThatWasSaid) {
    place(order(1, 10));
    ASSERT_EQ(report_batches_.back().requests_wanted, 1);
    must(open_as(read().substr(0, synced_bytes)));
    EXPECT_EQ(view().open_orders, 1);
    place(order(2, 10, {Fate::fill, 50'000, 10}));
    pass(100ms);
    ASSERT_EQ(new_reports(), Lines{"fill 2 x10"});
    must(open_as(read().substr(0, synced_bytes)));
    books_->on_message(now_, {Role::tool, 1},
                       {ExchangeControl::type, wire::encode(ExchangeControl{})});
    pass(0ms);
    EXPECT_EQ(wire::decode<ExchangeView>(tool_got_).value().fills, 1);
}

TEST_F(BooksOnDisk, DamageToWhatWasSyncedIsRefusedAndATornTailIsNot) {
    place(order(1, 10));
    const std::size_t synced = synced_bytes;
    for (int tick = 0; tick < 3; ++tick) pass(5ms);
    const std::string whole = read();
    ASSERT_GT(whole.size(), synced);
    for (std::size_t place = 0; place < whole.size(); place += place < synced ? 5 : 32) {
        std::string damaged = whole;
        damaged[place] ^= 0x40;
        if (place < synced) {
            std::ofstream(folder_ / "books") << damaged;
            ASSERT_THAT(support::error_of(open()), HasSubstr("is damaged")) << place;
            ASSERT_EQ(read(), damaged);
        } else {
            must(open_as(damaged));
            ASSERT_EQ(view().open_orders, 1) << place;
        }
    }
}

TEST_F(BooksOnDisk, ALostSectorAroundTheLastSyncIsRefused) {
    place(order(1, 10));
    for (int tick = 0; tick < 10; ++tick) pass(5ms);
    const std::string damaged = read().replace(synced_bytes - 64, 128, 128, '\0');
    EXPECT_THAT(support::error_of(open_as(damaged)), HasSubstr("is damaged"));
}

TEST_F(BooksOnDisk, ASimulatedExchangeStopsIfALedgerIsAheadOfIt) {
    place(order(1, 10, {Fate::fill, 0, 10}));
    pass(5ms);
    give(ledger, DropConfirm{0, 1, 1});
    std::filesystem::remove(folder_ / "books");
    must(open());
    EXPECT_THROW(give(ledger, DropConfirm{0, 1, 1}), std::runtime_error);
}

TEST_F(BooksOnDisk, InputsAreReplayedUnderTheSettingsOfTheirTime) {
    OrderRequest patient = order(1, 10);
    patient.expires = expiry_at(now_ + settings_.lease_term / 2);
    place(patient);
    place(order(2, 10, {Fate::fill, 1000, 10}));
    give(gateway, OrderBatch{login, reports_.size(), requests_sent_++, {cancel(2)}});
    ASSERT_EQ(new_reports(), Lines{"fill 2 x10"});
    settings_.lease_term /= 10;
    settings_.tick = 1s;
    must(open());
    EXPECT_EQ(view().open_orders, 1);
    EXPECT_EQ(view().fills, 1);
}

// The disk may write the sectors of an unsynced tail in any order, and leave older bytes in others.
TEST_F(BooksOnDisk, ATornSectorOfTheUnsyncedTailIsNotReplayed) {
    constexpr std::size_t sector = 512;
    const std::size_t began = read().size();
    place(order(1, 10, {Fate::fill, 0, 10}));
    place(order(2, 10));
    const std::size_t synced = synced_bytes;
    while (read().size() < synced + 4 * sector) give(ledger, DropConfirm{0, 1, 1});
    ASSERT_EQ(synced_bytes, synced);
    const std::string whole = read();
    for (std::size_t first = synced; first < whole.size(); first += sector - first % sector) {
        const std::size_t size = std::min(sector - first % sector, whole.size() - first);
        for (const std::string& bytes : {std::string(size, '\0'), whole.substr(began, size)}) {
            must(open_as(std::string(whole).replace(first, size, bytes)));
            EXPECT_EQ(view().orders, 2) << first;
            EXPECT_EQ(view().fills, 1) << first;
        }
    }
}

}  // namespace
}  // namespace headroom::venue
