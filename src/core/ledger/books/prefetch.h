// Starts the cache misses of a whole object or array early. See lookahead.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/prefetch.h"

namespace headroom::ledger {

// Of a longer array, the processor finds the rest by itself or little is read.
inline constexpr std::size_t array_bytes_max = 16 * cache_line_bytes;

inline void prefetch_between(const void* begin, const void* end) {
    const auto* line = static_cast<const char*>(begin);
    line -= reinterpret_cast<std::uintptr_t>(line) % cache_line_bytes;
    for (; line < end; line += cache_line_bytes) prefetch_to_read(line);
}

template <class Item>
void prefetch_item(const std::vector<Item>& items, std::size_t index) {
    if (index < items.size()) prefetch_between(&items[index], &items[index] + 1);
}

template <class Item>
void prefetch_start(const std::vector<Item>& items) {
    const std::size_t count = std::min(items.size(), array_bytes_max / sizeof(Item));
    if (count > 0) prefetch_between(items.data(), items.data() + count);
}

// For a search by halves: the whole of a short array, or the first four steps in a long one.
template <class Item>
void prefetch_spread(const std::vector<Item>& items) {
    constexpr std::size_t parts = array_bytes_max / cache_line_bytes;
    if (items.size() * sizeof(Item) <= array_bytes_max) return prefetch_start(items);
    for (std::size_t part = 1; part < parts; ++part) {
        prefetch_to_read(&items[items.size() * part / parts]);
    }
}

}  // namespace headroom::ledger
