#include "runtime/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <climits>
#include <span>
#include <utility>

#include "base/huge_pages.h"

namespace headroom::runtime {
namespace {

constexpr int largest_from_heap = 32 << 20;  // The most that glibc accepts.

void keep_heap() {
    mallopt(M_MMAP_THRESHOLD, largest_from_heap);
    mallopt(M_TRIM_THRESHOLD, INT_MAX);
}

// Grows the heap by one stretch of huge pages, which is free again and not yet touched. Being in
// one piece, it also serves blocks that would otherwise be mapped afresh.
std::span<char> grow_heap(std::size_t bytes) {
    constexpr int mappings_max = 65'536;  // glibc's default.
    mallopt(M_MMAP_MAX, 0);
    Table<char> block;
    block.reserve(bytes);
    mallopt(M_MMAP_MAX, mappings_max);
    return {block.data(), bytes};
}

// This leaves a page's contents alone, so it can't race with whoever has been given it.
void populate(std::span<char> fresh, const std::stop_token& stop) {
    for (std::size_t at = 0; at < fresh.size() && !stop.stop_requested(); at += huge_page_bytes)
        madvise(&fresh[at], huge_page_bytes, MADV_POPULATE_WRITE);
}

}  // namespace

void warm_heap(std::size_t bytes) {
    keep_heap();
    constexpr std::size_t block_bytes = largest_from_heap / 2;
    std::vector<Table<char>> blocks;
    for (std::size_t taken = block_bytes; taken <= bytes; taken += block_bytes) {
        blocks.emplace_back(block_bytes);
    }
}

std::jthread warm_heap_behind(std::size_t bytes) {
    keep_heap();
    return std::jthread(
        [fresh = grow_heap(bytes)](const std::stop_token& stop) { populate(fresh, stop); });
}

std::jthread keep_heap_warm(std::size_t bytes) {
    constexpr std::size_t step_bytes_max = 256 << 20;
    keep_heap();
    const std::span first = grow_heap(bytes);
    mallopt(M_TOP_PAD, static_cast<int>(std::min(bytes, step_bytes_max)));
    return std::jthread([first,
                         end = static_cast<char*>(sbrk(0))](const std::stop_token& stop) mutable {
        populate(first, stop);
        for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
            char* const known = std::exchange(end, static_cast<char*>(sbrk(0)));
            const std::size_t odd = -reinterpret_cast<std::uintptr_t>(known) % huge_page_bytes;
            if (std::cmp_less_equal(end - known, odd)) continue;
            const std::span fresh(known + odd, end);
            madvise(fresh.data(), fresh.size(), MADV_HUGEPAGE);
            populate(fresh, stop);
        }
    });
}

// Such a heap is a chain of mappings, and an empty one is kept only under a pad of its size.
std::jthread warm_own_heap(std::size_t bytes) {
    constexpr int mapping_bytes = 64 << 20;
    constexpr std::size_t block_bytes = 2 * huge_page_bytes;
    keep_heap();
    mallopt(M_TOP_PAD, mapping_bytes);
    std::vector<std::span<char>> fresh(bytes / block_bytes);
    std::vector<std::vector<char>> blocks(fresh.size());
    for (std::size_t place = 0; place < blocks.size(); ++place) {
        blocks[place].reserve(block_bytes);
        char* const start = blocks[place].data();
        fresh[place] = {start - reinterpret_cast<std::uintptr_t>(start) % getpagesize(),
                        block_bytes};
        madvise(fresh[place].data(), block_bytes + 1, MADV_HUGEPAGE);
    }
    return std::jthread([fresh = std::move(fresh)](const std::stop_token& stop) {
        for (const std::span<char> block : fresh) populate(block, stop);
    });
}

}  // namespace headroom::runtime
