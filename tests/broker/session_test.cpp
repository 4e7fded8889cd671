#include <linux/filter.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "broker/session_fixture.h"
#include "fix/messages.h"

namespace headroom::fix_venue {
namespace {

TEST_F(VenueSession, CollectsWhatItMissedBeforeItsDailyReset) {
    wall_s_ = reset_s + 10;
    start();
    ASSERT_FALSE(resets(next_logon()));
    log_on(51);
    next("2");
    say(50, {'8', {{tag::poss_dup_flag, "Y"}}});
    answer_test(52);
    next("5");
    EXPECT_EQ(reports_, 1);
    say(53, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    answer_test(2);
    EXPECT_TRUE(poll_until([&] { return session_->is_in_step(); }));
    EXPECT_EQ(session_->place().next_incoming, 3);
}

TEST_F(VenueSession, TakesATradeThatComesBeforeTheAnswerToItsLogout) {
    settings_.is_drop_copy = true;
    get_in_step();
    wall_s_ = reset_s + 10;
    next("5");
    say(52, {'8'});
    say(53, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    EXPECT_EQ(reports_, 1);
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(VenueSession, CountsNoTradeOfAnotherVersionWithoutTakingIt) {
    get_in_step();
    say_but(52, {'8'}, "FIX.4.4", "FIX.4.2");
    next("5");
    EXPECT_EQ(session_->place().next_incoming, 53);
    EXPECT_EQ(reports_, 1);
}

TEST_F(VenueSession, TakesNothingBehindTheLogonOfAnotherSession) {
    settings_.is_drop_copy = true;
    start();
    next_logon();
    const fix::Outgoing logon{'A', {{tag::heart_bt_int, "30"}, {tag::test_message_indicator, "N"}}};
    for (const auto& [sequence, ours, other] : {std::tuple{50, "464=N", "464=Y"},
                                                {1, "464=N", "464=Y"},
                                                {50, "FIX.4.4", "FIX.4.2"},
                                                {7, "VENUE", "OTHER"}}) {
        say_but(sequence, logon, ours, other);
        say(sequence + 1, {'8'});
        EXPECT_FALSE(resets(next_logon())) << other;
        EXPECT_EQ(reports_, 0) << other;
        EXPECT_EQ(session_->place().next_incoming, 50) << other;
    }
}

TEST_F(VenueSession, TradesOnATestSessionIfItsFileSaysSo) {
    settings_.is_test = true;
    start();
    next_logon();
    say(50, {'A', {{tag::heart_bt_int, "30"}, {tag::test_message_indicator, "Y"}}});
    answer_test(51);
    EXPECT_TRUE(poll_until([&] { return session_->is_in_step(); }));
}

TEST_F(VenueSession, GivesItsPasswordInTheAnswerToAReset) {
    settings_.username = "firm";
    settings_.password = "word";
    get_in_step();
    say(1,
        {'A',
         {{tag::encrypt_method, "0"}, {tag::heart_bt_int, "30"}, {tag::reset_seq_num_flag, "Y"}}});
    const fix::Incoming answer = next("A");
    EXPECT_EQ(answer.field(553), "firm");
    EXPECT_EQ(answer.field(tag::password), "word");
}

TEST_F(VenueSession, FillsTheGapThatTheVenuesLogonNames) {
    start();
    next_logon();
    say(50, {'A', {{tag::heart_bt_int, "30"}, {tag::next_expected_msg_seq_num, "40"}}});
    const fix::Incoming fill = next("4");
    EXPECT_EQ(fill.field(tag::msg_seq_num), "40");
    EXPECT_EQ(fill.field(tag::new_seq_no), "51");
}

TEST_F(VenueSession, TakesATradeThatComesWhileItStops) {
    get_in_step();
    session_->log_out();
    next("5");
    say(52, {'8'});
    say(53, {'5'});
    ASSERT_TRUE(poll_until([&] { return !session_->is_leaving(); }));
    EXPECT_EQ(reports_, 1);
    EXPECT_EQ(session_->place().next_incoming, 54);
}

TEST_F(VenueSession, ResetsIfTheVenueHasStartedTheDayByItself) {
    wall_s_ = reset_s + 10;
    settings_.is_drop_copy = true;
    start();
    next_logon();
    log_on(1);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(losses_, HasSubstr("were reset"));
}

TEST_F(VenueSession, ResetsIfTheVenueKeepsHangingUpOnTheOldNumbers) {
    wall_s_ = reset_s + 10;
    start();
    for (int count = 0; count < 3; ++count) {
        ASSERT_FALSE(resets(next_logon()));
        link_ = {};
    }
    EXPECT_TRUE(resets(next_logon()));
}

TEST_F(VenueSession, KnowsALogoutFromABreak) {
    get_in_step();
    EXPECT_FALSE(session_->was_logged_out());
    say(52, {'5'});
    EXPECT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
}

TEST_F(VenueSession, OnlyAnUndeliveredOrderMakesItImpatient) {
    const auto patience_ms = [&] {
        unsigned value = 0;
        socklen_t size = sizeof value;
        getsockopt(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, &value, &size);
        return value;
    };
    get_in_step();
    session_->send({'F', {{tag::cl_ord_id, "A"}}}, false);
    EXPECT_GT(patience_ms(), 1000);
    session_->send({'D', {{tag::cl_ord_id, "B"}}}, true);
    EXPECT_LT(patience_ms(), 1000);
    EXPECT_TRUE(poll_until([&] { return patience_ms() > 1000; }));
}

TEST_F(VenueSession, KeepsItsNumbersUntilTheVenueAgreesToAReset) {
    get_in_step();
    wall_s_ = reset_s + 10'000;
    next("5");
    say(52, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    EXPECT_EQ(session_->place().next_incoming, 53);
    say(53, {'5', {{tag::text, "SendingTime accuracy problem"}}});
    wall_s_ = reset_s - 5;
    const fix::Incoming logon = next_logon();
    EXPECT_FALSE(resets(logon));
    EXPECT_GT(std::stoi(logon.field(tag::msg_seq_num)), 52);
}

TEST_F(VenueSession, AGapInTheDropCopyIsALoss) {
    settings_.is_drop_copy = true;
    get_in_step();
    say(52, {'4', {{tag::new_seq_no, "54"}}});
    EXPECT_TRUE(poll_until([&] { return session_->take_suspicion(); }));
    answer_test(54);
    EXPECT_TRUE(poll_until([&] { return session_->is_in_step(); }));
    EXPECT_THAT(losses_, HasSubstr("skipped 2 of its messages"));
}

TEST_F(VenueSession, ASilentDropCopyIsProbed) {
    settings_.is_drop_copy = true;
    get_in_step();
    ASSERT_TRUE(poll_until([&] { return !session_->is_prompt(); }));
    answer_test(52);
    EXPECT_TRUE(poll_until([&] { return session_->is_prompt(); }));
}

// The session isn't polled during the cut, as if its process were paused.
TEST_F(VenueSession, AnOrderIsNotDeliveredAfterACut) {
    get_in_step();
    sock_filter drop_all{BPF_RET, 0, 0, 0};
    const sock_fprog filter{1, &drop_all};
    ASSERT_EQ(setsockopt(link_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
    session_->send({'D', {{tag::cl_ord_id, "LATE"}}}, true);
    pollfd own{socket_, POLLERR, 0};
    EXPECT_EQ(::poll(&own, 1, 5000), 1);
}

TEST_F(VenueSession, IsNotPromptWhileAGapIsOpen) {
    get_in_step();
    say(53, {'8'});
    next("2");
    EXPECT_FALSE(session_->is_prompt());
    EXPECT_TRUE(session_->is_in_step());
    say(52, {'8', {{tag::poss_dup_flag, "Y"}}});
    EXPECT_TRUE(poll_until([&] { return session_->is_prompt(); }));
    EXPECT_EQ(reports_, 2);
}

TEST_F(VenueSession, ARejectAfterAResetNamesNoRequestFromBeforeIt) {
    get_in_step();
    session_->send({'D', {{tag::cl_ord_id, "OLD"}}}, true);
    const fix::Incoming reject{{{tag::ref_seq_num, next("D").field(tag::msg_seq_num)}}};
    EXPECT_EQ(session_->refused_by(reject).id, "OLD");
    say(1,
        {'A',
         {{tag::encrypt_method, "0"}, {tag::heart_bt_int, "30"}, {tag::reset_seq_num_flag, "Y"}}});
    next("A");
    EXPECT_EQ(session_->refused_by(reject).id, "");
    answer_test(2);
    EXPECT_TRUE(poll_until([&] { return session_->is_prompt(); }));
}

TEST_F(VenueSession, SendsItsCancelsWhileNothingIsSavedButNoUnsavedNumber) {
    constexpr int cancels = 600;
    get_in_step();
    session_->keep_spare_numbers(cancels);
    session_->poll();
    session_->poll();
    can_save_ = false;
    const fix::Sequence end = saved_.first.unused_from;
    ASSERT_GT(end, 50 + cancels);
    for (int count = 0; count < 2 * cancels; ++count) session_->send({'F'}, false);
    while (fix::sequence_in(next("F"), tag::msg_seq_num) < end - 1) continue;
    session_->poll();
    EXPECT_FALSE(take_message());
    can_save_ = true;
    EXPECT_EQ(fix::sequence_in(next("F"), tag::msg_seq_num), end);
}

TEST_F(VenueSession, TakesAGapFillThatHasAPrivateTag) {
    get_in_step();
    say(52, {'4', {{tag::gap_fill_flag, "Y"}, {tag::new_seq_no, "60"}, {5979, "1"}}});
    say(60, {'8'});
    EXPECT_TRUE(poll_until([&] { return reports_ == 1; }));
}

TEST_F(VenueSession, SoonAsksForTheRestOfAResendThatTheVenueHasCutShort) {
    get_in_step();
    say(54, {'8'});
    EXPECT_EQ(next("2").field(tag::begin_seq_no), "52");
    say(52, {'8'});
    EXPECT_EQ(next("2").field(tag::begin_seq_no), "53");
}

TEST_F(VenueSession, ReadsALongReportWhole) {
    get_in_step();
    say(52, {'8', {{tag::text, std::string(9000, 'x')}, {tag::strike_price, "75"}}});
    ASSERT_TRUE(poll_until([&] { return reports_ == 1; }));
    EXPECT_EQ(last_report_.field(tag::strike_price), "75");
}

TEST_F(VenueSession, KnowsHowFarTheVenuesClockIsAhead) {
    get_in_step();
    EXPECT_EQ(session_->clock_lead_s(), 0);
    wall_s_ += 60;
    say(52, {'8'});
    wall_s_ -= 60;
    ASSERT_TRUE(poll_until([&] { return reports_ == 1; }));
    EXPECT_EQ(session_->clock_lead_s(), 60);
}

}  // namespace
}  // namespace headroom::fix_venue
