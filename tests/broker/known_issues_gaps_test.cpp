// On the wire, each of these is the same as a break in which nothing traded.
#include "broker/gaps_fixture.h"
#include "support/known_issue.h"

namespace headroom::fix_venue {
namespace {

using KnownGaps = DropCopyGaps;

TEST_F(KnownGaps, AGapFilledTradeAmongHeartbeatsStopsTrading) {
    constexpr int answers = 2;
    constexpr int heartbeats = 3;
    for (int count = 0; count < answers; ++count) next("1");
    wall_s_ += 100;
    reconnect(answers + heartbeats + 1);
    settle();
    support::known_issue("drop-copy-gap", [&] { EXPECT_NE(losses_, ""); });
}

TEST_F(KnownGaps, ATradeThatAResetWipesWhileTheAdapterIsOffStopsTrading) {
    stop_and_start();
    next_logon();
    log_on(1, "Y");
    next("1");
    support::known_issue("false-drop-copy-gaps", [&] { EXPECT_NE(losses_, ""); });
}

TEST_F(KnownGaps, ATradeBetweenTheDailyLogoutAndItsResetStopsTrading) {
    wall_s_ = reset_s + 10;
    next("5");
    say(next_++, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    support::known_issue("losses-that-fix-hides", [&] { EXPECT_NE(losses_, ""); });
}

}  // namespace
}  // namespace headroom::fix_venue
