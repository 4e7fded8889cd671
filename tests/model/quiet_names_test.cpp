#include "model/quiet_names.h"

#include <gtest/gtest.h>

namespace headroom::model {
namespace {

// Five names have stood 5% up for a while, and six have yet to tick.
class FirstTicks : public testing::Test {
protected:
    FirstTicks() {
        for (QuietNames::Slot slot = 0; slot < prices_.size(); ++slot) {
            names_.add(slot, {.scan_range = 0.1, .opening_price = price_near(100)});
        }
        std::fill_n(prices_.begin(), 5, 105.0F);
        pass_a_second();
    }
    void pass_a_second() {
        for (int turn = 0; turn < 10; ++turn) {
            for (const auto [slot, move] : names_.on_tick(now_ += 100ms, prices_))
                guesses_[slot] = move;
        }
    }

    QuietNames names_{250ms};
    std::vector<float> prices_ = std::vector<float>(11, 100);
    std::vector<float> guesses_ = std::vector<float>(11, 0);
    Instant now_;
};

TEST_F(FirstTicks, AreNoMoveForNamesThatTickWithThem) {
    for (float& price : prices_) price *= 1.0004F;
    pass_a_second();
    EXPECT_EQ(guesses_, std::vector<float>(11, 0));
}

TEST_F(FirstTicks, NorIsALaterMoveOfTheNameInTheMiddle) {
    for (std::size_t slot = 5; slot < prices_.size(); ++slot) prices_[slot] = slot == 5 ? 101 : 99;
    for (int turn = 0; turn < 2; ++turn) {
        for (float& price : prices_) price *= 1.0004F;
        prices_[5] += static_cast<float>(2 * turn);
        pass_a_second();
    }
    EXPECT_EQ(guesses_, std::vector<float>(11, 0));
}

TEST_F(FirstTicks, AreOneForANameThatDoesNot) {
    for (float& price : std::span(prices_).subspan(1)) price *= 0.9F;
    pass_a_second();
    EXPECT_LT(guesses_[0], -0.09);
}

TEST_F(FirstTicks, AreNoneForANameThatMovesLessAndStopsWithAllTheOthers) {
    for (float& price : prices_) price *= &price == prices_.data() ? 0.8F : 0.7F;
    pass_a_second();
    EXPECT_EQ(guesses_, std::vector<float>(11, 0));
}

// Eleven names flicker, and the others fall by a tenth around the first one's last tick. The
// parameter shifts all that against the sweeps, which are 667 ms apart.
class HaltedName : public testing::TestWithParam<int> {
protected:
    struct Story {
        int last_tick_ms = 0;  // These two count from the start of the fall.
        int still_from_ms = 0;
        int fall_ms = 1;
        float own_part = 0;  // Of the fall, which it makes until it halts.
    };

    static float last_guess(Story story) {
        QuietNames names(2s);
        std::vector<float> prices(11, 100);
        for (QuietNames::Slot slot = 0; slot < prices.size(); ++slot)
            names.add(slot, {.scan_range = 0.1, .opening_price = price_near(100)});
        float guess = 0;
        for (int ms = -2000 - GetParam(); ms < 6000; ++ms) {
            const float fall = 10 * std::clamp(float(ms + 1) / float(story.fall_ms), 0.0F, 1.0F);
            const float noise = (ms + 10'000) / 23 % 2 == 0 ? 0.01F : 0.02F;
            if (ms <= story.still_from_ms)
                std::fill(prices.begin() + 1, prices.end(), 100 - fall + noise);
            if (ms <= story.last_tick_ms)
                prices[0] = 100 - story.own_part * fall + (ms == story.last_tick_ms ? 0 : noise);
            for (const auto [slot, move] : names.on_tick(Instant{} + (ms + 10'000) * 1ms, prices)) {
                EXPECT_EQ(slot, 0);
                guess = move;
            }
        }
        return guess;
    }
};

TEST_P(HaltedName, IsEstimatedThoughAllStandStillAfterTheFall) {
    for (const int last_tick_ms : {-400, -50, -1})
        EXPECT_NEAR(last_guess({.last_tick_ms = last_tick_ms}), -0.1, 0.002) << last_tick_ms;
}

TEST_P(HaltedName, IsEstimatedThoughTheOthersOnlyFlicker) {
    EXPECT_NEAR(last_guess({.last_tick_ms = -20, .still_from_ms = 6000}), -0.1, 0.002);
}

TEST_P(HaltedName, IsEstimatedForTheRestOfASlideAfterWhichAllStandStill) {
    EXPECT_NEAR(
        last_guess({.last_tick_ms = 200, .still_from_ms = 300, .fall_ms = 300, .own_part = 1}),
        -0.035, 0.002);
}

TEST_P(HaltedName, IsNoneIfItTicksAfterTheFallAndStopsWithTheOthers) {
    EXPECT_EQ(last_guess({.last_tick_ms = 100, .still_from_ms = 150}), 0);
}

INSTANTIATE_TEST_SUITE_P(AtEachPhase, HaltedName, testing::Range(0, 667, 83));

using DriftedNames = FirstTicks;

TEST_F(DriftedNames, TakeAQuietOneInTheirMiddleWithThem) {
    prices_ = {100.01, 70, 80, 84, 87, 90, 110, 113, 116, 120, 130};
    pass_a_second();
    for (float& price : std::span(prices_).subspan(1)) price *= 0.92F;
    pass_a_second();
    EXPECT_NEAR(guesses_[0], -0.08, 0.002);
}

TEST_F(DriftedNames, AreNotMovedBySplits) {
    prices_ = {100.01, 70, 80, 84, 87, 90, 110, 113, 116, 120, 130};
    pass_a_second();
    const std::vector<float> before = guesses_;
    for (QuietNames::Slot slot = 6; slot < prices_.size(); ++slot) {
        names_.revise(slot, {.scan_range = 0.1, .opening_price = price_near(prices_[slot] / 2)});
        pass_a_second();
        prices_[slot] /= 2;
        pass_a_second();
        EXPECT_EQ(guesses_[0], before[0]);
    }
}

// A node that starts has the stated prices until its feed gives others.
TEST_F(FirstTicks, InOldSharesAreNoMarketToAnchorANameTo) {
    for (float& price : prices_) price = 100;
    pass_a_second();
    for (QuietNames::Slot slot = 0; slot < 5; ++slot)
        names_.revise(slot, {.scan_range = 0.1, .opening_price = price_near(50)});
    pass_a_second();
    for (const auto& [price, level, is_needed] : names_.anchors()) EXPECT_NEAR(level, 0, 0.01);
}

}  // namespace
}  // namespace headroom::model
