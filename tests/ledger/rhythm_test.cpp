#include "ledger/rhythm.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

// A leader whose rounds take time, which they don't in the simulator.
struct TimedLeader {
    static constexpr Duration beat = 2400us;
    static constexpr Duration tick = 500us;

    Duration look_time = 600us;
    Duration level_time = 400us;
    Duration read_time = 500us;
    Rhythm rhythm{beat, tick};
    Instant now{1s};
    Instant sent_at = now;
    int sends = 0;
    Duration longest_silence{};
    Duration looking{};
    Duration levelling{};
    Duration reading{};

    // For one second, with levelling always due.
    void run(const Rhythm::Load& load) {
        for (const Instant end = now + 1s; now < end;) {
            rhythm.on_time(now);
            const Instant began = now;
            const Rhythm::Round round = rhythm.begin(now, load);
            const auto spend = [&](Duration& sum, Duration time) { sum += time, now += time; };
            if (round.looks) spend(looking, look_time);
            if (round.levels) spend(levelling, level_time);
            if (round.reads) spend(reading, read_time);
            if (round.looks && rhythm.sends(began, load.is_word_late)) {
                ++sends;
                longest_silence = std::max(longest_silence, now - std::exchange(sent_at, now));
            }
            rhythm.on_time(now);
            now = std::max(now, rhythm.next(began, began + tick / 4));
        }
    }
};

TEST(Rhythm, SendsOnceABeatAndLeavesSlackHoweverMuchIsToBeLevelled) {
    TimedLeader leader;
    leader.run({});
    EXPECT_LE(leader.sends, 1s / TimedLeader::beat + 1);
    EXPECT_LE(leader.longest_silence, TimedLeader::beat + leader.level_time);
    EXPECT_GT(leader.levelling, 150ms);
    EXPECT_LT(leader.levelling, 340ms);
}

TEST(Rhythm, LevellingKeepsToItsShareOnASlowMachine) {
    TimedLeader leader{.level_time = 4ms};
    leader.run({});
    EXPECT_GT(leader.levelling, 250ms);
    EXPECT_LT(leader.levelling, 340ms);
}

TEST(Rhythm, TheLeadersOfANodeDivideOneShareOfLevelling) {
    TimedLeader leader;
    leader.rhythm.share_with(3);
    leader.run({});
    EXPECT_GT(leader.levelling, 70ms);
    EXPECT_LT(leader.levelling, 115ms);
}

TEST(Rhythm, ALateWordGetsMostOfTheTimeAndStarvesNothing) {
    TimedLeader leader{.look_time = 2ms, .level_time = 1ms};
    leader.run({.is_word_late = true});
    EXPECT_GT(leader.looking, 800ms);
    EXPECT_GT(leader.levelling, 80ms);
    EXPECT_LT(leader.longest_silence, 12ms);
}

TEST(Rhythm, LongBeatsLeaveHalfOfTheTimeForAllElse) {
    TimedLeader leader{.look_time = 3ms};
    leader.run({});
    EXPECT_LT(leader.looking, 510ms);
    EXPECT_LT(leader.longest_silence, 7ms);
}

// With less, reports once waited until leases ran out.
TEST(Rhythm, ReadingGetsHalfOfTheTimeHoweverLongOtherRoundsAre) {
    TimedLeader leader{.look_time = 8ms, .level_time = 5ms};
    leader.run({.has_unread = true, .is_word_late = true});
    EXPECT_GT(leader.reading, 400ms);
    EXPECT_GT(leader.levelling, 50ms);
    EXPECT_LT(leader.longest_silence, 45ms);
}

TEST(Rhythm, EveryRoundDoesEverythingForFewGatewaysOrACommand) {
    for (const bool is_small : {true, false}) {
        Rhythm rhythm(is_small ? TimedLeader::tick : TimedLeader::beat, TimedLeader::tick);
        for (Instant now{1s}; now < Instant{1001ms}; now += 100us) {
            const Rhythm::Round round = rhythm.begin(now, {.is_pressed = !is_small});
            ASSERT_TRUE(round.looks && round.levels);
            ASSERT_TRUE(rhythm.sends(now, /*is_word_late=*/true));
        }
    }
}

}  // namespace
}  // namespace headroom::ledger
