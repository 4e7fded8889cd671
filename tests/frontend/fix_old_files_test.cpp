// A FIX session that begins from an earlier release's file. tests/upgrade has the later formats.
#include <gmock/gmock.h>

#include "config/files.h"
#include "frontend/failing_files.h"
#include "frontend/fix_rig.h"
#include "support/results.h"

namespace headroom::frontend {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Release 4b40c14 wrote version1.fix. In it, "filled" has filled, "rests" is a short sale that was
// replaced by "replaced", and "badside" was rejected. It has taken 5 messages and sent 9.
class Upgraded : public FixRig {
public:
    Upgraded() {
        stop();
        fs::copy(SOURCE_FOLDER "/version1.fix", path);
        sequence = 5;
    }

    void expect_its_orders() {
        for (const std::string name : {"filled", "rests", "badside"}) send('H', "11=" + name + "|");
        send('D', "97=Y|11=filled|" + ten_lots);
        send('D', "11=filled|" + ten_lots);
        EXPECT_THAT(
            replies({11, 150, 39, 54, 44, 14}),
            ElementsAre("8 filled I 2 1 100 10", "8 replaced I 0 5 102 0", "8 badside I 8 7 0",
                        "8 filled I 2 1 100 10", "8 filled 8 2 1 100 10"));
        EXPECT_THAT(backend->checked, IsEmpty());
    }
    void expect_repeats_declined() {
        for (const std::uint64_t incarnation : {102, 103}) {
            start(incarnation);
            sequence = 0;
            log_on("141=Y|");
            send('D', "97=Y|11=lost|" + ten_lots);
            send('D', "43=Y|122=20200101-00:00:00|11=lost|" + ten_lots);
            send('H', "11=lost|");
            EXPECT_THAT(replies(), ElementsAre("A", "j", "j", "j"));
            EXPECT_THAT(backend->checked, IsEmpty());
        }
    }

    const fs::path path = folder / "firm.fix";
};

class FixOldFile : public testing::Test, public Upgraded {};

TEST_F(FixOldFile, OpensWholeHoweverLateItIsAndIsNotNeededAgain) {
    wall_us += 2500h / 1us;
    start(102);
    run();
    fs::remove(path);
    start(103);
    log_on();
    send('2', "7=1|16=0|");
    EXPECT_THAT(
        replies({34, 11, 150}),
        ElementsAre("A 10", "4 1", "8 2 filled A", "8 3 filled 0", "8 4 filled F", "8 5 rests A",
                    "8 6 rests 0", "8 7 replaced E", "8 8 replaced 5", "8 9 badside 8", "4 10"));
    expect_its_orders();
}

TEST_F(FixOldFile, IsReadAgainOnlyIfTheKeepersHadNotSavedIt) {
    start(102);
    keepers.holds_syncs = true;
    log_on();
    EXPECT_THAT(replies(), IsEmpty());
    crash();
    --sequence;
    start(103);
    log_on();
    send('D', "11=new|" + ten_lots);
    EXPECT_THAT(replies({34}), ElementsAre("A 10", "8 11"));
    start(104);
    log_on();
    send('H', "11=new|");
    EXPECT_THAT(replies({34, 39}), ElementsAre("A 12", "8 13 A"));
    expect_its_orders();
}

TEST_F(FixOldFile, MayBeAnOlderCopySoNoUnknownRepeatIsCheckedOrRejected) {
    expect_repeats_declined();
}

TEST_F(FixOldFile, MayBeLostUnlessTheMachineIsAsOldAsTheCluster) {
    fs::remove(path);
    reboot();
    expect_repeats_declined();
}

TEST_F(FixOldFile, LosesOnlyTheRecordsThatDamageHitAndIsLeftAlone) {
    std::string file = support::must(config::read_file(path));
    file.replace(file.find("filled"), 6, "xxxxxx");
    support::must(config::replace_file(path, file, config::Readers::owner));
    start(102);
    log_on();
    replies();
    expect_its_orders();
    EXPECT_THAT(logged, HasSubstr("firm.fix is damaged"));
    EXPECT_EQ(support::must(config::read_file(path)), file);
}

TEST(FixFailingDisk, AnOldFileThatCannotBeReadIsNotTakenForAnEmptyOne) {
    std::set<std::string> failed;
    for (int number = 1;; ++number) {
        Upgraded rig;
        std::string function;
        {
            const FailingFiles files(number, true, EIO);
            rig.start(102);
            rig.log_on();
            function = files.failed();
        }
        SCOPED_TRACE(fmt::format("{} as operation {}", function, number));
        if (rig.session->ended) {
            EXPECT_THAT(rig.session->complaint, HasSubstr("firm.fix: Input/output error"));
            --rig.sequence;
            rig.log_on();
        }
        EXPECT_THAT(rig.replies(), ElementsAre("A"));
        rig.expect_its_orders();
        if (function.empty()) break;
        failed.insert(function);
    }
    EXPECT_THAT(failed, testing::IsSupersetOf({"stat", "read"}));
}

}  // namespace
}  // namespace headroom::frontend
