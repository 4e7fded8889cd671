// Hints that start a cache miss early, so that it overlaps with other work. Any address is safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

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

template <void Fetch(const void*) = prefetch_to_read>
void prefetch_between(const void* begin, const void* end) {
    const auto* line = static_cast<const char*>(begin);
    line -= reinterpret_cast<std::uintptr_t>(line) % cache_line_bytes;
    for (; line < end; line += cache_line_bytes) Fetch(line);
}

template <void Fetch(const void*) = prefetch_to_read>
void prefetch_whole(const auto& object) {
    prefetch_between<Fetch>(&object, &object + 1);
}

void prefetch_item(const auto& items, std::size_t index) {
    if (index < items.size()) prefetch_whole(items[index]);
}

// Of a longer array, the processor finds the rest by itself or little is read.
inline constexpr std::size_t array_bytes_max = 16 * cache_line_bytes;

template <void Fetch(const void*) = prefetch_to_read>
void prefetch_start(const auto& items, std::size_t bytes_max = array_bytes_max) {
    const std::size_t count = std::min(items.size(), bytes_max / sizeof(*items.data()));
    if (count > 0) prefetch_between<Fetch>(items.data(), items.data() + count);
}

// For a search by halves: the whole of a short array, or the first four steps in a long one.
void prefetch_spread(const auto& items) {
    constexpr std::size_t parts = array_bytes_max / cache_line_bytes;
    if (items.size() * sizeof(items[0]) <= array_bytes_max) return prefetch_start(items);
    for (std::size_t part = 1; part < parts; ++part) {
        prefetch_to_read(&items[items.size() * part / parts]);
    }
}

}  // namespace headroom
