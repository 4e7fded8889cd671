// The drop copy's first session: it must bring the founding day's trades, and no earlier day's.
#include <fstream>

#include "broker/session_fixture.h"
#include "fix_venue/as_of.h"
#include "fix_venue/bookmark.h"
#include "support/temporary_folder.h"

namespace headroom::fix_venue {
namespace {

using enum Founding::Verdict;

constexpr std::int64_t hour_s = 3600;
constexpr std::int64_t midnight_s = reset_s - 8 * hour_s;
constexpr std::int32_t today = 20270115;

class FirstLogon : public VenueSession {
protected:
    void start_anew() {
        settings_.is_drop_copy = true;
        Bookmark first;
        first.begin(today, wall_s_, settings_.hours);
        session_.emplace(settings_, first.drop_copy, listener(), first.gaps);
    }
    void expect_gap_since_midnight() {
        ASSERT_TRUE(poll_until([&] { return !gaps_.empty(); }));
        EXPECT_EQ(gaps_[0].from_ms, midnight_s * 1000);
    }
};

TEST_F(FirstLogon, KeepsTheVenuesNumbersAndCollectsTheMorning) {
    for (const bool resets_on_logon : {false, true}) {
        settings_.reset_on_logon = resets_on_logon;
        start_anew();
        ASSERT_FALSE(resets(next_logon()));
        log_on(2);
        next("2");
        say(1, {'8', {{tag::poss_dup_flag, "Y"}}});
        answer_test(3);
        ASSERT_TRUE(poll_until([&] { return session_->is_in_step(); }));
        EXPECT_EQ(std::exchange(reports_, 0), 1);
        EXPECT_EQ(losses_, "");
    }
}

TEST_F(FirstLogon, ResetsIfItIsRefusedAndTheMorningIsThenAGap) {
    start_anew();
    ASSERT_FALSE(resets(next_logon()));
    say(70, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    expect_gap_since_midnight();
}

TEST_F(FirstLogon, AGapFillLeavesTheWholeMorningUnproved) {
    start_anew();
    next_logon();
    log_on(2);
    next("2");
    say(1, {'4', {{tag::poss_dup_flag, "Y"}, {tag::gap_fill_flag, "Y"}, {tag::new_seq_no, "2"}}});
    answer_test(3);
    expect_gap_since_midnight();
}

TEST(Founding, AResetSinceItsDayBeganIsAGapUnlessAllWasQuiet) {
    Hours hours{.reset = Moment::parse("08:00")};
    const auto gaps_at = [&](std::int64_t wall_s) {
        Bookmark first;
        first.begin(today, wall_s, hours);
        return first.inquiry.unheld.size();
    };
    EXPECT_EQ(gaps_at(reset_s - 1), 0);
    EXPECT_EQ(gaps_at(reset_s + 4 * hour_s), 1);
    hours.quiet = {Span::parse("20:00 to 09:00").value()};
    EXPECT_EQ(gaps_at(reset_s + 4 * hour_s), 0);
}

fix::Incoming first_sent_at(std::int64_t time_s) {
    return {{{tag::poss_dup_flag, "Y"},
             {tag::orig_sending_time, fix::timestamp_of(time_s * 1'000'000)}}};
}

TEST(Founding, NoTradeOfAnEarlierDayIsBooked) {
    const std::int64_t evening_s = midnight_s - hour_s;
    const Founding dated = Founding::at_first_start(today, reset_s, {});
    const Founding undated = Founding::at_first_start(0, reset_s, {});
    for (adapter::Event trade : {adapter::Event{.day = today - 1},
                                 {.time_s = evening_s},
                                 {.day = today - 1, .time_s = evening_s}}) {
        EXPECT_EQ(dated.judge(trade, first_sent_at(evening_s)), in_positions);
        EXPECT_EQ(dated.judge(trade, first_sent_at(midnight_s + hour_s)), unclear);
        EXPECT_EQ(dated.judge(trade, {}), unclear);
        EXPECT_EQ(undated.judge(trade, first_sent_at(evening_s)), unclear);
        trade.is_listed = true;
        EXPECT_EQ(undated.judge(trade, {}), in_positions);
    }
    EXPECT_EQ(dated.judge({}, first_sent_at(evening_s)), in_positions);
    EXPECT_EQ(dated.judge({.day = today - 1, .time_s = midnight_s, .is_listed = true}, {}),
              unclear);
    const Founding on_a_close = Founding::at_first_start(today - 1, reset_s, {});
    EXPECT_EQ(on_a_close.from_s, midnight_s);
    EXPECT_EQ(on_a_close.judge({.day = today - 1}, first_sent_at(evening_s)), unclear);
    EXPECT_EQ(on_a_close.judge({.day = today}, first_sent_at(midnight_s)), later);
}

TEST(Founding, NoTradeOfAMiddaySnapshotIsBookedAgain) {
    const support::TemporaryFolder folder;
    EXPECT_EQ(fix_venue::read_as_of(folder.path()).value(), 0);
    const std::int64_t noon_s = midnight_s + 12 * hour_s;
    ASSERT_TRUE(fix_venue::write_as_of(folder.path(), noon_s));
    const Founding founding = Founding::at_first_start(
        today, noon_s + hour_s, {}, fix_venue::read_as_of(folder.path()).value());
    const auto judge = [&](std::int64_t time_s, std::int64_t sent_s) {
        return founding.judge({.day = today, .time_s = time_s}, first_sent_at(sent_s));
    };
    EXPECT_EQ(judge(reset_s, reset_s), in_positions);
    EXPECT_EQ(judge(reset_s, noon_s + 9), unclear);
    EXPECT_EQ(judge(noon_s, noon_s), unclear);
    EXPECT_EQ(judge(noon_s + 1, noon_s + 1), later);
}

TEST(Founding, FilesThatStateNoTimeMayHaveEachTradeFromBeforeTheyWereWritten) {
    const std::int64_t noon_s = midnight_s + 12 * hour_s;
    const auto judge = [&](std::int32_t date, std::int64_t written_s, std::int64_t time_s) {
        return Founding::at_first_start(date, noon_s + hour_s, {})
            .judge({.day = today, .time_s = time_s}, first_sent_at(time_s), written_s);
    };
    for (const std::int32_t date : {today, 0}) {
        EXPECT_EQ(judge(date, noon_s, noon_s - 1), before_writing);
        EXPECT_EQ(judge(date, noon_s, noon_s), later);
        // Last night's statement lacks the evening session that belongs to today.
        EXPECT_EQ(judge(date, midnight_s - hour_s, midnight_s - 2 * hour_s), later);
    }
    EXPECT_EQ(judge(today - 1, noon_s, reset_s), later);
}

TEST(Founding, OnlyFilesThatStateNoTimeGoByWhenTheyWereWritten) {
    const support::TemporaryFolder folder;
    EXPECT_EQ(when_written(folder.path()), 0);
    const std::filesystem::path positions = folder.path() / "positions.csv";
    std::ofstream(positions) << "account,symbol,quantity\n";
    std::filesystem::last_write_time(
        positions, std::chrono::file_clock::from_sys(std::chrono::sys_seconds(reset_s * 1s)));
    EXPECT_EQ(when_written(folder.path()), reset_s);
    ASSERT_TRUE(write_as_of(folder.path(), midnight_s));
    EXPECT_EQ(when_written(folder.path()), 0);
}

TEST(Founding, EachTradeOfItsDayOrSinceTheFirstStartIsBooked) {
    const Founding at_eight = Founding::at_first_start(today, reset_s, {});
    EXPECT_EQ(at_eight.judge({.time_s = midnight_s}, first_sent_at(midnight_s)), later);
    EXPECT_EQ(at_eight.judge({.day = today, .time_s = midnight_s - hour_s}, {}), later);
    EXPECT_EQ(at_eight.judge({}, {}), later);
    const Founding on_the_eve = Founding::at_first_start(today + 3, reset_s, {});
    EXPECT_EQ(on_the_eve.judge({.day = today, .time_s = reset_s}, first_sent_at(reset_s)), later);
    EXPECT_EQ(on_the_eve.judge({.time_s = reset_s - 9}, first_sent_at(reset_s - 9)), in_positions);
}

}  // namespace
}  // namespace headroom::fix_venue
