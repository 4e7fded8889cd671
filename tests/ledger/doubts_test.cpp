// The course of one stock, which has lasted at 100 and has a scan range of 12%.
#include "ledger/prices/doubts.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace headroom::ledger {
namespace {

constexpr Duration wait = 10s;
constexpr InstrumentId stock{0};

class Course : public testing::Test {
protected:
    Course() {
        const Contract contract{.scan_range = 0.12, .opening_price = price_near(100)};
        EXPECT_TRUE(reference.add({"ACME", "all", contract}));
        lead();
    }
    // As a new leader, from what has been noted.
    void lead() {
        doubts = {};
        doubts.set_wall_clock(nanos(now));
        doubts.add(stock, reference.contract(stock), 0);
        doubts.inherit(noted);
        doubts.begin(reference, std::array{price_near(shown)}, feed_life);
    }
    void show(float figure, Duration then = 100ms, bool is_fresh = true) {
        doubts.set_wall_clock(nanos(now));
        doubts.on_feed(feed_life);
        doubts.on_figure(0, shown = figure);
        for (const Instant end = now + then; now < end; now += 10ms) {
            doubts.age(now, wait, [&](InstrumentId /*id*/) { return is_fresh; });
            noted.take(doubts.take_news(told));
        }
    }
    [[nodiscard]] std::tuple<Grade, float, float> doubt() const {
        const auto [grade, span, left_from] = doubts.of(stock, shown);
        return {grade, span.low, span.high};
    }
    [[nodiscard]] Grade grade() const { return std::get<Grade>(doubt()); }

    Reference reference;
    NotedFigures noted;
    Doubts doubts;
    std::vector<InstrumentSpan> told;
    std::uint64_t feed_life = 1;
    float shown = 100;
    Instant now{1s};
};

TEST_F(Course, IsGradedByItsWidth) {
    for (const auto& [figure, expected] : {std::pair{97.F, Grade::none},
                                           {95.F, Grade::sudden},
                                           {112.F, Grade::sudden},
                                           {113.F, Grade::wide},
                                           {76.F, Grade::wide},
                                           {125.F, Grade::jump}}) {
        show(figure);
        EXPECT_EQ(grade(), expected) << figure;
        show(100);
        EXPECT_FALSE(doubts.has_any(Grade::sudden)) << figure;
    }
}

TEST_F(Course, IsGradedAgainByANewScanRange) {
    show(110);
    Contract contract = reference.contract(stock);
    for (const auto& [range, expected] :
         {std::pair{0.08, Grade::wide}, {0.04, Grade::jump}, {0.2, Grade::sudden}}) {
        contract.scan_range = range;
        doubts.revise(stock, contract, price_near(shown));
        EXPECT_EQ(grade(), expected);
        EXPECT_TRUE(doubts.has_any(expected));
        EXPECT_EQ(doubts.has_any(Grade::wide), expected != Grade::sudden);
    }
}

TEST_F(Course, ManySmallStepsAreAJumpButASlowDriftIsNothing) {
    for (int figure = 99; figure >= 70; --figure) show(static_cast<float>(figure));
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 70.F, 100.F));
    for (int figure = 70; figure <= 100; ++figure) {
        show(static_cast<float>(figure), wait + 1s);
        EXPECT_EQ(grade(), Grade::none) << figure;
    }
}

TEST_F(Course, AStepIsMeasuredFromTheLastFigureToo) {
    show(97.1F);
    show(102.9F);
    EXPECT_EQ(doubt(), std::tuple(Grade::sudden, 97.1F, 102.9F));
}

TEST_F(Course, ARestartedFeedsFirstValueEndsNoDoubtInWhicheverBatchItComes) {
    show(92);
    doubts.on_feed(++feed_life);
    show(100);
    EXPECT_EQ(doubt(), std::tuple(Grade::wide, 92.F, 100.F));
}

