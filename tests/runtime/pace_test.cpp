#include "runtime/pace.h"

#include <gtest/gtest.h>

namespace headroom::runtime {
namespace {

// In a second of turns that each have a little to send. `trips_at` is given the last gap.
int writes_with(const std::function<RoundTrips(Duration gap)>& trips_at, Duration turn = 100us,
                Pace::Patience patience = Pace::patience_between(Role::gateway, Role::ledger)) {
    Pace pace(patience);
    int writes = 0;
    Instant written_at{1s};
    for (Instant now{1s}; now < Instant{2s}; now += turn) {
        if (pace.holds(now, 100)) continue;
        pace.on_write(now, [&] { return trips_at(now - written_at); });
        written_at = now;
        ++writes;
    }
    return writes;
}

TEST(Pace, HoldsNothingOnAFastLinkHoweverLateItsAcknowledgements) {
    EXPECT_EQ(writes_with([](Duration) { return RoundTrips{200us, 40ms}; }), 10'000);
    EXPECT_EQ(writes_with([](Duration) { return RoundTrips{}; }), 10'000);
}

TEST(Pace, ThinsOutALinkWithAQueueButNotForLongerThanItsBounds) {
    EXPECT_NEAR(writes_with([](Duration) { return RoundTrips{1500us, 3500us}; }), 500, 1);
    EXPECT_NEAR(writes_with([](Duration) { return RoundTrips{1500us, 1s}; }), 200, 1);
    EXPECT_NEAR(writes_with([](Duration) { return RoundTrips{250us, 1s}; }), 1000, 1);
}

TEST(Pace, TwoEndsOfALongEmptyLinkTalkEachOtherOutOfAGap) {
    bool has_queued = false;
    const auto trips_at = [&](Duration gap) {
        return RoundTrips{20ms, 20ms + (std::exchange(has_queued, true) ? gap / 2 : 50ms)};
    };
    EXPECT_GT(writes_with(trips_at, 1ms), 950);
}

TEST(Pace, AQueueHoldsSavesLongestAndTheCentresOwnLinksLeast) {
    const auto writes_between = [](Role one, Role other) {
        return writes_with(
            [](Duration) {
                return RoundTrips{1500us, 1s};
            },
            100us, Pace::patience_between(one, other));
    };
    EXPECT_NEAR(writes_between(Role::keeper, Role::gateway), 83, 1);
    EXPECT_NEAR(writes_between(Role::gateway, Role::exchange), 200, 1);
    EXPECT_NEAR(writes_between(Role::ledger, Role::keeper), 667, 1);
}

TEST(Pace, SavesThatAnswersAwaitAreHeldNoLongerThanOrders) {
    const auto patience = Pace::patience_between(Role::gateway, Role::keeper, true);
    EXPECT_NEAR(writes_with(
                    [](Duration) {
                        return RoundTrips{1500us, 1s};
                    },
                    100us, patience),
                200, 1);
}

TEST(Pace, SavesAreHardlyHeldOnALongEmptyLinkEither) {
    bool has_queued = false;
    const auto trips_at = [&](Duration gap) {
        return RoundTrips{20ms, 20ms + (std::exchange(has_queued, true) ? gap / 2 : 50ms)};
    };
    EXPECT_GT(writes_with(trips_at, 1ms, Pace::patience_between(Role::gateway, Role::keeper)), 400);
}

TEST(Pace, DoesNotHoldWhatFillsAPacket) {
    Pace pace({});
    pace.on_write(Instant{1s}, [] { return RoundTrips{2ms, 1s}; });
    EXPECT_TRUE(pace.holds(Instant{1001ms}, 1000));
    EXPECT_FALSE(pace.holds(Instant{1001ms}, 60'000));
    EXPECT_EQ(pace.write_at(), Instant{1005ms});
}

}  // namespace
}  // namespace headroom::runtime
