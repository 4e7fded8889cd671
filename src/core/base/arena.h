// Memory for many small arrays that only ever grow, taken at the start and on huge pages.
//
// On the ordinary heap each new one would cost a page fault in the middle of trading, and each use
// a miss in the page table. Nothing is given back before the arena ends. An array that doubles
// therefore takes twice its size. Once the first memory is used up, the heap serves.
#pragma once

#include <memory_resource>

#include "base/huge_pages.h"

namespace headroom {

class Arena {
public:
    explicit Arena(std::size_t bytes)
        : first_(bytes + 1), resource_(first_.data(), first_.size()) {}

    [[nodiscard]] std::pmr::memory_resource* resource() { return &resource_; }

    // They are never destroyed.
    template <class T>
    requires std::is_trivially_destructible_v<T> T* make(std::size_t count = 1) {
        T* objects = static_cast<T*>(resource_.allocate(count * sizeof(T), alignof(T)));
        std::uninitialized_value_construct_n(objects, count);
        return objects;
    }

private:
    Table<std::byte> first_;
    std::pmr::monotonic_buffer_resource resource_;
};

}  // namespace headroom
