// The gateway's own guard against moves that its shard has not looked at.
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "desk.h"

namespace headroom::gateway {
namespace {

// A share that falls by one can cost 1.10. An order for one share at the market takes about 10.
class OwnGuard : public testing::Test {
protected:
    OwnGuard() { desk.fund(100); }

    Reason reason_at(double price, Duration wait = 3ms) {
        desk.move_to(price);
        desk.wait(wait);
        return reason_now(price);
    }
    Reason reason_now(double price) {
        const Answer answer = desk.check(desk.order(1, price));
        if (answer.reason == Reason::none) desk.fund(to_double(answer.charge));
        desk.ring.set_tail(desk.ring.head());
        return answer.reason;
    }
    void vouch(FeedPlace place) {
        desk.guard.moments().on_word(0, Vouched::for_all({place, place}));
        desk.wait(1ms);
    }

    Desk desk;
};

TEST_F(OwnGuard, ALossBeyondTheAllowanceAndWhatIsFreeStopsAtOnce) {
    desk.hold(1000, 1024);
    EXPECT_EQ(reason_at(99), Reason::none);
    EXPECT_EQ(reason_at(98.98), Reason::price_move);
    desk.fund(20);
    EXPECT_EQ(reason_now(98.98), Reason::none);
}

// The swing keeps its peak and no new copy is due, so only the prices differ.
TEST_F(OwnGuard, ASheetIsSummedAgainInEachTurn) {
    desk.hold(1000, 1024);
    ASSERT_EQ(reason_at(98), Reason::price_move);
    ASSERT_EQ(reason_at(99.5, 100us), Reason::none);
    EXPECT_EQ(reason_at(98.5, 100us), Reason::price_move);
    EXPECT_EQ(reason_at(99.5, 100us), Reason::none);
}

TEST_F(OwnGuard, AGainStopsNothingHoweverLongTheShardIsSilent) {
    desk.hold(-1000, 0);
    EXPECT_EQ(reason_at(80, 4 * Desk::blind_max), Reason::none);
    EXPECT_EQ(reason_at(100.2), Reason::price_move);
}

TEST_F(OwnGuard, AGainOnTheRunsHoldingsPaysForNoLossOnLaterFills) {
    desk.hold(1000, 0);
    desk.board.sheets.set({Desk::account, 1, {{0, 1100, -900}, {0, -90, 110}}});
    EXPECT_EQ(reason_at(102), Reason::price_move);
    desk.board.sheets.set({Desk::account, 1, {{0, -90, 110}, {0, 1100, -900}}});
    EXPECT_EQ(reason_now(102), Reason::none);
}

TEST_F(OwnGuard, WithNoSheetEverythingIsTakenToBeInTheWorstMover) {
    desk.hold(-1000, 1024);
    desk.board.sheets.forget(Desk::account);
    EXPECT_EQ(reason_at(99.5), Reason::none);
    EXPECT_EQ(reason_at(98), Reason::price_move);
}

TEST_F(OwnGuard, OpenOrdersElsewhereAreTakenToRiseOnceTheWordIsOverdue) {
    desk.hold(0, 1024, 4096);
    EXPECT_EQ(reason_at(95, Desk::blind_max - 2ms), Reason::none);
    desk.wait(3ms);
    EXPECT_EQ(reason_now(95), Reason::price_move);
    desk.hold(0, 2560, 4096);
    EXPECT_EQ(reason_now(95), Reason::none);
}

TEST_F(OwnGuard, AWordIsAsOldAsTheBatchOfPricesThatItNamesThoughTheAgentWasHeldUp) {
    desk.hold(0, 1024, 4096);
    desk.wait(3ms);
    desk.now += 20ms;
    desk.move_to(100.01);
    const FeedPlace settled = desk.place;
    desk.guard.moments().on_complete(settled, desk.now - 1ms);
    desk.move_to(95);
    desk.guard.moments().on_complete(desk.place, desk.now);
    vouch(settled);
    desk.wait(Desk::blind_max - 3ms);
    EXPECT_EQ(reason_now(95), Reason::none);
    desk.wait(1ms);
    EXPECT_EQ(reason_now(95), Reason::price_move);
}

TEST_F(OwnGuard, ATickCountsAgainstOrdersElsewhereOnlyOnceItIsOld) {
    desk.hold(0, 1024, 4096);
    EXPECT_EQ(reason_at(99.9, 2 * Desk::blind_max), Reason::none);
    EXPECT_EQ(reason_at(95, Desk::blind_max - 3ms), Reason::none);
    desk.wait(3ms);
    EXPECT_EQ(reason_now(95), Reason::price_move);
}

TEST_F(OwnGuard, ItGrowsOldWhileTheAgentIsHeldUpToo) {
    desk.hold(0, 1024, 4096);
    ASSERT_EQ(reason_at(99.9, 2 * Desk::blind_max), Reason::none);
    ASSERT_EQ(reason_at(95, Desk::blind_max - 5ms), Reason::none);
    desk.now += 5ms;
    EXPECT_EQ(reason_now(95), Reason::price_move);
}

// The fall is 40 ms old when the agent reads it, and then the agent is held up again.
TEST_F(OwnGuard, AMoveThatALateAgentHasJustReadCountsOnceItIsOld) {
    desk.hold(1000, 1024);
    desk.wait(3ms);
    desk.now += 40ms;
    desk.move_to(98);
    desk.guard.moments().on_complete(desk.place, desk.now);
    desk.guard.on_tick(desk.now);
    desk.now += 25ms;
    EXPECT_EQ(reason_now(98), Reason::price_move);
}

TEST_F(OwnGuard, AYoungTickCountsAgainstNoOrdersElsewhereThoughTheAgentIsLate) {
    desk.hold(0, 1024, 4096);
    ASSERT_EQ(reason_at(99.9, 2 * Desk::blind_max), Reason::none);
    ASSERT_EQ(reason_at(95), Reason::none);
    desk.now += 30ms;
    EXPECT_EQ(reason_now(95), Reason::none);
    desk.now += 12ms;
    EXPECT_EQ(reason_now(95), Reason::price_move);
}

// Another gateway may have bought at the top.
TEST_F(OwnGuard, ASpikeThatHasComeBackStillCountsAgainstOrdersElsewhere) {
    desk.hold(0, 1024, 4096);
    desk.move_to(105);
    EXPECT_EQ(reason_at(100, Desk::blind_max), Reason::price_move);
}

// The shard may have granted that gain elsewhere.
TEST_F(OwnGuard, ASheetsLossCountsFromAnyPeakThatAnUnheardShardMayHaveSeen) {
    desk.hold(1000, 1024);
    desk.board.prices_until = desk.board.shards[0].lease_until = desk.now + 10s;
    const auto wander = [&](int steps) {
        for (; steps > 0; --steps) std::ignore = reason_at(100 + 0.01 * (steps % 2));
        return reason_now(100);
    };
    for (const int steps : {2, 3, 4, 5, 30, 100}) {
        ASSERT_EQ(wander(steps), Reason::none) << steps;
        std::ignore = reason_at(102);
        EXPECT_EQ(wander(2), Reason::none) << steps;
        EXPECT_EQ(wander(13), Reason::price_move) << steps;
        EXPECT_EQ(wander(100), Reason::price_move) << steps;
        vouch(desk.place);
    }
}

TEST_F(OwnGuard, ASheetsLossCountsFromAPeakBetweenTwoCopies) {
    desk.hold(1000, 1024);
    ASSERT_EQ(reason_at(100.01, 1ms), Reason::none);
    std::ignore = reason_at(102, 1ms);
    EXPECT_EQ(reason_at(100, 2 * Desk::blind_max), Reason::price_move);
}

// The agent has only just heard of the move, so the shard would have two more milliseconds.
TEST_F(OwnGuard, AMoveThatIsOldWhenItComesCountsAtOnce) {
    desk.hold(1000, 1024);
    desk.wait(1ms);
    desk.now += 2 * Desk::blind_max;
    EXPECT_EQ(reason_at(98, 1ms), Reason::price_move);
}

TEST_F(OwnGuard, EachRefusalIsCountedOnceByTheDearestPartOfItsLoss) {
    desk.hold(1000, 1024, 4096);
    ASSERT_EQ(reason_at(95), Reason::price_move);
    EXPECT_EQ(desk.board.moves.refusals, (PriceCauseCounts{0, 0, 0, 0, 1, 0}));
    desk.now += 20ms;
    ASSERT_EQ(reason_now(95), Reason::price_move);
    EXPECT_EQ(desk.board.moves.refusals, (PriceCauseCounts{0, 0, 0, 0, 2, 0}));
    desk.hold(0, 1024, 4096);
    desk.wait(Desk::blind_max);
    desk.now += 20ms;
    ASSERT_EQ(reason_now(95), Reason::price_move);
    EXPECT_EQ(desk.board.moves.refusals, (PriceCauseCounts{0, 0, 0, 1, 2, 0}));
    vouch(desk.place);
    desk.hold(1000, 0);
    desk.now += 20ms;
    ASSERT_EQ(reason_now(95), Reason::price_move);
    desk.line().terms.publish({.stop = Reason::price_move});
    ASSERT_EQ(reason_now(95), Reason::price_move);
    EXPECT_EQ(desk.board.moves.refusals, (PriceCauseCounts{1, 0, 1, 1, 2, 0}));
}

TEST_F(OwnGuard, AHintOfAnOrderChangesNoAnswerWhateverItNames) {
    desk.checker->expect(
        {.account = AccountId{UINT32_MAX}, .instrument = InstrumentId{UINT32_MAX}});
    desk.checker->expect(desk.order(9));
    EXPECT_EQ(desk.free(), dollars(100));
    EXPECT_EQ(desk.reason_for(desk.order(9)), Reason::none);
}

TEST_F(OwnGuard, OpenOrdersElsewhereRiseUntilTheShardHasSettledThem) {
    desk.hold(0, 1024, 4096);
    desk.move_to(95);
    desk.guard.moments().on_word(0, Vouched::for_all({.guarded = desk.place}));
    desk.wait(Desk::blind_max + 1ms);
    EXPECT_EQ(reason_now(95), Reason::price_move);
    vouch(desk.place);
    EXPECT_EQ(reason_now(95), Reason::none);
}

TEST_F(OwnGuard, TheShardHasTwoMillisecondsToStopTheAccountItselfButAfterAGap) {
    desk.hold(1000, 1024);
    EXPECT_EQ(reason_at(98, 2ms), Reason::none);
    desk.wait(1ms);
    EXPECT_EQ(reason_now(98), Reason::price_move);
    vouch(desk.place);
    EXPECT_EQ(reason_at(95, 1ms), Reason::price_move);
}

// The first row gains what the others lose, so only the worst mover's bound would refuse.
TEST_F(OwnGuard, TheAgentKeepsTheLossOfALargeSheetWhileItsAccountTrades) {
    desk.hold(1000, 0);
    Sheet sheet{Desk::account, 2001, std::vector<Sensitivity>(2001, {0, 1, -1})};
    sheet.rows[0] = {0, -1990, 1990};
    desk.guard.set_sheet(sheet);
    EXPECT_EQ(reason_at(95), Reason::price_move);
    desk.guard.on_order(Desk::account);
    EXPECT_EQ(reason_at(96), Reason::none);
    EXPECT_EQ(reason_at(90), Reason::price_move);
}

TEST_F(OwnGuard, AVolatilityCostsWhatTheTermsSayWhileTheShardIsLate) {
    const InstrumentId call = desk.list_call();
    desk.line().terms.publish({.vega = Coarse::above(64), .stop = Reason::none});
    const auto reason_at_volatility = [&](double volatility) {
        desk.guard.on_prices(std::array{price_near(100), price_near(volatility)}, std::array{call},
                             {1, ++desk.place.sequence});
        desk.wait(3ms);
        return reason_now(100);
    };
    EXPECT_EQ(reason_at_volatility(0.32), Reason::none);
    EXPECT_EQ(reason_at_volatility(0.6), Reason::price_move);
}

TEST_F(OwnGuard, TheShardsWordLiftsIt) {
    desk.hold(1000, 1024);
    EXPECT_EQ(reason_at(95), Reason::price_move);
    vouch(desk.place);
    // A buy at 100 now also locks in a loss of 5.
    EXPECT_NEAR(to_double(desk.check(desk.order(1)).charge), 14.5, 0.4);
}

TEST_F(OwnGuard, AWordFromAnotherLifeOfTheFeedOrAboutAnEarlierPriceLiftsNothing) {
    desk.hold(1000, 1024);
    desk.move_to(99.9);
    desk.wait(5ms);
    desk.move_to(95);
    for (const FeedPlace word : {FeedPlace{2, 100}, FeedPlace{1, 1}}) {
        vouch(word);
        desk.wait(Desk::blind_max);
        EXPECT_EQ(reason_now(95), Reason::price_move);
    }
}

// The shard may have looked at any price between two copies, and credited the gain up to there.
TEST_F(OwnGuard, ALossCountsFromTheCopyAfterALookToo) {
    desk.hold(1000, 1024);
    desk.move_to(104.9);
    const FeedPlace looked = desk.place;
    desk.move_to(105);
    vouch(looked);
    EXPECT_EQ(reason_at(100), Reason::price_move);
}

// A fall of 0.01 each millisecond costs 11, so what there is covers a lag of 100 ms.
TEST_F(OwnGuard, AShardThatLagsIsChargedAboutItsLagAndNeverLess) {
    desk.hold(1000, 1024);
    desk.board.prices_until = desk.board.shards[0].lease_until = desk.now + 10s;
    double price = 100;
    for (const std::uint64_t lag : {50, 110}) {
        for (std::uint64_t step = 0; step < 600; ++step) {
            const std::uint64_t sequence = desk.place.sequence;
            const FeedPlace word{1, sequence - lag};
            if (sequence > lag) desk.guard.moments().on_word(0, Vouched::for_all({word, word}));
            const Reason reason = reason_at(price -= 0.01, 1ms);
            if (step < 120) continue;
            ASSERT_EQ(reason, lag < 100 ? Reason::none : Reason::price_move) << lag << " " << step;
        }
    }
}

// Each millisecond unseen is taken to cost 41.
TEST_F(OwnGuard, AnAgentThatIsHeldUpIsTakenToBeMissingAMove) {
    desk.hold(1000, 1024);
    desk.wait(1ms);
    desk.now += 30ms;
    EXPECT_EQ(reason_now(100), Reason::none);
    desk.now += 10ms;
    EXPECT_EQ(reason_now(100), Reason::price_move);
}

TEST_F(OwnGuard, WhileTheMarketSlidesThatBeginsOnceItHasMissedATurn) {
    desk.board.prices_until = desk.board.shards[0].lease_until = desk.now + 10s;
    desk.hold(1000, 0);
    desk.move_to(99);
    desk.guard.digest.mood.is_sliding = 1;
    vouch(desk.place);
    desk.now += 5ms;
    EXPECT_EQ(reason_now(99), Reason::price_move);
    desk.guard.digest.mood.is_sliding = 0;
    desk.wait(2s);
    desk.now += 10ms;
    EXPECT_EQ(reason_now(99), Reason::none);
}

// As the agent does, this stops the account before it takes the shard's word. No moment allows an
// order, though a stop may begin and end within one check.
TEST_F(OwnGuard, OldTermsAreNeverJudgedByANewWord) {
    desk.hold(1000, 0);
    ASSERT_EQ(reason_at(95), Reason::price_move);
    auto& look = desk.board.moves.shards[0].look;
    const std::jthread agent([&, behind = look.load()](const std::stop_token& stop) {
        for (const Terms terms = desk.line().terms.load(); !stop.stop_requested();) {
            desk.line().terms.publish(terms);
            desk.line().terms.publish(Terms{.stop = Reason::price_move});
            look.store({});
            look.store(behind);
        }
    });
    for (int count = 0; count < 1'000'000; ++count) ASSERT_EQ(reason_now(95), Reason::price_move);
}

// Either sheet stops the order, but the second row of each with the first of the other would not.
TEST_F(OwnGuard, ASheetIsNeverReadHalfReplaced) {
    desk.hold(1000, 0);
    ASSERT_EQ(reason_at(95), Reason::price_move);
    const std::jthread agent([&](const std::stop_token& stop) {
        for (std::size_t turn = 0; !stop.stop_requested(); ++turn) {
            Sheet sheet{Desk::account, 2, std::vector<Sensitivity>(2 + turn / 100 % 50)};
            sheet.rows[turn % 2].fall = 1100;
            desk.board.sheets.set(sheet);
        }
    });
    for (int count = 0; count < 200'000; ++count) ASSERT_EQ(reason_now(95), Reason::price_move);
}

TEST(Coarse, BracketsAnyAmountWithinAQuarter) {
    std::mt19937_64 random(1);
    for (int count = 0; count < 10'000; ++count) {
        const double amount = std::exp2(std::uniform_real_distribution(-6.0, 56.0)(random));
        ASSERT_LE(Coarse::below(amount).value(), amount);
        ASSERT_GE(Coarse::above(amount).value(), amount);
        ASSERT_LE(Coarse::above(amount).value(), 1.25 * Coarse::below(amount).value());
    }
    EXPECT_EQ(Coarse::above(0).value(), 0);
    EXPECT_EQ(Coarse::below(-1).value(), 0);
    EXPECT_GT(Coarse::above(1e-9).value(), 0);
    EXPECT_EQ(Coarse::above(HUGE_VAL), Coarse::below(1e30));
}

}  // namespace
}  // namespace headroom::gateway
