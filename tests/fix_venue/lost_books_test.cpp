// The steps of "Lost books" in docs/venues.md.
#include "adapter/journal_thread.h"
#include "fix_venue/rig.h"

namespace headroom::fix_venue {
namespace {

namespace fs = std::filesystem;
using venue::fill_after;

struct LostBooks : VenueTest {
    [[nodiscard]] const config::ClusterFile& file() const { return live.nodes->file(); }
    void back_up(const std::string& node) {
        fs::create_directories(live.folder / "backup");
        if (!fs::exists(file().disk_folder(node))) return;
        fs::copy(file().disk_folder(node), live.folder / "backup" / node,
                 fs::copy_options::recursive);
    }
    void put_back(const std::string& node) {
        if (!fs::exists(live.folder / "backup" / node)) return;
        fs::remove_all(file().disk_folder(node));
        fs::rename(live.folder / "backup" / node, file().disk_folder(node));
    }
    // As at an upgrade that finds the adapter's folder empty.
    void lose_books() {
        must(live.nodes->wipe("exchange:0"));
        adapter::JournalThread journal(
            must(config::loop_options(file(), {}).and_then(runtime::Loop::open)), file().settings,
            {});
        ASSERT_TRUE(wait([&] { return journal.state() == adapter::JournalThread::State::held; }));
        broker::Changes changes;
        journal.rows().erase_all(changes);
        journal.append(changes.take());
        ASSERT_TRUE(wait([&] { return journal.saved() == 1; }));
    }
    void start_all() {
        must(live.nodes->start_all());
        must(live.nodes->wait_opened(60s));
    }
    bool headroom(const std::string& words, const fs::path& output = "/dev/null") {
        const std::string line =
            fmt::format("'{}/headroom' {} --cluster '{}' >'{}' 2>&1", BUILD_FOLDER, words,
                        file().path.string(), output.string());
        return std::system(line.c_str()) == 0;
    }
};

TEST_F(LostBooks, TheirOrdersAreCancelledAndARestoreTradesAgain) {
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    EXPECT_TRUE(wait([&] { return booked() == "A001,EMBR,2;"; }));
    for (const std::string& node : file().process_names()) must(live.nodes->kill(node));
    for (const std::string& node : file().process_names()) back_up(node);
    start_all();
    const Token resting = placed(buy(10));
    venue("fill 3");
    expect_story(resting, "fill3");
    venue("rest 5 11=YJJGNA-7|1=A002|55=BOLT|54=1|44=42");
    venue("rest 5 11=PHONE|1=A002|55=BOLT|54=1|44=42");
    EXPECT_FALSE(command("cancel-orders"));
    EXPECT_EQ(venue("open"), "3");

    lose_books();
    const fs::path said = live.folder / "said";
    headroom("kill account A001 --cancel --why lost", said);
    EXPECT_THAT(must(config::read_file(said)), testing::HasSubstr("orders may still be live"));
    EXPECT_EQ(venue("open"), "3");
    // Release a579be9 gave names like the second's, and so may a stranger.
    EXPECT_FALSE(command("cancel-orders"));
    EXPECT_EQ(venue("open"), "2");
    EXPECT_TRUE(command("cancel-orders --letters YJJGNA"));
    EXPECT_EQ(venue("open"), "1");
    venue("cancel");

    for (const std::string& node : file().process_names()) must(live.nodes->wipe(node));
    for (const std::string& node : file().process_names()) put_back(node);
    venue("forget drop_copy");
    add_to_both_sessions("reset_on_logon = true\n");
    start_all();
    EXPECT_TRUE(wait([&] { return log().find("orders may be live") != std::string::npos; }));
    EXPECT_THAT(log(), testing::HasSubstr("report 1 is held, and stops every account, as trades "
                                          "from outside may be lost (drop_copy"));
    EXPECT_EQ(booked(), "A001,EMBR,2;");
    EXPECT_TRUE(headroom("correct A001 EMBR 3 --price 57 --why lost"));
    EXPECT_TRUE(command("dismiss 1 --why corrected"));
    EXPECT_TRUE(
        command("dismiss 2 --why cancelled"));  // With no order open, the venue gave no list.
    expect_story(placed(buy(4, fill_after(0, 4))), "fill4");
    expect_agreement();
    EXPECT_EQ(booked(), "A001,EMBR,9;");
}

TEST_F(LostBooks, AreNotBegunAgain) {
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    expect_agreement();
    lose_books();
    for (int attempt = 0; attempt < 2; ++attempt) {
        must(live.nodes->start("exchange:0"));
        Result<> children;
        wait([&] { return !(children = live.nodes->check_children()); });
        EXPECT_THAT(support::error_of(children), testing::HasSubstr("are new or out of date"));
        must(live.nodes->kill("exchange:0"));
    }
    EXPECT_EQ(exit_code_of("kill firm --cancel --why lost"), 3);
}

// On another machine, nothing shows the adapter's process.
TEST_F(LostBooks, AreNotThoseOfAnAdapterThatOnlyStalls) {
    placed(buy(10));
    must(live.nodes->pause("exchange:0"));
    fs::remove(file().lock_file("exchange:0"));
    const fs::path said = live.folder / "said";
    EXPECT_FALSE(headroom("venue cancel-orders", said));
    EXPECT_THAT(must(config::read_file(said)), testing::HasSubstr("exchange:0 is running"));
    must(live.nodes->resume("exchange:0"));
}

TEST_F(LostBooks, ThatTurnUpAgainBookNothingTwice) {
    const Token resting = placed(buy(10));
    venue("fill 1");
    expect_story(resting, "fill1");
    must(live.nodes->kill("exchange:0"));
    venue("fill 3");
    EXPECT_TRUE(command("cancel-orders"));
    EXPECT_EQ(venue("open"), "0");
    restart_adapter("reset_on_logon = true\n");
    expect_story(resting, "fill1 fill3 cancelled");
    expect_agreement();
}

}  // namespace
}  // namespace headroom::fix_venue
