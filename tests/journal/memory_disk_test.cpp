#include "journal/memory_disk.h"

#include <gtest/gtest.h>

namespace headroom::journal {
namespace {

// The audit takes a repaired disk for a sound one, so it must not work off a backlog for seconds.
TEST(MemoryDisk, FinishesQueuedJobsSoonOnceItsSpeedIsRestored) {
    MemoryDisk disk;
    disk.set_operations_per_s(10);
    disk.share_with_neighbour(30);
    const Job job = disk.start({.action = DiskAction::replace, .file = "a"});
    disk.advance(Instant{1s});
    ASSERT_FALSE(job->done());
    disk.restore_speed();
    disk.advance(Instant{1s + 1ms});
    EXPECT_TRUE(job->done());
}

}  // namespace
}  // namespace headroom::journal
