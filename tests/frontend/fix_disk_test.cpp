// A FIX session on a disk that is slow, loses power, fails or is damaged.
#include <gmock/gmock.h>

#include "config/files.h"
#include "frontend/fix_rig.h"
#include "support/results.h"

namespace headroom::frontend {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const std::string terms = "1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|";

class FixDisk : public testing::Test, public FixRig {
protected:
    FixDisk() {
        log_on();
        replies();
    }

    std::string contents() { return support::must(config::read_file(path_)); }
    void restart_with(const std::string& file) {
        reboot();
        support::must(config::replace_file(path_, file, config::Readers::owner));
        start(102);
        sequence = 0;
        log_on("141=Y|");
        replies();
    }
    std::string status_of(const std::string& name) {
        send('H', "11=" + name + "|");
        return replies({39, 14}).at(0);
    }

    const fs::path path_ = folder / "firm.fix";
};

TEST_F(FixDisk, NoOrderIsCheckedAndNothingIsToldBeforeItIsSynced) {
    holds_syncs = true;
    send('D', "11=a|" + terms);
    EXPECT_THAT(replies(), IsEmpty());
    EXPECT_THAT(backend->checked, IsEmpty());

    finish_held_syncs();
    EXPECT_THAT(replies(), IsEmpty());
    EXPECT_THAT(backend->checked, SizeIs(1));
    finish_held_syncs();
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));

    backend->acknowledge();
    backend->report(1, ReportKind::fill, 10);
    EXPECT_THAT(replies(), IsEmpty());
    finish_held_syncs();
    EXPECT_THAT(replies(), ElementsAre("8 a 0 0", "8 a F 2"));

    restart_with(contents());
    send('D', "11=a|" + terms);
    EXPECT_THAT(replies(), ElementsAre("8 a 8 2"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixDisk, ARequestDoesNotOvertakeTheCheckOfItsOrder) {
    holds_syncs = true;
    send('D', "11=a|" + terms);
    send('G', "11=b|41=a|" + terms);
    send('5', "");
    EXPECT_FALSE(session->ended);
    finish_syncs();
    run();
    feed("");
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a A", "8 b E", "5"));
    EXPECT_TRUE(session->ended);
}

TEST_F(FixDisk, NoCancelWaitsForTheDisk) {
    send('D', "11=rests|" + terms);
    replies();
    holds_syncs = true;
    send('D', "11=a|" + terms);
    send('F', "11=ca|41=a|");
    send('D', "11=b|" + terms);
    send('q', "11=all|530=7|");
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1)));
    finish_syncs();
    run();
    run();
    EXPECT_THAT(backend->cancelled,
                ElementsAre(backend->token(1), backend->token(2), backend->token(3)));
}

TEST_F(FixDisk, ALogoutIsAnsweredBeforeTheConnectionCloses) {
    holds_syncs = true;
    send('5', "");
    EXPECT_THAT(replies(), IsEmpty());
    EXPECT_FALSE(session->ended);
    finish_syncs();
    EXPECT_THAT(replies(), ElementsAre("5"));
    EXPECT_TRUE(session->ended);
}

TEST_F(FixDisk, AnOrderThatWaitedForTheDiskIsCancelledOnDisconnect) {
    holds_syncs = true;
    send('D', "11=a|18=o|" + terms);
    session.reset();
    finish_syncs();
    run();
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1)));
}

TEST_F(FixDisk, ABatchThatAPowerCutToreCountsNotAtAll) {
    send('D', "11=a|" + terms);
    backend->acknowledge();
    replies();
    run();  // It saves that those were delivered, so the fill's batch is the last.
    backend->report(1, ReportKind::fill, 4);
    replies();
    const std::string whole = contents();
    restart_with(whole.substr(0, whole.size() - 20));
    EXPECT_EQ(status_of("a"), "8 0 0");
    restart_with(whole);
    EXPECT_EQ(status_of("a"), "8 1 4");
}

TEST_F(FixDisk, DamageCostsOnlyTheRecordsThatItHitAndTheFileIsKept) {
    for (const std::string name : {"first", "second", "third"})
        send('D', fmt::format("11={}|{}", name, terms));
    replies();
    std::string file = contents();
    file.replace(file.find("first"), 5, "xxxxx");
    restart_with(file);
    for (const char* name : {"first", "second", "third"}) EXPECT_EQ(status_of(name), "8 A 0");
    const fs::path kept = fmt::format("{}.damaged-{}", path_.string(), wall_us * 1000);
    EXPECT_EQ(support::must(config::read_file(kept)), file);
}

// A folder opens like a file, and then fails each read. A loop of links fails each stat.
TEST_F(FixDisk, AFileThatCannotBeReadIsNotTakenForAnEmptyOne) {
    const fix::LogPaths paths{folder / "other.fix", memory / "other.witness"};
    fs::create_directory(paths.log);
    EXPECT_THAT(support::error_of(fix::Store::open(paths, true, {})),
                HasSubstr("other.fix: Is a directory"));
    EXPECT_FALSE(fs::exists(folder / "other.fix.new"));
    fs::remove(paths.log);
    fs::create_symlink(paths.log, paths.log);
    EXPECT_THAT(support::error_of(fix::Store::open(paths, true, {})), HasSubstr("other.fix"));
    EXPECT_TRUE(fs::is_symlink(paths.log));
}

TEST_F(FixDisk, AReplacementTakesNoMoreRoomForThoseBeforeIt) {
    constexpr int count = 250;
    send('D', "11=r0|" + terms);
    for (int number = 1; number <= count; ++number) {
        send('G', fmt::format("11=r{}|41=r{}|{}", number, number - 1, terms));
        backend->acknowledge();
        backend->report(number + 1, ReportKind::amended);
        EXPECT_EQ(replies({150}).back(), "8 5");
    }
    EXPECT_LT(fs::file_size(path_), count * 2500);
    const fix::Ticket ticket = support::must(fix::Store::look_up(path_, "r100")).value();
    ASSERT_THAT(ticket.legs, SizeIs(count + 1));
    for (int number = 0; number <= count; ++number) {
        EXPECT_EQ(ticket.legs[number].name, fmt::format("r{}", number));
        EXPECT_EQ(ticket.legs[number].token, backend->token(number + 1));
    }
    restart_with(contents());
    for (const char* name : {"r0", "r100", "r250"}) EXPECT_EQ(status_of(name), "8 0 0");
}

}  // namespace
}  // namespace headroom::frontend
