// An exchange node's books through power cuts, damage and changed settings.
#include <dlfcn.h>
#include <sys/stat.h>

#include <fstream>

#include "adapter/durable_exchange.h"
#include "config/files.h"
#include "support/results.h"
#include "support/temporary_folder.h"
#include "venue/exchange_fixture.h"

namespace {
std::size_t synced_bytes = 0;  // Of the file that was synced last.
}

extern "C" int fdatasync(int fildes) {
    struct stat file {};
    if (fstat(fildes, &file) == 0) synced_bytes = file.st_size;
    return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fdatasync"))(fildes);
}

namespace headroom::venue {
namespace {

using support::must;
using testing::HasSubstr;

class BooksOnDisk : public ExchangeTest {
protected:
    BooksOnDisk() {
        must(open());
        give(ledger, DropConfirm{0, 1, 0});
    }

    Result<> open() {
        const auto make = [&](Host& host, const Settings& settings) {
            return make_exchange(host, settings, reference_);
        };
        return adapter::DurableExchange::open(*this, now_, settings_, folder_ / "books", make)
            .map([&](auto opened) {
                books_ = std::move(opened);
                synced_bytes = read().size();
            });
    }
    template <class Message>
    void give(NodeId from, const Message& message) {
        books_->on_message(now_, from, {Message::type, wire::encode(message)});
        pass(5ms);
    }
    void pass(Duration time) { books_->on_tick(now_ += time); }
    void place(const OrderRequest& one) {
        give(gateway, OrderBatch{login, reports_.size(), requests_sent_++, {one}});
    }
    ExchangeView view() {
        give({Role::tool, 1}, ExchangeControl{});
        return wire::decode<ExchangeView>(tool_got_).value();
    }
    std::string read() { return must(config::read_file(folder_ / "books")); }
    Result<> open_as(const std::string& bytes) {
        must(config::replace_file(folder_ / "books", bytes, config::Readers::owner));
        return open();
    }

    support::TemporaryFolder folder_;
    std::unique_ptr<adapter::DurableExchange> books_;
};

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

}  // namespace
}  // namespace headroom::venue
