#include "lookup/follower.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace headroom::lookup {
namespace {

constexpr Incarnation life{101};

class Following : public testing::Test {
protected:
    static Token token(std::uint64_t serial) { return {life, serial, Money{7}}; }
    static Report report(std::uint64_t serial, ReportKind kind, std::int32_t lots) {
        return {token(serial), Price{100}, lots, kind};
    }
    static Report fill(std::uint64_t serial, std::int32_t lots) {
        return report(serial, ReportKind::fill, lots);
    }
    void approve(std::uint64_t serial, Quantity lots, std::uint64_t replaces = 0) {
        Order order{.id = {{life, 1}, serial}, .quantity = lots};
        if (replaces != 0) order.replaces.token = token(replaces);
        follower.on_approved(order, {.verdict = Verdict::approve, .token = token(serial)});
    }
    Reply& record(std::uint64_t serial, Quantity resting, std::vector<Report> trades = {}) {
        return records[serial] = {
                   .outcome = {.fate = Fate::approved, .reclaimed = true, .resting = resting},
                   .trades = std::move(trades)};
    }
    // What the sender is told in the next few seconds.
    std::string told() {
        constexpr std::array kinds{"fill", "cancelled", "rejected", "amended",  "amend_rejected",
                                   "",     "",          "busted",   "corrected"};
        std::string text;
        for (const Instant end = now + 5s; now < end; now += Follower::ask_every) {
            for (const Heard& heard : follower.questions(now, [&](auto) { return has_ended; })) {
                Reply reply = records[heard.token.serial];
                if (question_about(heard).with_amends) reply.amends = amends;
                const News news = news_in(reply, heard);
                for (const Report& each : follower.on_news(heard, news)) {
                    text += fmt::format("{} {} of #{};", kinds.at(raw(each.kind)), each.quantity,
                                        each.token.serial);
                }
            }
        }
        return text;
    }

