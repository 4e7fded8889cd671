#include "runtime/heap.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/wire.h"

namespace headroom::runtime {
namespace {

long faults_of_this_thread() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
}

TEST(Heap, WarmsEvenBlocksThatWouldBeMappedAfresh) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have a heap of their own";
#endif
    warm_heap_behind(96 << 20).join();
    const long before = faults_of_this_thread();
    const Buffer block(80 << 20, 1);
    // Of its 20,480 pages, up to 512 may lie before the first huge page.
    EXPECT_LT(faults_of_this_thread() - before, 2000);
    EXPECT_EQ(block.back(), 1);
}

}  // namespace
}  // namespace headroom::runtime
