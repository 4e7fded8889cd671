// Each file operation of a FIX session's store fails in turn.
#include <gmock/gmock.h>

#include "frontend/failing_files.h"
#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string terms = "1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|";

class Story : public FixRig {
public:
    Story() {
        log_on();
        trade("old");
        stop();
    }

    void reset() {
        sequence = 0;
        log_on("141=Y|");
        listen();
    }
    void trade(const std::string& name) {
        send('D', "11=" + name + "|" + terms);
        listen();
        if (backend->checked.empty()) return;
        checked[name] = backend->checked.back().id;
        backend->acknowledge();
        backend->report(1, ReportKind::fill, 10);
        listen();
    }
    void listen() {
        for (Message& message : received()) {
            if (message[150] == "F") trades[message[11]].insert(message[17]);
        }
    }
    // Whatever was checked has filled, and is told and traded once.
    void expect_recovery() {
        start(103);
        for (const auto& [name, id] : checked) {
            backend->records[id] = {Fate::approved, true, {}, 0, 10, Price{100'000'000}};
        }
        reset();
        for (const auto& [name, id] : checked) {
            EXPECT_EQ(trades[name].size(), 1) << name;
            send('D', fmt::format("11={}|{}", name, terms));
            EXPECT_THAT(replies({150, 39, 14}), ElementsAre("8 8 2 10")) << name;
        }
        EXPECT_THAT(backend->checked, IsEmpty());
    }

    std::map<std::string, OrderId> checked;
    std::map<std::string, std::set<std::string>> trades;  // ExecIDs by ClOrdID.
};

// Gives the function that failed.
std::string restart_and_trade(Story& story, int number, bool lasts) {
    const FailingFiles files(number, lasts, lasts ? ENOSPC : EIO);
    try {
        story.start(102);
    } catch (const tl::bad_expected_access<std::string>& refusal) {
        EXPECT_THAT(refusal.error(), HasSubstr(lasts ? "No space left" : "Input/output error"));
        return files.failed();
    }
    story.reset();
    story.trade("new");
    story.stop();
    return files.failed();
}

TEST(FixFailingDisk, NoOrderIsForgottenAndNoTradeIsLostWhicheverOperationFails) {
    std::set<std::string> failed;
    for (const bool lasts : {false, true}) {
        for (int number = 1;; ++number) {
            Story story;
            const std::string function = restart_and_trade(story, number, lasts);
            SCOPED_TRACE(fmt::format("{} as operation {}, lasting: {}", function, number, lasts));
            for (const char* draft : {"firm.fix.new", "narrow.fix.new"}) {
                EXPECT_FALSE(std::filesystem::exists(story.folder / draft));
            }
            story.expect_recovery();
            if (function.empty()) break;
            failed.insert(function);
        }
    }
    EXPECT_THAT(failed, testing::IsSupersetOf({"open", "read", "pwrite", "posix_fallocate", "fsync",
                                               "fdatasync", "rename"}));
}

TEST(FixFailingDisk, AFullDiskChecksNothingAndRefusesLogonsWithTheCause) {
    Story story;
    story.start(102);
    story.reset();
    const FailingFiles files(1, true, ENOSPC);
    story.trade("new");
    EXPECT_THAT(story.backend->checked, IsEmpty());
    EXPECT_TRUE(story.session->ended);
    EXPECT_THAT(story.session->complaint, HasSubstr("No space left"));
    story.reset();
    EXPECT_TRUE(story.session->ended);
    EXPECT_THAT(story.session->complaint, HasSubstr("No space left"));
}

}  // namespace
}  // namespace headroom::frontend
