#include "history/history.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "support/temporary_folder.h"

namespace headroom::history {
namespace {

using testing::HasSubstr;

class Files : public testing::Test {
protected:
    std::filesystem::path write_ticks() {
        auto log = Recorder(folder.path()).open<TickRecord>({Role::feed, 0});
        for (int i = 0; i < 10; ++i) log.append({i});
        return std::filesystem::directory_iterator(folder.path())->path();
    }

    support::TemporaryFolder folder;
};

TEST_F(Files, AKilledWriterLeavesWholeRecords) {
    constexpr std::int64_t records_min = 50'000;
    std::array<int, 2> pipe_ends{};
    ASSERT_EQ(pipe(pipe_ends.data()), 0);
    const pid_t child = fork();
    if (child == 0) {
        auto log = Recorder(folder.path()).open<TickRecord>({Role::feed, 0}, 1);
        for (std::int64_t i = 0; i < 100 * records_min; ++i) {
            log.append({i, Price{-i}});
            if (i == records_min) close(pipe_ends[1]);
        }
        pause();
    }
    close(pipe_ends[1]);
    char byte = 0;
    EXPECT_EQ(read(pipe_ends[0], &byte, 1), 0);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    close(pipe_ends[0]);

    const Segments segments = read_segments(folder.path()).value();
    const auto ticks = segments.at(0)->records<TickRecord>();
    EXPECT_GT(ticks.size(), records_min);
    for (std::int64_t i = 0; i < std::ssize(ticks); ++i) {
        ASSERT_EQ(ticks[i].time_ns, i);
        ASSERT_EQ(ticks[i].price.micros, -i);
    }
}

TEST_F(Files, DocumentsComeBack) {
    Recorder recorder(folder.path() / "machine");
    recorder.write(history::Setup{.accounts = {{.name = "one"}}, .orders_scheduled = 7});
    recorder.write(Books{.asked_ns = 5});
    recorder.write_facts("{}");
    const History history = load(folder.path()).value();
    EXPECT_EQ(history.setup.accounts.at(0).name, "one");
    EXPECT_EQ(history.setup.orders_scheduled, 7U);
    EXPECT_EQ(history.books.value().asked_ns, 5);
    EXPECT_EQ(history.facts, "{}");
    EXPECT_EQ(history.clock.id, this_machine_clock().id);

    recorder.write(history::Setup{});
    EXPECT_THAT(load(folder.path()).error(), HasSubstr("more than one run"));
}

TEST_F(Files, AFolderWithNoSetupIsRefused) {
    write_ticks();
    EXPECT_THAT(load(folder.path()).error(), HasSubstr("no setup"));
    EXPECT_THAT(load(folder.path() / "missing").error(), HasSubstr("missing"));
}

TEST_F(Files, AShortFileIsNamed) {
    const auto file = write_ticks();
    std::filesystem::resize_file(file, sizeof(Header) + 9 * sizeof(TickRecord));
    EXPECT_THAT(load(folder.path()).error(), HasSubstr(file.string() + ": cut short"));
}

TEST_F(Files, AnotherVersionIsRefused) {
    std::fstream(write_ticks()).seekp(offsetof(Header, version)).put(99);
    EXPECT_THAT(load(folder.path()).error(), HasSubstr("version 99"));
}

TEST_F(Files, OtherBytesAreRefused) {
    for (const char* name : {"a.hist", "a.hist.zst"}) {
        std::ofstream(folder.path() / name) << std::string(200, 'x');
        EXPECT_THAT(Segment::read(folder.path() / name).error(), HasSubstr(": not a"));
    }
}

}  // namespace
}  // namespace headroom::history
