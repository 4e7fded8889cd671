// Hints that start a cache miss early, so that it overlaps with other work. Any address is safe.
#pragma once

#include <cstddef>

namespace headroom {

inline constexpr std::size_t cache_line_bytes = 64;

// It also does before a store, if no other thread uses the line.
inline void prefetch_to_read(const void* address) {
    __builtin_prefetch(address);
    // g++ 12 would take a caller that does nothing else for pure, and drop the calls to it.
    asm volatile("");
}

// A line that was fetched for reading must be asked for again before a store, if another core has
// it too. For baseline x86-64 the compiler fetches only for reading, though a processor that lacks
// this instruction ignores it.
inline void prefetch_to_write(const void* address) {
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(address));
#else
    __builtin_prefetch(address, 1);
#endif
}

}  // namespace headroom
