// Which gaps of a drop copy pass for heartbeats, and which are reported as a loss.
#include <netinet/tcp.h>

#include "broker/gaps_fixture.h"

namespace headroom::fix_venue {
namespace {

TEST_F(DropCopyGaps, OneThatNothingExplainsIsALoss) {
    reconnect(1);
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, ACrashBeforeItIsInStepDoesNotHideTheLoss) {
    reconnect(1);
    ASSERT_TRUE(poll_until([&] { return session_->place().next_incoming == next_; }));
    listener().save_places();
    restart();
    reconnect(1);  // The answer to the TestRequest that followed its Logon.
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 2 of"));
}

TEST_F(DropCopyGaps, TheAnswerToAProbeIsNoLossEvenAfterAPowerCut) {
    next("1");
    restart();
    reconnect(1);
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AProbeThatTheVenueNeverReadExplainsNothing) {
    const std::string unread = next("1").field(tag::msg_seq_num);
    reconnect(1, [&] { ask_again(unread); });
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, NorDoesOneThatFellDueAsTheLineEnded) {
    std::this_thread::sleep_for(800ms);
    reconnect(1);
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, AReportThatCameAheadOfTheGapIsTaken) {
    next("1");
    reconnect(1, [&] { say(next_++, {'8'}); });
    settle();
    EXPECT_EQ(reports_, 1);
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, TheHeartbeatsOfALongCutAreNoLoss) {
    next("1");
    next("1");
    wall_s_ += 100;
    reconnect(6);
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AVenueThatSawTheLineEndHasSentNoHeartbeats) {
    wall_s_ += 100;
    reconnect(1);
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, WhatTimersMayExplainPassesIfAnEarlierReportIsResent) {
    report();
    wall_s_ += 100;
    reconnect(3);
    settle([&] {
        say(52, {'8', {{tag::poss_dup_flag, "Y"}, {tag::orig_sending_time, "20270101-00:00:00"}}});
    });
    EXPECT_EQ(losses_, "");
    EXPECT_EQ(reports_, 1);
}

TEST_F(DropCopyGaps, AndIsALossIfThatIsNot) {
    report();
    wall_s_ += 100;
    reconnect(3);
    settle([&] { fill_gap(52, 53); });
    EXPECT_THAT(losses_, HasSubstr("skipped 3 of"));
}

TEST_F(DropCopyGaps, AResetAfterTheVenuesLogoutIsALossOnlyIfItHasNumberedMore) {
    for (const int first_of_the_day : {1, 2}) {
        say(next_, {'5'});
        ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
        listener().save_places();
        settings_.reset_on_logon = true;
        restart();
        ASSERT_FALSE(resets(next_logon()));
        log_on(first_of_the_day);
        ASSERT_TRUE(resets(next_logon()));
        log_on(1, "Y");
        next_ = 2;
        settle();
        EXPECT_EQ(losses_.empty(), first_of_the_day == 1);
    }
}

TEST_F(DropCopyGaps, AResetAfterItsOwnStopIsALossOnlyIfTheVenueHasNumberedMore) {
    settings_.reset_on_logon = true;
    for (const int missed : {0, 1}) {
        stop_and_start();
        ASSERT_FALSE(resets(next_logon()));
        say(next_ + missed, {'5', {{tag::text, "reset, please"}}});
        ASSERT_TRUE(resets(next_logon()));
        log_on(1, "Y");
        next_ = 2;
        settle();
        EXPECT_EQ(losses_.empty(), missed == 0);
        EXPECT_THAT(alerts_, HasSubstr("while the adapter was off"));
    }
}

TEST_F(DropCopyGaps, AVenueThatBeginsItsDayAheadOfTheResetTimeIsFollowedAtOnce) {
    say(next_, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    wall_s_ = reset_s - 10;
    ASSERT_FALSE(resets(next_logon()));
    log_on(1);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next_ = 2;
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, ButNotOneThatBeginsAgainAtAnotherHour) {
    say(next_, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    ASSERT_FALSE(resets(next_logon()));
    log_on(1);
    EXPECT_FALSE(resets(next_logon()));
}

TEST_F(DropCopyGaps, ATradeBehindTheFirstLogonOfTheVenuesDayIsTakenAndItsResetIsALoss) {
    say(next_, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    wall_s_ = reset_s + 10;
    ASSERT_FALSE(resets(next_logon()));
    const int no_delay = 1;
    setsockopt(link_.get(), IPPROTO_TCP, TCP_NODELAY, &no_delay, sizeof no_delay);
    log_on(1);
    say(2, {'8'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_EQ(reports_, 1);
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(DropCopyGaps, AGreetingBehindTheFirstLogonOfTheVenuesDayIsNoLoss) {
    say(next_, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    wall_s_ = reset_s + 10;
    ASSERT_FALSE(resets(next_logon()));
    const int no_delay = 1;
    setsockopt(link_.get(), IPPROTO_TCP, TCP_NODELAY, &no_delay, sizeof no_delay);
    log_on(1);
    say(2, {'h'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next_ = 2;
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AResetAfterABreakIsALoss) {
    link_ = {};
    next_logon();
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(DropCopyGaps, AnUnansweredLogoutExcusesNoReset) {
    wall_s_ = reset_s + 10;
    next("5");
    const Descriptor silent = std::move(link_);
    ASSERT_FALSE(resets(next_logon()));
    log_on(1);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(DropCopyGaps, AVenueThatAnswersNoLogoutGetsItsResetAtTheSecond) {
    wall_s_ = reset_s + 10;
    next("5");
    Descriptor silent = std::move(link_);
    ASSERT_FALSE(resets(next_logon()));
    log_on(next_++);
    answer_test(next_++);
    next("5");
    silent = std::move(link_);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AVenueMayAnswerALogoutByHangingUp) {
    wall_s_ = reset_s + 10;
    next("5");
    shutdown(link_.get(), SHUT_WR);
    const Descriptor ended = std::move(link_);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AVenueThatIsShutGetsNoResetUntilItHasBeenSeenOpen) {
    say(next_++, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    wall_s_ = reset_s + 10;
    for (int count = 0; count < 4; ++count) {
        session_->set_venue_open(count == 3);
        ASSERT_FALSE(resets(next_logon()));
        link_ = {};
    }
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(alerts_, HasSubstr("compare the positions"));
}

TEST_F(DropCopyGaps, AResetDuringAnUpgradeRaisesOnlyAnAlert) {
    saved_ = {session_->place(), GapNotes::unrecorded(next_)};
    restart();
    next_logon();
    log_on(1, "Y");
    next("1");
    EXPECT_EQ(losses_, "");
    EXPECT_THAT(alerts_, HasSubstr("while the adapter was off"));
}

TEST_F(DropCopyGaps, NumbersThatWentBackAreALossThoughTheyFitAgain) {
    link_ = {};
    next_logon();
    log_on(next_ - 1);
    next_logon();
    log_on(next_++);
    settle();
    EXPECT_THAT(losses_, HasSubstr("went back"));
}

TEST_F(DropCopyGaps, AResendRequestThatACrashJustAfterALogonMissedIsNoLoss) {
    link_ = {};
    next_logon();
    log_on(next_++);
    const std::string unread = next("1").field(tag::msg_seq_num);
    restart();
    reconnect(1, [&] { ask_again(unread); });
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, ACallThatBrokeExplainsItsAnswerOnlyIfTheVenueReadIt) {
    for (const bool was_read : {true, false}) {
        link_ = {};
        const std::string call = next_logon().field(tag::msg_seq_num);
        reconnect(1, [&] {
            if (!was_read) say(next_++, {'2', {{tag::begin_seq_no, call}, {tag::end_seq_no, "0"}}});
        });
        settle();
        EXPECT_EQ(losses_.empty(), was_read);
    }
}

TEST_F(DropCopyGaps, ANightOfRefusalsIsNoLoss) {
    say(next_++, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    wall_s_ = reset_s + 10;
    for (const bool is_reset : {false, true, false}) {
        ASSERT_EQ(resets(next_logon()), is_reset);
        say(next_++, {'5'});
    }
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, ARestartWhileTheVenuesPortIsShutIsNoLoss) {
    say(next_, {'5'});
    ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    listener_ = {};
    wall_s_ += 2 * 86'400;
    ASSERT_TRUE(poll_until([&] { return session_->gap_notes().called_ms == wall_s_ * 1000; }));
    listener().save_places();
    restart();
    EXPECT_TRUE(session_->gap_notes().left_in_step);
}

}  // namespace
}  // namespace headroom::fix_venue