TEST_F(Course, AStepBackEndsOnlyWhatCameAfter) {
    for (const float figure : {70.F, 700.F, 40.F}) show(figure);
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 40.F, 700.F));
    show(71);
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 70.F, 100.F));
    EXPECT_EQ(told.back().span.high, 100);
}

TEST_F(Course, APrintThatComesAgainEndsNoDoubtOfWhatCameBetween) {
    show(130, 300ms);
    show(90, 4s);
    show(130);
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 90.F, 130.F));
    lead();
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 90.F, 130.F));
    show(100);
    EXPECT_EQ(grade(), Grade::none);
}

TEST_F(Course, TwoFiguresThatTakeTurnsBothStayInDoubt) {
    show(108, 1s);
    for (int turn = 0; turn < 50; ++turn) {
        for (const float figure : {92.F, 108.F}) {
            show(figure, turn % 2 == 0 ? 20ms : 40ms);
            if (turn < 12) continue;  // Until then 92 passes for a stray print.
            EXPECT_EQ(doubt(), std::tuple(Grade::wide, 92.F, 108.F));
        }
    }
    EXPECT_EQ(noted.courses.at(0).stays.size(), 3);
}

TEST_F(Course, APrintThatFlickersIsNotTrustedForHavingComeFirst) {
    for (int turn = 0; turn < 15; ++turn) {
        show(106, 30ms);
        EXPECT_NE(grade(), Grade::none) << turn;
        show(96, 1s);
    }
    EXPECT_EQ(grade(), Grade::none);
}

TEST_F(Course, APrintThatHasEndedNeverCountsAsTheFigureThatLasted) {
    show(96, 3s);
    show(88, 1s);
    for (int second = 4; second < 13; ++second) {
        show(96, 1s);
        EXPECT_GE(doubts.lasted(stock), 96) << second;
        EXPECT_GE(doubts.of(stock, shown).left_from, 96) << second;
        EXPECT_EQ(std::get<1>(doubt()), 88) << second;
    }
    show(96, 2s);
    EXPECT_EQ(grade(), Grade::none);
}

TEST_F(Course, StrayPrintsDuringARealMoveAreEachOverAtOnce) {
    show(90, 5s);
    for (int print = 0; print < 5; ++print) {
        show(1, 200ms);
        show(90, 20ms);
        EXPECT_EQ(doubt(), std::tuple(Grade::sudden, 90.F, 100.F));
    }
}

// The same input as a stray print during a real rise.
TEST_F(Course, KnownIssueATruePriceThatShowsBrieflyBetweenTwoPrintsIsKept) {
    show(130, 4s);
    show(90, 800ms);
    show(130);
    support::known_issue("brief-true-price-is-forgotten", std::get<1>(doubt()),
                         {.right = 90.F, .wrong = 100.F});
}

TEST_F(Course, NothingLastsWhileItLeapsAboutOrIsStale) {
    for (const float figure : {140.F, 200.F, 140.F, 200.F}) show(figure, wait - 1s);
    show(200, 2 * wait, /*is_fresh=*/false);
    show(200, wait - 1s);
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 100.F, 200.F));
    show(200, 2s);
    EXPECT_EQ(grade(), Grade::none);
    EXPECT_EQ(told.back().span.low, 200);
}

TEST_F(Course, AnOldCloseFromANewFeedIsNoStepBackThoughTheLeaderIsNewToo) {
    show(92);
    ++feed_life;
    shown = 100;
    lead();
    EXPECT_EQ(doubt(), std::tuple(Grade::wide, 92.F, 100.F));
    show(100);
    lead();
    EXPECT_EQ(doubt(), std::tuple(Grade::wide, 92.F, 100.F));
}

TEST_F(Course, GoesOnFromTheNotesOfAnEarlierRelease) {
    noted.beliefs = {200};
    noted.interims[stock] = 50;
    lead();
    EXPECT_EQ(doubt(), std::tuple(Grade::jump, 50.F, 200.F));
}

}  // namespace
}  // namespace headroom::ledger
