// The steps of docs/storage.md, while orders trade.
#include <thread>

#include "client/names.h"
#include "config/files.h"
#include "operate/floor.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

namespace fs = std::filesystem;

class Backups : public Floor {
protected:
    Backups() : Floor(3, 2) {}
    ~Backups() override { stop_trading(); }

    void start_trading() {
        trader_ = std::jthread([this](const std::stop_token& stop) {
            for (int count = 0; !stop.stop_requested(); ++count) {
                const bool buys = count % 2 == 0;
                const Answer answer =
                    send({"A001", "FUND", buys ? 2 : 1, 140, venue::fill_after(0, buys ? 2 : 1), 0,
                          buys ? Side::buy : Side::sell});
                if (answer.verdict != Verdict::approve) {
                    std::this_thread::yield();
                    continue;
                }
                wait_until_saved(answer);
                saved_.push_back(client::text_of(answer.token));
                ++count_;
            }
        });
        trade_on();
    }
    void trade_on() {
        const int before = count_;
        ASSERT_TRUE(eventually([&] { return count_ > before + 20; }));
    }
    void stop_trading() { trader_ = {}; }

    void stop_all() {
        entrances_ = {};
        for (const std::string& name : cluster_->file().process_names()) must(cluster_->stop(name));
    }
    std::string exported(const std::string& what) {
        const Ran ran = run("export " + what + " out.csv");
        EXPECT_EQ(ran.exit_code, 0) << ran.output;
        EXPECT_THAT(ran.output, Not(HasSubstr("warning")));
        return must(config::read_file(folder_ / "out.csv"));
    }
    void expect_every_approval() {
        const std::string rows = exported("approvals");
        for (const std::string& token : saved_) ASSERT_THAT(rows, HasSubstr("\n" + token + ","));
    }
    static void copy_packs(const fs::path& from, const fs::path& to) {
        create_directories(to);
        for (const fs::path& file : fs::directory_iterator(from)) {
            if (file.extension() == ".pack") fs::copy(file, to, fs::copy_options::skip_existing);
        }
    }

    std::vector<std::string> saved_;  // The trader's, while it runs.
    std::atomic<int> count_ = 0;
    std::jthread trader_;
};

TEST_F(Backups, TheArchiveAndTheWholeClusterComeBackFromCopiesMadeAroundTrading) {
    const fs::path data = folder_ / "data";
    start_trading();
    ASSERT_EQ(run("trim").exit_code, 0);
    for (const std::string name : {"archiver:0", "archiver:1"}) must(cluster_->stop(name));
    copy_packs(data / "archiver-0", folder_ / "packs");
    for (const char* name : {"archiver-0", "archiver-1"}) remove_all(data / name);
    trade_on();
    copy_packs(folder_ / "packs", data / "archiver-0");
    for (const std::string name : {"archiver:0", "archiver:1"}) must(cluster_->start(name));
    trade_on();

    act("close-day");
    stop_trading();
    ASSERT_TRUE(
        eventually([&] { return exchanges().open_orders == 0 && exchanges().drop_backlog == 0; }));
    ASSERT_EQ(run("trim").exit_code, 0);
    expect_every_approval();
    const std::array before{exported("positions"), exported("fills")};
    const std::size_t saved_before = saved_.size();
    ASSERT_EQ(run("archive older").exit_code, 0);
    stop_all();
    fs::copy(data, folder_ / "backup", fs::copy_options::recursive);
    restart();
    act("open-day");
    start_trading();
    stop_trading();
    ASSERT_EQ(run("archive newer").exit_code, 0);

    stop_all();
    remove_all(data);
    remove_all(cluster_->file().rings_root());
    rename(folder_ / "backup", data);
    restart();
    session_ = must(Session::open(cluster_->file()));
    saved_.resize(saved_before);
    EXPECT_EQ((std::array{exported("positions"), exported("fills")}), before);
    act("open-day");
    start_trading();
    stop_trading();
    expect_every_approval();
    EXPECT_EQ(run("archive older").exit_code, 0);
    EXPECT_THAT(run("archive newer").output, HasSubstr("archive into a new one"));
}

}  // namespace
}  // namespace headroom::operate
