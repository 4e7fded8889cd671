#include "ledger/allocation/levelling_queue.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

constexpr Instant queue_now = Instant{} + 1s;

TEST(LevellingQueue, BusyAccountsPassABacklogButDoNotStarveIt) {
    LevellingQueue queue;
    for (std::size_t place = 10; place < 1000; ++place)
        queue.add(queue_now - 100ms, place, /*is_busy=*/false);
    int busy = 0;
    for (int turn = 0; turn < 100; ++turn) {
        queue.add(queue_now, 0, /*is_busy=*/true);
        busy += queue.take(queue_now, queue_now) == 0U ? 1 : 0;
    }
    EXPECT_EQ(busy, 75);
}

TEST(LevellingQueue, WhatIsDueComesBeforeABusyAccountThatCouldWait) {
    LevellingQueue queue;
    queue.add(queue_now + 1ms, 0, /*is_busy=*/true);
    queue.add(queue_now, 1, /*is_busy=*/false);
    EXPECT_EQ(queue.take(queue_now, Instant::max()), 1U);
    EXPECT_EQ(queue.take(queue_now, queue_now), std::nullopt);
    EXPECT_EQ(queue.take(queue_now, Instant::max()), 0U);
    EXPECT_TRUE(queue.empty());
}

TEST(LevellingQueue, ADryAccountPassesTheBusyOnesAndIsLevelledOnce) {
    LevellingQueue queue;
    queue.add(queue_now - 60ms, 0, /*is_busy=*/true);
    queue.add(queue_now - 1ms, 1, /*is_busy=*/true);
    queue.add_needy(queue_now, 1, 1000);
    EXPECT_EQ(queue.take(queue_now, queue_now), 1U);
    EXPECT_EQ(queue.take(queue_now, queue_now), 0U);
    EXPECT_EQ(queue.take(queue_now, queue_now), std::nullopt);
}

TEST(LevellingQueue, TheBusiestDryAccountComesFirstUnlessAnotherHasWaitedLong) {
    LevellingQueue queue;
    queue.add_needy(queue_now - 900ms, 0, 500);
    queue.add_needy(queue_now - 50ms, 1, 500);
    queue.add_needy(queue_now, 2, 50'000);
    for (const std::size_t place : {0, 2, 1}) EXPECT_EQ(queue.take(queue_now, queue_now), place);
}

TEST(LevellingQueue, DryAccountsDoNotStarveTheOthers) {
    LevellingQueue queue;
    queue.add(queue_now, 0, /*is_busy=*/false);
    bool has_turn = false;
    for (int turn = 0; turn < 4; ++turn) {
        queue.add_needy(queue_now, 1, 1000);
        has_turn = queue.take(queue_now, queue_now) == 0U || has_turn;
    }
    EXPECT_TRUE(has_turn);
}

}  // namespace
}  // namespace headroom::ledger
