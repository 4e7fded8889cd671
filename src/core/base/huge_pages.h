// An allocator for large tables that are read at random. On a virtual machine a miss in the page
// table costs more than the miss in the cache that follows it, and huge pages avoid most of them.
#pragma once

#include <cstdlib>
#include <vector>

namespace headroom {

inline constexpr std::size_t huge_page_bytes = 2 << 20;

// Small blocks come from the ordinary heap. All are aligned to a cache line.
void* allocate_table(std::size_t bytes);

template <class T>
struct TableAllocator {
    using value_type = T;

    TableAllocator() = default;
    template <class Other>
    TableAllocator(const TableAllocator<Other>& /*other*/) {}

    // NOLINTNEXTLINE(bugprone-sizeof-expression): a table may hold pointers.
    T* allocate(std::size_t count) { return static_cast<T*>(allocate_table(count * sizeof(T))); }
    void deallocate(T* table, std::size_t /*count*/) { std::free(table); }
    friend bool operator==(const TableAllocator&, const TableAllocator&) = default;
};

template <class T>
using Table = std::vector<T, TableAllocator<T>>;

}  // namespace headroom
