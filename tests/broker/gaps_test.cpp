// Which breaks of a drop copy its numbers prove complete, and from when to when the rest are gaps.
#include <netinet/tcp.h>

#include "broker/gaps_fixture.h"
#include "fix_venue/bookmark.h"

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
    listener().begin_saving();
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

TEST_F(DropCopyGaps, ALongBreakInWhichTheVenueOnlyAnsweredIsNoLoss) {
    constexpr int answers = 2;
    for (int count = 0; count < answers; ++count) next("1");
    wall_s_ += 100;
    reconnect(answers);
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, NoLengthOfABreakExplainsASkippedNumber) {
    wall_s_ += 100;
    reconnect(1);
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, AGapFilledTradeAmongHeartbeatsStopsTrading) {
    constexpr int answers = 2;
    constexpr int heartbeats = 3;
    for (int count = 0; count < answers; ++count) next("1");
    wall_s_ += 100;
    reconnect(answers + heartbeats + 1);
    settle();
    expect_gap(start_s, start_s + 100);
}

TEST_F(DropCopyGaps, ATradeThatAResetWipesWhileTheAdapterIsOffStopsTrading) {
    stop_and_start();
    wall_s_ += 500;
    next_logon();
    log_on(1, "Y");
    next("1");
    expect_gap(start_s, start_s + 500);
}

TEST_F(DropCopyGaps, ATradeBetweenTheDailyLogoutAndItsResetStopsTrading) {
    wall_s_ = reset_s - 1;
    answer_test(next_++);
    ASSERT_TRUE(poll_until([&] { return session_->place().next_incoming == next_; }));
    wall_s_ = reset_s + 10;
    next("5");
    say(next_++, {'5'});
    agree_to_reset();
    expect_gap(reset_s - 1, reset_s + 10);
}

TEST_F(DropCopyGaps, AnOrderlyStopThatKeepsItsNumbersIsNoLoss) {
    stop_and_start();
    wall_s_ += 500;
    next_logon();
    log_on(next_++);
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, ALogoutThatGotNoAnswerExplainsNothing) {
    session_->log_out();
    next("5");
    listener().begin_saving();
    restart();
    reconnect(1);
    settle();
    EXPECT_THAT(losses_, HasSubstr("skipped 1 of"));
}

TEST_F(DropCopyGaps, AGapBeginsWhenItsLastMessageWasSentAndNotWhenThatWasRead) {
    wall_s_ += 5;
    say(next_++, {'0'});
    wall_s_ += 60;
    ASSERT_TRUE(poll_until([&] { return session_->place().next_incoming == next_; }));
    say(next_, {'4', {{tag::new_seq_no, std::to_string(next_ + 9)}}});
    next_ += 9;
    ASSERT_TRUE(poll_until([&] { return !session_->is_in_step(); }));
    settle();
    expect_gap(start_s + 5, start_s + 65);
}

TEST_F(DropCopyGaps, AResetWithinASessionLosesNothing) {
    say(1,
        {'A',
         {{tag::encrypt_method, "0"}, {tag::heart_bt_int, "30"}, {tag::reset_seq_num_flag, "Y"}}});
    next("A");
    next_ = 2;
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AVenueThatBeginsANewWeekIsFollowedWithNoResetTime) {
    settings_.hours = {};
    for (const int first_of_the_week : {1, 3}) {
        gaps_.clear();
        const std::int64_t friday_s = wall_s_;
        stop_and_start();
        next_logon();
        log_on(next_++);
        settle();
        log_out();
        wall_s_ += 2 * 86'400;
        ASSERT_FALSE(resets(next_logon()));
        log_on(first_of_the_week);
        agree_to_reset();
        expect_gap(friday_s, wall_s_);
    }
}

