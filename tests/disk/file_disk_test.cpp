#include "disk/file_disk.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <fstream>

#include "disk/reserve.h"
#include "disk/watched_syncs.h"
#include "support/temporary_folder.h"

namespace headroom::disk {
namespace {

using journal::block_bytes;
using journal::DiskAction;
using testing::ElementsAre;
using testing::HasSubstr;

class RealDisk : public testing::Test {
protected:
    RealDisk() { disk = open_file_disk(folder()).value(); }

    [[nodiscard]] std::filesystem::path folder() const { return root / "new" / "node"; }

    // Waits as a node's loop does, so a lost wake-up fails the test.
    journal::Job run(journal::DiskRequest request) {
        journal::Job job = disk->start(std::move(request));
        pollfd wake{disk->wake_descriptor(), POLLIN};
        EXPECT_EQ(poll(&wake, 1, 30'000), 1);
        eventfd_t count = 0;
        eventfd_read(wake.fd, &count);
        EXPECT_TRUE(job->done());
        return job;
    }

    journal::Job write(const std::string& file, std::uint64_t block, std::uint8_t fill) {
        return run({.action = DiskAction::write,
                    .file = file,
                    .offset = block * block_bytes,
                    .data = Buffer(block_bytes, fill)});
    }

    support::TemporaryFolder root;
    std::unique_ptr<FileDisk> disk;
};

TEST_F(RealDisk, AReserveIsHeldGivenUpAndTakenBack) {
    const auto held = [&] { return file_size(folder() / Reserve::file_name); };
    Reserve reserve(folder(), 3 * block_bytes);
    EXPECT_EQ(held(), 3 * block_bytes);
    EXPECT_TRUE(reserve.release(2 * block_bytes, journal::Lane::urgent));
    EXPECT_EQ(held(), block_bytes);
    EXPECT_TRUE(reserve.release(2 * block_bytes, journal::Lane::urgent));
    EXPECT_FALSE(reserve.release(block_bytes, journal::Lane::urgent));
    reserve.refill();
    EXPECT_EQ(held(), 3 * block_bytes);
}

TEST_F(RealDisk, ReadsBackWhatWasWritten) {
    EXPECT_EQ(run({.action = DiskAction::reserve, .file = "a", .size = 3 * block_bytes})->error,
              "");
    EXPECT_EQ(write("a", 0, 1)->error, "");
    EXPECT_EQ(write("b", 0, 9)->error, "");
    EXPECT_EQ(write("a", 2, 3)->error, "");
    EXPECT_EQ(run({.action = DiskAction::read, .file = "a", .offset = 4095, .size = 2})->data,
              (Buffer{1, 0}));
    EXPECT_EQ(run({.action = DiskAction::read, .file = "b", .offset = 4095, .size = 9})->data,
              Buffer{9});
    EXPECT_EQ(
        run({.action = DiskAction::gather, .file = "a", .ranges = {{7, 1}, {12287, 2}}})->data,
        (Buffer{1, 3, 0}));
}

TEST_F(RealDisk, WritesABacklogWholeInEitherLane) {
    Buffer data(201 * block_bytes);
    for (std::size_t i = 0; i < data.size(); ++i) data[i] = static_cast<std::uint8_t>(i % 251);
    for (const auto lane : {journal::Lane::urgent, journal::Lane::bulk}) {
        const std::string file = lane == journal::Lane::urgent ? "a" : "b";
        run({.lane = lane,
             .action = DiskAction::write,
             .file = file,
             .offset = 4096,
             .data = data});
        const auto read =
            run({.action = DiskAction::read, .file = file, .offset = 4096, .size = data.size()});
        EXPECT_TRUE(read->data == data);
    }
}

TEST_F(RealDisk, ReplacesListsAndRemovesFiles) {
    run({.action = DiskAction::replace, .file = "b", .data = {1, 2, 3}});
    run({.action = DiskAction::replace, .file = "b", .data = {4}});
    write("a", 0, 1);
    write("c", 0, 1);
    EXPECT_EQ(run({.action = DiskAction::remove, .file = "c"})->error, "");
    EXPECT_EQ(run({.action = DiskAction::remove, .file = "c"})->error, "");
    const auto files = run({.action = DiskAction::list})->files;
    ASSERT_EQ(files.size(), 2U);
    EXPECT_EQ(files[0].name, "a");
    EXPECT_EQ(files[1].size, 1U);
}

TEST_F(RealDisk, AJobIsDoneOnlyOnceItsBytesAndItsNameAreSynced) {
    WatchedSyncs syncs;
    write("a", 0, 1);
    EXPECT_THAT(syncs.take(), ElementsAre("node", "a 4096"));
    write("a", 1, 1);
    EXPECT_THAT(syncs.take(), ElementsAre("a 8192"));
    run({.action = DiskAction::replace, .file = "b", .data = {1, 2, 3}});
    EXPECT_THAT(syncs.take(), ElementsAre("b.unfinished 3", "node"));
    run({.action = DiskAction::remove, .file = "b"});
    EXPECT_THAT(syncs.take(), ElementsAre("node"));
}

TEST_F(RealDisk, AFailedSyncFailsTheJobAndReplacesNothing) {
    write("a", 0, 1);
    WatchedSyncs syncs;
    syncs.fail_with(EIO);
    EXPECT_THAT(write("a", 1, 1)->error, HasSubstr("a: Input/output error"));
    EXPECT_THAT(run({.action = DiskAction::replace, .file = "b", .data = {1}})->error,
                HasSubstr("b: Input/output error"));
    EXPECT_FALSE(exists(folder() / "b"));
}

TEST_F(RealDisk, ErrorsNameTheFileAndTheCause) {
    EXPECT_THAT(run({.action = DiskAction::read, .file = "gone", .size = 1})->error,
                HasSubstr("node/gone: No such file"));
    std::filesystem::create_directory(folder() / "taken");
    EXPECT_THAT(write("taken", 0, 1)->error, HasSubstr("taken: Is a directory"));
    EXPECT_EQ(write("free", 0, 1)->error, "");
}

TEST_F(RealDisk, OnlyAMissingFileIsAbsentAndOneThatCantBeLookedAtFailsTheList) {
    EXPECT_TRUE(run({.action = DiskAction::read, .file = "gone", .size = 1})->absent);
    std::filesystem::create_symlink("loop", folder() / "loop");
    EXPECT_TRUE(run({.action = DiskAction::read, .file = "loop", .size = 1})->worth_repeating());
    EXPECT_THAT(run({.action = DiskAction::list})->error, HasSubstr("node/loop: Too many levels"));
}

TEST_F(RealDisk, NothingIsWrittenIntoAFolderThatHasTakenItsPlace) {
    std::filesystem::rename(folder(), root / "hidden");
    std::filesystem::create_directory(folder());
    EXPECT_THAT(run({.action = DiskAction::replace, .file = "a", .data = {1}})->error,
                HasSubstr("no longer the folder"));
    EXPECT_TRUE(disk->is_displaced());
    EXPECT_TRUE(std::filesystem::is_empty(folder()));
}

TEST_F(RealDisk, AnExceededQuotaDrawsOnTheReserve) {
    disk.reset();
    disk = open_file_disk(folder(), {}, block_bytes).value();
    write("a", 0, 1);
    journal::DiskRequest request{journal::Lane::urgent, DiskAction::write, "a"};
    request.data.resize(block_bytes);
    run(request);
    WatchedSyncs syncs;
    syncs.fail_with(EDQUOT);
    run(request);
    EXPECT_EQ(file_size(folder() / Reserve::file_name), 0);
}

TEST_F(RealDisk, OnlyAnUrgentReplacementDrawsOnTheReserve) {
    disk.reset();
    disk = open_file_disk(folder(), {}, block_bytes).value();
    WatchedSyncs syncs;
    syncs.fail_with(ENOSPC);
    for (const auto lane : {journal::Lane::background, journal::Lane::urgent}) {
        EXPECT_EQ(file_size(folder() / Reserve::file_name), block_bytes);
        run({.lane = lane,
             .action = DiskAction::replace,
             .file = "a",
             .data = Buffer(block_bytes)});
    }
    EXPECT_EQ(file_size(folder() / Reserve::file_name), 0);
}

TEST_F(RealDisk, TheBulkLaneLeavesTheEndOfTheReserveWhichIsWholeAgainOnceThereIsRoom) {
    disk.reset();
    disk = open_file_disk(folder(), {}, 8 * block_bytes).value();
    journal::DiskRequest request{journal::Lane::bulk, DiskAction::write, "a"};
    request.data.resize(block_bytes);
    run(request);
    EXPECT_EQ(disk->room(), journal::Room::ample);
    WatchedSyncs syncs;
    syncs.fail_with(ENOSPC);
    run(request);
    EXPECT_EQ(file_size(folder() / Reserve::file_name), block_bytes);
    EXPECT_EQ(disk->room(), journal::Room::reserve_half_spent);
    run({.action = DiskAction::replenish});
    EXPECT_EQ(disk->room(), journal::Room::ample);
}

TEST_F(RealDisk, ARemovedFileIsNotKeptOpen) {
    write("a", 0, 1);
    run({.action = DiskAction::remove, .file = "a"});
    for (const auto& each : std::filesystem::directory_iterator("/proc/self/fd"))
        EXPECT_THAT(read_symlink(each).string(), testing::Not(HasSubstr("node/a")));
}

TEST_F(RealDisk, TheLastSegmentIsSyncedAtTheStartWhateverTheClockSaid) {
    disk.reset();
    for (int number = 10; number <= 40; ++number) {
        const auto path = folder() / fmt::format("bulk-{}.log", number);
        std::ofstream(path) << "x";
        last_write_time(path, last_write_time(path) - number * 1h);
    }
    WatchedSyncs syncs;
    ASSERT_TRUE(open_file_disk(folder()));
    EXPECT_THAT(syncs.take(), testing::Contains("bulk-40.log 1"));
}

TEST_F(RealDisk, OneUserAtATimeWhoClearsUpAfterTheLast) {
    EXPECT_THAT(open_file_disk(folder()).error(), HasSubstr("another process"));
    std::ofstream(folder() / "a.unfinished") << "half";
    disk.reset();
    ASSERT_TRUE(open_file_disk(folder()));
    EXPECT_TRUE(std::filesystem::is_empty(folder()));
}

}  // namespace
}  // namespace headroom::disk
