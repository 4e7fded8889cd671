#include "runtime/code_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <cstdint>
#include <span>

#include "base/huge_pages.h"

namespace headroom::runtime {
namespace {

int collapse_if_ours(dl_phdr_info* file, std::size_t /*size*/, void* /*data*/) {
    char* const here = reinterpret_cast<char*>(&collapse_if_ours);
    const auto address = reinterpret_cast<std::uintptr_t>(here);
    for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
        const std::uintptr_t begin = file->dlpi_addr + segment.p_vaddr;
        if (segment.p_type != PT_LOAD || address - begin >= segment.p_memsz) continue;
        if (begin % huge_page_bytes == 0) make_huge(here - (address - begin), segment.p_memsz);
        return 1;
    }
    return 0;
}

}  // namespace

void make_huge(char* start, std::size_t bytes) {
    constexpr int collapse = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.
    madvise(start, bytes, collapse);
}

void put_code_on_huge_pages() { dl_iterate_phdr(collapse_if_ours, nullptr); }

}  // namespace headroom::runtime
