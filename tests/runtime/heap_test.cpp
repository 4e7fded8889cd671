#include "runtime/heap.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/wire.h"

namespace headroom::runtime {
namespace {

long resident_mib() {
    long mapped = 0, resident = 0;
    std::ifstream("/proc/self/statm") >> mapped >> resident;
    return resident * getpagesize() >> 20;
}

TEST(Heap, WarmsEvenBlocksThatWouldBeMappedAfresh) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have a heap of their own";
#endif
    warm_heap_behind(96 << 20).join();
    const long before = resident_mib();
    const Buffer block(80 << 20, 1);
    EXPECT_LT(resident_mib() - before, 8);
    EXPECT_EQ(block.back(), 1);
}

TEST(Heap, WarmsAFurtherThreadsOwn) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have a heap of their own";
#endif
    std::jthread([] {
        warm_own_heap(160 << 20).join();
        const long before = resident_mib();
        const std::vector<Buffer> blocks(120, Buffer(1 << 20, 1));
        EXPECT_LT(resident_mib() - before, 12);
        EXPECT_EQ(blocks.back().back(), 1);
    }).join();
}

}  // namespace
}  // namespace headroom::runtime
