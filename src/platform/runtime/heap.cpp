#include "runtime/heap.h"

#include <malloc.h>

#include <climits>

#include "base/huge_pages.h"

namespace headroom::runtime {

void warm_heap(std::size_t bytes) {
    constexpr int largest_from_heap = 32 << 20;  // The most that glibc accepts.
    mallopt(M_MMAP_THRESHOLD, largest_from_heap);
    mallopt(M_TRIM_THRESHOLD, INT_MAX);
    constexpr std::size_t block_bytes = largest_from_heap / 2;
    std::vector<Table<char>> blocks;
    for (std::size_t taken = block_bytes; taken <= bytes; taken += block_bytes) {
        blocks.emplace_back(block_bytes);
    }
}

}  // namespace headroom::runtime
