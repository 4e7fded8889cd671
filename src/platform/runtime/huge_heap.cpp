#include "runtime/huge_heap.h"

#include <sys/mman.h>

#include <cstdint>
#include <utility>

#include "base/huge_pages.h"
#include "runtime/code_pages.h"

namespace headroom::runtime {

HugeHeap::HugeHeap(std::size_t bytes) {
    constexpr std::size_t block_bytes = 32 << 10;  // A much larger one would be mapped apart.
    constexpr std::size_t blocks_per_post = huge_page_bytes / block_bytes;
    std::vector<std::unique_ptr<char[]>> blocks(bytes / block_bytes);
    for (auto& block : blocks) block = std::make_unique_for_overwrite<char[]>(block_bytes);
    char* done = nullptr;
    for (std::size_t place = 0; place < blocks.size(); ++place) {
        char* const block = blocks[place].get();
        char* const page = block - reinterpret_cast<std::uintptr_t>(block) % huge_page_bytes;
        if (std::exchange(done, page) != page) {
            make_huge(page, huge_page_bytes);
            madvise(page, huge_page_bytes, MADV_POPULATE_WRITE);
        }
        if ((place + 1) % blocks_per_post == 0) posts_.push_back(std::move(blocks[place]));
    }
}

}  // namespace headroom::runtime
