// What clears a gap of the drop copy with no operator, and what doesn't.
#include "fix_venue/gap_inquiry.h"

#include <gmock/gmock.h>

#include "support/known_issue.h"

namespace headroom::fix_venue {
namespace {

using adapter::News;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::int64_t ms_at(const char* time) { return fix::parse_timestamp(time).value() / 1000; }

Hours hours_of(std::initializer_list<const char*> spans, const char* zone = "UTC") {
    Hours hours;
    EXPECT_TRUE(cctz::load_time_zone(zone, &hours.zone));
    for (const char* span : spans) hours.quiet.push_back(Span::parse(span).value());
    return hours;
}

bool is_quiet(const Hours& hours, const char* from, const char* to) {
    return hours.is_quiet(ms_at(from) / 1000, ms_at(to) / 1000);
}

// The 15th of January is a Friday.
TEST(QuietHours, MustCoverTheWholeGap) {
    const Hours hours = hours_of(
        {"17:00 to 07:00", "Sat 00:00 to Mon 00:00", "2027-01-18 00:00 to 2027-01-18 24:00"});
    EXPECT_TRUE(is_quiet(hours, "20270113-17:00:00", "20270114-06:59:59"));
    EXPECT_FALSE(is_quiet(hours, "20270113-16:59:59", "20270113-18:00:00"));
    EXPECT_FALSE(is_quiet(hours, "20270113-18:00:00", "20270114-07:00:00"));
    EXPECT_FALSE(is_quiet(hours, "20270113-18:00:00", "20270114-18:00:00"));
    EXPECT_FALSE(is_quiet(hours, "20270113-19:00:00", "20270113-18:00:00"));
    EXPECT_TRUE(is_quiet(hours, "20270115-18:00:00", "20270119-06:00:00"));
    EXPECT_FALSE(is_quiet(hours, "20270122-18:00:00", "20270126-06:00:00"));
    EXPECT_TRUE(is_quiet(hours_of({"00:00 to 24:00"}), "20270101-12:00:00", "20270601-12:00:00"));
}

TEST(QuietHours, FollowSummerTime) {
    const Hours hours = hours_of({"17:00 to 18:00", "02:10 to 02:50"}, "America/New_York");
    EXPECT_TRUE(is_quiet(hours, "20270115-22:00:00", "20270115-22:59:00"));
    EXPECT_FALSE(is_quiet(hours, "20270715-22:00:00", "20270715-22:59:00"));
    // The 14th of March has no 02:10.
    EXPECT_FALSE(is_quiet(hours, "20270314-12:00:00", "20270314-12:00:01"));
}

TEST(QuietHours, ASpanHasTwoDifferentEndsOfOneKind) {
    for (const char* text :
         {"17:00", "17:00 to 17:00", "Fri 17:00 to 07:00", "Friday 17:00 to Mon 07:00",
          "17:00 to 24:01", "7:00 to 08:00", "2027-01-18 00:00 to 2027-01-17 00:00"}) {
        EXPECT_FALSE(Span::parse(text)) << text;
    }
}

// The venue answers the first Logon with its 10 and 11, which the adapter does not live to read.
TEST(KnownIssueAtALogon, ACrashBeforeItsAnswerLeavesNoGap) {
    Gaps killed({});
    killed.on_call(50, /*has_missed_reset=*/false);
    Gaps next(killed.notes());
    next.on_call(60, /*has_missed_reset=*/false);
    next.on_message({{{35, "A"}, {34, "12"}}}, 10);
    next.on_message({{{35, "2"}, {34, "13"}, {7, "40"}}}, 10);
    next.on_skipped(10, 14);
    support::known_issue("crash-in-a-logon", next.judge(61, 0).value_or(Gap{}).count,
                         {.right = 0, .wrong = 2});
}

class Inquiry : public testing::Test, GapInquiry::Owner {
protected:
    Inquiry() { restart(); }

    void restart(bool may_ask = true) {
        InquiryNotes notes = inquiry_ ? inquiry_->notes() : InquiryNotes{};
        inquiry_.emplace(static_cast<GapInquiry::Owner&>(*this), hours_of({"17:00 to 07:00"}),
                         may_ask, std::move(notes), now_);
    }
    void find_gap(const char* from = "20270115-12:00:00", const char* to = "20270115-12:01:00") {
        inquiry_->on_gap(now_, {ms_at(from), ms_at(to), 0, "a reset"});
        pass(0s);
    }
    void pass(Duration time, bool is_in_step = true) {
        inquiry_->poll(now_ += time, is_in_step, ms_at("20270115-12:01:00"));
    }
    // Of a tag's values the first counts.
    void says(const std::string& fields) {
        const std::string id = questions_.empty() ? "" : questions_.back().fields.at(0).value;
        std::string text = "8=FIX.4.4|9=0|" + fields + "|568=" + id + "|1=A|";
        std::ranges::replace(text, '|', fix::separator);
        inquiry_->on_message(fix::parse(text).value());
    }