    Follower follower;
    std::map<std::uint64_t, Reply> records;
    std::vector<Amendment> amends;
    Instant now{1s};
    bool has_ended = true;
};

TEST_F(Following, TellsEachMissedFillBustAndEndOnce) {
    approve(1, 10);
    ASSERT_TRUE(follower.on_report(fill(1, 3)));
    EXPECT_EQ(told(), "");
    record(1, 5, {fill(1, 1), fill(1, 2), fill(1, 2)});
    EXPECT_EQ(told(), "fill 2 of #1;");
    EXPECT_FALSE(follower.on_report(fill(1, 2))) << "the gateway was only paused";
    record(1, 0, {fill(1, 1), fill(1, 2), fill(1, 2), fill(1, 1)});
    EXPECT_EQ(told(), "fill 1 of #1;cancelled 4 of #1;");
    EXPECT_FALSE(follower.on_report(report(1, ReportKind::cancelled, 4)));
    records[1].trades.push_back(report(1, ReportKind::busted, 2));
    EXPECT_EQ(told(), "busted 2 of #1;");
    EXPECT_EQ(told(), "");
}

TEST_F(Following, AsksNothingWhileTheIncarnationLives) {
    has_ended = false;
    approve(1, 10);
    record(1, 0, {fill(1, 10)});
    EXPECT_EQ(told(), "");
    has_ended = true;
    EXPECT_EQ(told(), "fill 10 of #1;");
}

TEST_F(Following, AnEndThatACancelHasToldIsNotToldAgain) {
    approve(1, 10);
    record(1, 10);
    EXPECT_EQ(told(), "");
    EXPECT_TRUE(follower.on_report(report(1, ReportKind::cancelled, 10)));
    record(1, 0, {fill(1, 1)});
    EXPECT_EQ(told(), "fill 1 of #1;");
}

TEST_F(Following, AnAmendToNoMoreThanHasFilledEndsItsOrder) {
    approve(1, 10);
    approve(2, 6, 1);
    ASSERT_TRUE(follower.on_report(fill(1, 7)));
    ASSERT_TRUE(follower.on_report(report(2, ReportKind::amended, 6)));
    record(2, 0);
    EXPECT_EQ(told(), "");
}

TEST_F(Following, APendingAmendGetsItsAnswer) {
    for (const std::uint64_t serial : {1, 3, 5, 7}) {
        approve(serial, 10);
        approve(serial + 1, 20, serial);
        record(serial, 10);
        record(serial + 1, 0);
    }
    records[6].late_answer = records[8].late_answer = LateAnswer::awaited;
    EXPECT_EQ(told().size(), 2 * std::string("amend_rejected 20 of #2;").size());
    records[6].late_answer = LateAnswer::rejected;
    EXPECT_EQ(told(), "amend_rejected 20 of #6;");
    records[8].late_answer = LateAnswer::amended;
    EXPECT_EQ(told(), "amended 20 of #8;");
    record(7, 0, {fill(7, 15)});
    EXPECT_EQ(told(), "fill 15 of #8;cancelled 5 of #8;");

    approve(9, 10);
    approve(10, 20, 9);
    record(9, 0, {fill(9, 4)});
    record(10, 0, {fill(10, 16)});
    EXPECT_EQ(told(), "fill 4 of #9;amended 20 of #10;fill 16 of #10;");
}

TEST_F(Following, ASuccessorThatWasToldOfALateAmendFindsTheOrderUnderItsFormerToken) {
    const auto resume = [&](std::uint64_t serial, Order order, const std::vector<Report>& heard) {
        order.id = {{life, 1}, serial};
        follower.resume(order, {.verdict = Verdict::approve, .token = token(serial)}, heard);
    };
    resume(1, {.quantity = 10}, {fill(1, 2), report(1, ReportKind::busted, 2)});
    resume(2, {.quantity = 20, .replaces = {token(1)}},
           {report(2, ReportKind::amended, 20), fill(2, 3)});
    record(1, 5, {fill(1, 2), report(1, ReportKind::busted, 2), fill(1, 3)});
    record(2, 0).late_answer = LateAnswer::amended;
    EXPECT_EQ(told(), "");
    records[1].trades.push_back(fill(1, 4));
    records[1].outcome.resting = 0;
    EXPECT_EQ(told(), "fill 4 of #2;cancelled 11 of #2;");
}

TEST_F(Following, AnOrderThatNeverLeftIsRejectedUnlessItWasHandedBack) {
    approve(1, 10);
    approve(2, 10);
    follower.on_lost(token(2));
    records[1] = records[2] = {{.fate = Fate::absent}};
    EXPECT_EQ(told(), "rejected 10 of #1;");
}

TEST_F(Following, FillsWhosePacksAreGoneAreNotToldAgain) {
    approve(1, 10);
    ASSERT_TRUE(follower.on_report(fill(1, 5)));
    record(1, 1, {fill(1, 2), fill(1, 4)}).filled_before = 3;
    EXPECT_EQ(told(), "fill 4 of #1;");
}

TEST_F(Following, NoFillIsToldInPlaceOfAnEarlierOneWhosePackIsGone) {
    approve(1, 10);
    record(1, 5, {fill(1, 2)}).filled_before = 3;
    EXPECT_EQ(told(), "");
    record(1, 5, {fill(1, 3), fill(1, 2)}).filled_before.reset();
    EXPECT_EQ(told(), "fill 3 of #1;fill 2 of #1;");
}

TEST_F(Following, AnAmendIsNotTakenInSilenceWithoutItsOrder) {
    EXPECT_THROW(follower.resume({.id = {{life, 1}, 2}, .quantity = 10, .replaces = {token(1)}},
                                 {.verdict = Verdict::approve, .token = token(2)}, {}),
                 std::runtime_error);
}

TEST_F(Following, CancelsUnderTwoTokensEndAnOrderOnce) {
    approve(1, 10);
    approve(2, 8, 1);
    ASSERT_TRUE(follower.on_report(report(2, ReportKind::amended, 8)));
    EXPECT_TRUE(follower.on_report(report(1, ReportKind::cancelled, 8), Connection{}));
    EXPECT_FALSE(follower.on_report(report(2, ReportKind::cancelled, 8), Connection{}));
}

TEST_F(Following, ManyOrdersAndTradesAllGetTheirTurn) {
    constexpr std::size_t orders = 3 * Follower::questions_max;
    for (std::uint64_t serial = 1; serial <= orders; ++serial) {
        approve(serial, 100);
        record(serial, 80, std::vector(20, fill(serial, 1)));
    }
    EXPECT_EQ(std::ranges::count(told(), ';'), 20 * orders);
}

TEST_F(Following, ACancelFromElsewhereIsToldAfterWhatCameBeforeIt) {
    approve(1, 10);
    approve(2, 20, 1);
    EXPECT_FALSE(follower.on_report(report(1, ReportKind::cancelled, 12), Connection{}));
    record(1, 0);
    record(2, 0, {fill(2, 8)});
    EXPECT_EQ(told(), "amended 20 of #2;fill 8 of #2;cancelled 12 of #2;");
}

TEST_F(Following, AnEndedOrderIsKeptHoweverLongTheRecordsAreSilent) {
    approve(1, 10);
    ASSERT_TRUE(follower.on_report(fill(1, 10)));
    EXPECT_EQ(told(), "");
    now += 72h;
    EXPECT_EQ(told(), "");
    record(1, 0, {fill(1, 10), report(1, ReportKind::busted, 10)});
    EXPECT_EQ(told(), "busted 10 of #1;");
}

TEST_F(Following, AmendsThatAnEarlierProcessNeverNotedAreFound) {
    follower.resume({.id = {{life, 1}, 1}, .quantity = 10},
                    {.verdict = Verdict::approve, .token = token(1)}, {});
    record(1, 0);
    std::string wanted;
    for (std::uint64_t serial = 2; serial <= 12; ++serial) {
        amends.push_back({.token = token(serial), .quantity = 20, .has_traded = true});
        record(serial, serial == 12 ? 9 : 0, {fill(serial, 1)});
        wanted += fmt::format("amended 20 of #{0};fill 1 of #{0};", serial);
    }
    EXPECT_EQ(told(), wanted);
}

}  // namespace
}  // namespace headroom::lookup
