// Finds an open order's place from its serial.
//
// With millions open, a hash map misses the cache twice for each look, at addresses that can't be
// prefetched. But serials ascend, so the recent ones index a window directly: adding is sequential,
// and finding is one load from a known address. The window is as long as the number of entries pays
// for, and only the few orders that outlive it move to a hash map.
#pragma once

#include <array>
#include <cstdint>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "base/split_map.h"

namespace headroom {

class SerialMap {
public:
    using Place = std::uint32_t;
    static constexpr Place none = UINT32_MAX;

    // It expects to be given about one serial in `stride`.
    explicit SerialMap(std::size_t stride = 1) : cells_per_entry_(4 + 4 * stride) {}

    SerialMap(const SerialMap&) = delete;
    SerialMap& operator=(const SerialMap&) = delete;

    // Takes the memory for so many more serials now.
    void reserve(std::size_t serials);

    // The serial must not be in the map.
    void add(std::uint64_t serial, Place place) {
        if (page_of(serial) >= first_page_ + pages_.size()) extend_to(page_of(serial));
        ++size_;
        if (Place* taken = cell(serial)) {
            *taken = place;
        } else {
            old_[serial] = place;
        }
    }

    // The serial must be in the map.
    void erase(std::uint64_t serial) {
        --size_;
        if (Place* taken = cell(serial)) {
            *taken = none;
        } else {
            old_.erase(serial);
        }
    }

    [[nodiscard]] Place find(std::uint64_t serial) const {
        if (const Place* taken = cell(serial)) return *taken;
        const Place* found = old_.find(serial);
        return found == nullptr ? none : *found;
    }
    void prefetch(std::uint64_t serial) const { prefetch_to_write(cell(serial)); }

    // Calls visit(serial, place) for each entry, by ascending serial.
    template <class Visitor>
    void for_each(Visitor&& visit) const {
        for (const auto& [serial, place] : old_.sorted()) visit(serial, place);
        std::uint64_t serial = first_page_ * page_cells;
        for (const Page* page : pages_) {
            for (const Place place : *page) {
                if (place != none) visit(serial, place);
                ++serial;
            }
        }
    }
    [[nodiscard]] std::vector<std::pair<std::uint64_t, Place>> sorted() const;

private:
    static constexpr std::size_t page_cells = 1024;
    using Page = std::array<Place, page_cells>;

    static std::uint64_t page_of(std::uint64_t serial) { return serial / page_cells; }
    // Null outside the window.
    [[nodiscard]] Place* cell(std::uint64_t serial) const {
        const std::uint64_t page = page_of(serial) - first_page_;
        return page < pages_.size() ? &(*pages_[page])[serial % page_cells] : nullptr;
    }
    void extend_to(std::uint64_t page);
    void retire_first_page();

    std::size_t cells_per_entry_;
    std::vector<Table<Page>> memory_;
    std::vector<Page*> spare_;
    std::vector<Page*> pages_;
    std::uint64_t first_page_ = 0;
    SplitMap<Place> old_;  // Its serials are all below the window.
    std::size_t size_ = 0;
};

}  // namespace headroom