    // The first and last TransactTime of the latest question.
    std::string asked() {
        const auto& dates = questions_.back().group;
        return dates.at(2).value + " " + dates.at(4).value;
    }
    void list_nothing() { pass(0s), says("35=AQ|748=0"), pass(0s); }
    bool may_be_booked_by_hand(const char* time) {
        adapter::Event listed{.time_s = ms_at(time) / 1000};
        inquiry_->annotate(listed);
        return listed.cause.find("`correct`") != std::string::npos;
    }

    Instant now_;
    std::optional<GapInquiry> inquiry_;
    std::vector<News> news_;
    std::vector<std::string> names_;
    std::vector<fix::Outgoing> questions_;

private:
    void report(const adapter::Event& event) override {
        news_.push_back(event.news);
        names_.push_back(event.trade);
    }
    void ask(const fix::Outgoing& question) override { questions_.push_back(question); }
    void log(adapter::Level /*level*/, std::string_view /*text*/) override {}
};

TEST_F(Inquiry, AGapInQuietHoursIsAskedAboutAndNeedsNoAnswer) {
    for (const char* answer : {"35=0", "35=j|372=AD"}) {
        find_gap("20270114-17:30:00", "20270115-06:00:00");
        says(answer);
        pass(GapInquiry::patience);
        EXPECT_FALSE(inquiry_->is_waiting());
        pass(1h);
    }
    EXPECT_THAT(news_, IsEmpty());
    EXPECT_EQ(questions_.size(), 2);
}

TEST_F(Inquiry, AVenueThatHangsUpOnThatIsSoonLeftAlone) {
    for (int count = 0; count < 10; ++count) {
        find_gap("20270114-17:30:00", "20270115-06:00:00");
        pass(0s, /*is_in_step=*/false);
    }
    EXPECT_THAT(news_, IsEmpty());
    EXPECT_EQ(questions_.size(), 3);
    EXPECT_FALSE(inquiry_->is_waiting());
}

TEST_F(Inquiry, OrdersWaitForTheDaysListAndNotForEarlierDays) {
    inquiry_->search_since(ms_at("20270112-21:00:00") / 1000);
    find_gap();
    list_nothing();
    EXPECT_EQ(asked(), "20270114-12:00:00.000 20270115-12:03:00.000");
    EXPECT_TRUE(inquiry_->is_waiting());
    for (int count = 0; count < 100; ++count) {
        pass(1s);
        EXPECT_TRUE(inquiry_->is_waiting());
        says("35=AE|748=100|17=" + std::to_string(count));
    }
    pass(0s);
    EXPECT_EQ(asked(), "20270112-20:58:00.000 20270114-12:02:00.000");
    EXPECT_FALSE(inquiry_->is_waiting());
    says("35=j|372=AD");
    pass(1h);
    EXPECT_THAT(news_, IsEmpty());
    EXPECT_EQ(questions_.size(), 3);
}

TEST_F(Inquiry, KnownIssueOrdersGoOnOnceTheGapsOwnTimeIsListed) {
    find_gap();
    list_nothing();
    pass(2s);
    support::known_issue("orders-wait-for-the-days-list", inquiry_->is_waiting(),
                         {.right = false, .wrong = true});
}

TEST_F(Inquiry, KnownIssueNoOrderGoesAheadOfATradeThatWasLostInQuietHours) {
    find_gap("20270114-17:30:00", "20270115-06:00:00");
    says("35=AQ|748=1");
    pass(2s);
    support::known_issue("approval-between-gap-and-stop", inquiry_->is_waiting(),
                         {.right = true, .wrong = false});
}

TEST_F(Inquiry, TheSearchOutlivesACrashAndTheGapIsHeldIfItsDayIsNotListed) {
    find_gap();
    list_nothing();
    restart();
    pass(0s);
    EXPECT_EQ(questions_.size(), 3);
    pass(GapInquiry::search_patience + 1s);
    EXPECT_THAT(news_, ElementsAre(News::missed));
}

TEST_F(Inquiry, TheTradesOfAGapThatWasLeftToAnOperatorAreMarkedAsSuch) {
    find_gap("20270115-11:58:00", "20270115-11:59:00");
    pass(GapInquiry::patience);
    EXPECT_FALSE(may_be_booked_by_hand("20270115-11:58:30"));
    restart();
    find_gap();
    EXPECT_TRUE(may_be_booked_by_hand("20270115-11:58:30"));
    EXPECT_FALSE(may_be_booked_by_hand("20270115-11:57:30"));
    EXPECT_FALSE(may_be_booked_by_hand("20270115-11:59:30"));
}

TEST_F(Inquiry, AWholeListProvesAGapBeforeItIsHeld) {
    const std::vector<std::vector<std::string>> answers{
        {"35=AQ|748=0|749=0|750=0"},
        {"35=AQ|748=2|749=0|750=0", "35=AE|17=a", "35=AE|17=a", "35=AE|17=b"},
        {"35=AE|17=a", "35=AE|17=b|912=Y"},
        {"35=AQ|749=0|750=0", "35=AQ|749=0|750=1"},
        {"35=AQ|749=0|750=1", "35=AE|17=a|748=1"}};
    inquiry_->search_since(ms_at("20270114-21:00:00") / 1000);
    for (const auto& answer : answers) {
        find_gap();
        for (const std::string& message : answer) {
            EXPECT_TRUE(inquiry_->is_waiting()) << message;
            says(message);
        }
        list_nothing();
        EXPECT_FALSE(inquiry_->is_waiting());
    }
    pass(5s);
    EXPECT_THAT(news_, IsEmpty());
    std::string text = fix::encode({}, questions_.at(0));
    std::ranges::replace(text, fix::separator, '|');
    EXPECT_THAT(text, HasSubstr("|580=2|75=20270114|60=20270115-11:55:00.000"
                                "|75=20270118|60=20270115-12:03:00.000|"));
}

TEST_F(Inquiry, SilenceHoldsItAndALateListClearsIt) {
    find_gap();
    pass(GapInquiry::patience);
    EXPECT_THAT(news_, ElementsAre(News::missed));
    EXPECT_FALSE(inquiry_->is_waiting());
    says("35=AQ|748=0|568=another");
    EXPECT_THAT(news_, ElementsAre(News::missed));
    says("35=AQ|748=0");
    EXPECT_THAT(news_, ElementsAre(News::missed, News::found));
    EXPECT_EQ(names_.at(0), names_.at(1));
}

TEST_F(Inquiry, ARefusedOrPartialListProvesNothing) {
    says("35=8|150=F|17=known|60=20270115-11:59:00");
    for (const char* answer :
         {"35=j|372=AD", "35=AQ|748=0|749=9|750=2", "35=AE|17=known|748=2|912=Y",
          "35=AE|17=known|912=Y|1=", "35=AE|17=known|748=x", "35=AQ|748=0|749=0|750=1"}) {
        news_.clear();
        find_gap();
        says(answer);
        says("35=AE|17=known|748=1|912=Y");
        EXPECT_THAT(news_, ElementsAre(News::missed)) << answer;
    }
}

TEST_F(Inquiry, AListMustHaveEachFillOfItsTimeThatStands) {
    says("35=8|150=F|17=old|60=20270115-11:00:00");
    for (const std::string name : {"busted", "first", "last"}) {
        says("35=8|150=F|60=20270115-11:59:00|17=" + name);
    }
    says("35=8|150=H|17=bust|19=busted");
    find_gap();
    says("35=AE|17=first");
    says("35=AE|17=last|912=Y");
    EXPECT_THAT(news_, IsEmpty());
    find_gap();
    says("35=AE|17=last|912=Y");
    EXPECT_THAT(news_, ElementsAre(News::missed));
    restart();
    find_gap();
    says("35=AQ|748=0");
    EXPECT_THAT(news_, ElementsAre(News::missed, News::missed));
}

TEST_F(Inquiry, AListWithABreakOrAGapInItProvesNothing) {
    find_gap();
    says("35=AE|17=a");
    pass(0s, /*is_in_step=*/false);
    pass(0s);
    says("35=AE|17=c|912=Y");
    EXPECT_THAT(news_, ElementsAre(News::missed));
    EXPECT_EQ(questions_.size(), 1);
    find_gap();
    find_gap("20270114-18:00:00", "20270114-18:00:01");
    says("35=AE|17=c|912=Y");
    EXPECT_THAT(news_, ElementsAre(News::missed, News::missed));
}

TEST_F(Inquiry, AGapOutlivesACrashBeforeItIsHeld) {
    find_gap();
    restart(/*may_ask=*/false);
    EXPECT_TRUE(inquiry_->is_waiting());
    pass(0s);
    EXPECT_THAT(news_, ElementsAre(News::missed));
    EXPECT_EQ(questions_.size(), 1);
}

}  // namespace
}  // namespace headroom::fix_venue
