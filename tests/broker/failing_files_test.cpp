// Each file operation of an exchange node's books fails in turn. The linker sends the calls here.
#include <sys/stat.h>

#include "broker/books_fixture.h"

namespace {

int calls_left = -1;  // Until the one that fails.

bool fails() {
    if (calls_left < 0 || calls_left-- > 0) return false;
    errno = EIO;
    return true;
}

}  // namespace

// NOLINTBEGIN
extern "C" {
#define FAIL_IN_TURN(result, name, parameters, arguments) \
    result __real_##name parameters;                      \
    result __wrap_##name parameters { return fails() ? -1 : __real_##name arguments; }

FAIL_IN_TURN(int, fchmod, (int file, mode_t mode), (file, mode))
FAIL_IN_TURN(int, fsync, (int file), (file))
FAIL_IN_TURN(int, lstat, (const char* path, struct stat* status), (path, status))
FAIL_IN_TURN(int, mkostemp, (char* path, int flags), (path, flags))
FAIL_IN_TURN(int, open, (const char* path, int flags, mode_t mode), (path, flags, mode))
FAIL_IN_TURN(ssize_t, read, (int file, void* bytes, size_t size), (file, bytes, size))
FAIL_IN_TURN(int, rename, (const char* from, const char* to), (from, to))

// A write that fails may have done a part.
ssize_t __real_write(int file, const void* bytes, size_t size);
ssize_t __wrap_write(int file, const void* bytes, size_t size) {
    if (!fails()) return __real_write(file, bytes, size);
    __real_write(file, bytes, size / 2);
    errno = ENOSPC;
    return -1;
}

int __real_fdatasync(int file);
int __wrap_fdatasync(int file) {
    if (fails()) return -1;
    struct stat status {};
    if (fstat(file, &status) == 0) headroom::venue::synced_bytes = status.st_size;
    return __real_fdatasync(file);
}
}
// NOLINTEND

namespace headroom::venue {
namespace {

TEST_F(BooksOnDisk, NoFailedOperationIsPassedOverOrTakesBackWhatWasSaid) {
    place(order(1, 10));
    const std::string first = read();
    const auto make = [&](Host& host, const Settings& settings) {
        return make_exchange(host, settings, reference_);
    };
    for (int turn = 0;; ++turn) {
        must(config::replace_file(folder_ / "books", first, config::Readers::owner));
        requests_sent_ = 1;
        reports_.clear();
        report_batches_.assign(1, {.requests_wanted = 1});
        calls_left = turn;
        bool has_stopped = false;
        try {
            books_ = must(
                adapter::DurableExchange::open(*this, now_, settings_, folder_ / "books", make));
            place(order(2, 10, {Fate::fill, 0, 10}));
            must(books_->checkpoint(now_));
            place(order(3, 10, {Fate::fill, 0, 10}));
        } catch (const std::runtime_error&) {
            has_stopped = true;
        }
        const bool has_failed = std::exchange(calls_left, -1) < 0;
        ASSERT_EQ(has_stopped, has_failed) << turn;
        const std::uint64_t orders_told = report_batches_.back().requests_wanted;
        const std::size_t fills_told = reports_.size();
        must(open());
        const ExchangeView after = view();
        EXPECT_GE(after.orders, orders_told) << turn;
        EXPECT_LE(after.orders, requests_sent_) << turn;
        EXPECT_GE(after.fills, fills_told) << turn;
        EXPECT_EQ(after.fills + after.open_orders, after.orders) << turn;
        if (has_failed) continue;
        EXPECT_EQ(after.fills, 2);
        EXPECT_GT(turn, 20);
        return;
    }
}

}  // namespace
}  // namespace headroom::venue
