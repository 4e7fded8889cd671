#include "base/huge_pages.h"

#include <sys/mman.h>

#include <new>

namespace headroom {

void* allocate_table(std::size_t bytes) {
    const bool huge = bytes >= huge_page_bytes / 8;
    const std::size_t alignment = huge ? huge_page_bytes : 64;
    const std::size_t rounded = (bytes + alignment - 1) / alignment * alignment;
    void* table = std::aligned_alloc(alignment, rounded);
    if (table == nullptr) throw std::bad_alloc();
    if (huge) madvise(table, rounded, MADV_HUGEPAGE);
    return table;
}

}  // namespace headroom
