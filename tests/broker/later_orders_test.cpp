// What shows the orders from after a backup, once the numbers have been reset.
#include "fix_venue/later_orders.h"

#include <gmock/gmock.h>

#include "fix_venue/restore_mark.h"
#include "support/known_issue.h"
#include "support/temporary_folder.h"

namespace headroom::fix_venue {
namespace {

using adapter::News;
using testing::ElementsAre;
using testing::IsEmpty;

class AfterAReset : public testing::Test, protected LaterOrders::Owner {
protected:
    void report(const adapter::Event& event) override { news_.push_back(event.news); }
    void log(adapter::Level /*level*/, std::string_view /*text*/) override { ++alerts_; }
    void list_one() { later_.on_message({{{584, "1"}, {911, "1"}}}); }
    void stay_in_step(bool has_been_reset = true) {
        later_.on_in_step({}, has_been_reset);
        later_.on_in_step(Instant{LaterOrders::list_patience}, has_been_reset);
    }

    LaterOrders later_{*this, /*has_logged_on=*/true, /*may_lack_orders=*/false};
    std::vector<News> news_;
    int alerts_ = 0;
};

TEST_F(AfterAReset, ABackupsBooksStopEveryAccountUntilTheOpenOrdersAreListed) {
    later_.on_number_too_low();
    later_.on_in_step({}, /*has_been_reset=*/true);
    EXPECT_THAT(news_, ElementsAre(News::missed));
    list_one();
    stay_in_step();
    EXPECT_THAT(news_, ElementsAre(News::missed, News::found));
}

TEST_F(AfterAReset, TheyStopNoneIfTheListComesAtOnce) {
    later_.on_number_too_low();
    list_one();
    stay_in_step();
    EXPECT_THAT(news_, ElementsAre(News::found));
    EXPECT_FALSE(later_.may_lack_orders());
}

TEST_F(AfterAReset, NorDoesAnOrdinaryStartWithNoList) {
    stay_in_step();
    EXPECT_THAT(news_, IsEmpty());
    EXPECT_EQ(alerts_, 1);
}

// The venue has begun its own numbers again since the backup, so it refuses no Logon.
TEST_F(AfterAReset, ARestoreThatNoNumberShowsStopsEveryAccount) {
    later_.on_start(/*last_logon_s=*/100, /*restored_s=*/200);
    stay_in_step();
    EXPECT_THAT(news_, ElementsAre(News::missed));
}

TEST_F(AfterAReset, ButNoLaterStartDoes) {
    later_.on_start(/*last_logon_s=*/200, /*restored_s=*/200);
    stay_in_step();
    EXPECT_THAT(news_, IsEmpty());
}

// Its disks were rolled back whole, and the venue has begun its own numbers again since.
TEST_F(AfterAReset, KnownIssueARestoreThatNothingShowsStopsEveryAccount) {
    stay_in_step();
    support::known_issue("unseen-restore", news_, {.right = {News::missed}, .wrong = {}});
}

TEST(RestoreMark, ShowsWhenAFolderWasLastFoundToBeACopy) {
    namespace fs = std::filesystem;
    const support::TemporaryFolder root;
    const fs::path data = root.path() / "data", backup = root.path() / "backup";
    EXPECT_EQ(when_restored(data, 1), 0);
    EXPECT_EQ(when_restored(data, 2), 0);
    fs::copy(data, backup);
    EXPECT_EQ(when_restored(data, 3), 0);
    fs::copy(backup, data, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    EXPECT_EQ(when_restored(data, 4), 4);
    EXPECT_EQ(when_restored(data, 5), 4);
    fs::remove_all(data);
    fs::rename(backup, data);
    EXPECT_EQ(when_restored(data, 6), 6);
}

TEST(RefusedLogon, ShowsABackupOnlyIfItsNumberWasTooLow) {
    EXPECT_TRUE(says_number_is_too_low({{{58, "MsgSeqNum too low, expecting 9 but received 3"}}}));
    EXPECT_TRUE(says_number_is_too_low({{{1409, "9"}}}));
    EXPECT_FALSE(says_number_is_too_low({{{58, "HeartBtInt too low"}}}));
    EXPECT_FALSE(says_number_is_too_low({{{58, "MsgSeqNum too high"}, {1409, "7"}}}));
}

}  // namespace
}  // namespace headroom::fix_venue
