// Free memory on huge pages, for the small objects of one thread.
//
// A thread that sleeps between short turns finds its caches and its TLB cold, and follows pointers
// through hundreds of small objects. Side by side on huge pages, each costs a fraction of what it
// does among the pages that loading has left behind. See journal/an-agents-misses.md.
//
// It sets nothing in the allocator, and so suits a library. It counts on glibc, which gives each
// thread a heap of its own, and an ended thread's heap to the next. With another it does no harm.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace headroom::runtime {

class HugeHeap {
public:
    // For the calling thread. The memory is touched now, and stays with the heap while this lives.
    explicit HugeHeap(std::size_t bytes);

private:
    // They part the free memory into pieces that no large table fits in.
    std::vector<std::unique_ptr<char[]>> posts_;
};

}  // namespace headroom::runtime