TEST_F(DropCopyGaps, AndStillIfItRefusesTheFirstReset) {
    link_ = {};
    ASSERT_FALSE(resets(next_logon()));
    log_on(1);
    ASSERT_TRUE(resets(next_logon()));
    link_ = {};
    ASSERT_FALSE(resets(next_logon()));
    log_on(3);
    agree_to_reset();
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(DropCopyGaps, ATradeBehindTheFirstLogonOfTheVenuesDayIsTaken) {
    log_out();
    ASSERT_FALSE(resets(next_logon()));
    const int no_delay = 1;
    setsockopt(link_.get(), IPPROTO_TCP, TCP_NODELAY, &no_delay, sizeof no_delay);
    log_on(1);
    say(2, {'8'});
    agree_to_reset();
    EXPECT_EQ(reports_, 1);
    EXPECT_THAT(losses_, HasSubstr("were reset"));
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
    agree_to_reset();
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
    agree_to_reset();
    expect_gap(wall_s_, wall_s_);
}

TEST_F(DropCopyGaps, AVenueMayAnswerALogoutByHangingUp) {
    wall_s_ = reset_s + 10;
    next("5");
    shutdown(link_.get(), SHUT_WR);
    const Descriptor ended = std::move(link_);
    agree_to_reset();
    expect_gap(start_s, wall_s_);
}

TEST_F(DropCopyGaps, AVenueThatIsShutGetsNoResetUntilItHasBeenSeenOpen) {
    log_out();
    wall_s_ = reset_s + 10;
    for (int count = 0; count < 4; ++count) {
        session_->set_venue_open(count == 3);
        ASSERT_FALSE(resets(next_logon()));
        link_ = {};
    }
    agree_to_reset();
    expect_gap(start_s, wall_s_);
}

TEST_F(DropCopyGaps, NumbersThatWentBackAreALossThoughTheyFitAgain) {
    link_ = {};
    next_logon();
    log_on(next_ - 1);
    ASSERT_FALSE(resets(next_logon()));
    log_on(next_++);
    settle();
    EXPECT_THAT(losses_, HasSubstr("went back"));
}

TEST_F(DropCopyGaps, ACallThatBrokeExplainsOneAnswerAndOnlyIfTheVenueReadIt) {
    for (const auto& [was_read, missed] : {std::pair{true, 1}, {false, 1}, {true, 2}}) {
        losses_.clear();
        link_ = {};
        const std::string call = next_logon().field(tag::msg_seq_num);
        reconnect(missed, [&, is_unread = !was_read] {
            if (is_unread) ask_again(call);
        });
        settle();
        EXPECT_EQ(losses_.empty(), was_read && missed == 1);
    }
}

TEST_F(DropCopyGaps, ANightOfRefusalsThatKeepsItsNumbersIsNoLoss) {
    log_out();
    for (int count = 0; count < 2; ++count) {
        next_logon();
        say(next_++, {'5'});
    }
    next_logon();
    log_on(next_++);
    settle();
    EXPECT_EQ(losses_, "");
}

TEST_F(DropCopyGaps, AVenueThatAsksAgainForWhatItHasAnsweredHasBeenReset) {
    stop_and_start();
    wall_s_ += 500;
    next_logon();
    log_on(next_++);
    ask_again("1");
    settle();
    expect_gap(start_s, wall_s_);
}

TEST_F(DropCopyGaps, HigherNumbersAfterAMissedResetTimeMayBeTheNewDays) {
    stop_and_start();
    wall_s_ = reset_s + 10;
    next_logon();
    log_on(next_ + 1);
    next("2");
    say(next_, {'8', {{tag::poss_dup_flag, "Y"}}});
    next_ += 2;
    ASSERT_TRUE(answer_tests_until([&] { return !gaps_.empty(); }));
    expect_gap(start_s, wall_s_);
}

TEST_F(DropCopyGaps, AResetIsFollowedThoughMessagesAreAheadOfItsLogon) {
    stop_and_start();
    wall_s_ += 500;
    next_logon();
    const int on = 1, off = 0;  // Both arrive together.
    setsockopt(link_.get(), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
    log_on(2);
    next_ = 3;
    ask_again("1");
    setsockopt(link_.get(), IPPROTO_TCP, TCP_CORK, &off, sizeof off);
    agree_to_reset();
    expect_gap(start_s, wall_s_);
}

TEST_F(DropCopyGaps, NumbersThatWentBackAreAGapBeforeTheyFitAgain) {
    stop_and_start();
    wall_s_ += 500;
    for (const int sequence : {7, 9}) {
        ASSERT_FALSE(resets(next_logon()));
        log_on(sequence);
    }
    ASSERT_FALSE(resets(next_logon()));
    expect_gap(start_s, wall_s_);
}

TEST(Bookmark, OneWithNoFoundingKeepsItsProof) {
    Buffer bytes;
    const auto put = [&](const auto&... fields) { (wire::put(bytes, fields), ...); };
    put(-1, Place{5, 6, 700}, Place{8, 9, 800}, std::vector<fix::Sequence>{7},
        std::vector<fix::Sequence>{}, std::int64_t{3}, std::int64_t{900'000}, false,
        std::vector<Gap>{}, Witness{"E1", 5});
    Bookmark read = Bookmark::parse({bytes.begin(), bytes.end()}).value();
    read.begin(20270115, reset_s, {});
    EXPECT_EQ(read.gaps.complete_ms, 900'000);
    EXPECT_EQ(read.inquiry.last_witness.exec_id, "E1");
    EXPECT_EQ(read.inquiry.unlisted, std::vector{Gap{.to_ms = 900'000}});
    EXPECT_EQ(read.founding.judge({.day = 20270101}, {}), Founding::Verdict::later);
}

TEST(Bookmark, ThoseOfEarlierReleasesOpen) {
    const std::pair orders{std::pair{5, 6}, std::int64_t{700}};
    const std::pair drop_copy{std::pair{8, 9}, std::int64_t{800}};
    const auto parse = [](const Buffer& bytes) {
        return Bookmark::parse({bytes.begin(), bytes.end()}).value();
    };
    Buffer bytes = wire::encode(std::pair{orders, drop_copy});
    EXPECT_EQ(parse(bytes).gaps.complete_ms, 800'000);

    // The notes of bcb2ba6, field by field.
    const auto put = [&](const auto&... fields) { (wire::put(bytes, fields), ...); };
    put(std::vector{7}, std::vector{8}, std::vector{std::pair{10, 11}}, std::int64_t{3}, 1, 1, 1, 1,
        std::int64_t{900'000}, std::int64_t{1}, std::uint64_t{1}, false, false, true, false, false);
    const Bookmark read = Bookmark::parse(parse(bytes).text()).value();
    EXPECT_EQ(read.orders.unused_from, 6);
    EXPECT_EQ(read.drop_copy.next_incoming, 8);
    EXPECT_EQ(read.gaps.awaited, (std::vector<fix::Sequence>{7, 8}));
    EXPECT_EQ(read.gaps.seen.size(), 1);
    EXPECT_EQ(read.gaps.skipped, 3);
    EXPECT_EQ(read.gaps.complete_ms, 900'000);
    EXPECT_TRUE(read.gaps.went_back);
    EXPECT_FALSE(Bookmark::parse("another adapter's"));
}

}  // namespace
}  // namespace headroom::fix_venue
