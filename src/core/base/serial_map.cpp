#include "base/serial_map.h"

namespace headroom {
namespace {
constexpr std::size_t pages_min = 4;
constexpr std::size_t small_pages_max = 128;  // A longer window grows by whole huge pages.
// More than one, so that the window shrinks after many orders have ended, but never all at once.
constexpr int retired_per_new_page = 2;
}  // namespace

void SerialMap::reserve(std::size_t serials) {
    Table<Page>& added = memory_.emplace_back(serials / page_cells);
    for (Page& page : added) spare_.push_back(&page);
}

void SerialMap::extend_to(std::uint64_t page) {
    const std::size_t pages_max = pages_min + size_ * cells_per_entry_ / page_cells;
    if (page - (first_page_ + pages_.size()) >= pages_max) {
        while (!pages_.empty()) retire_first_page();
        first_page_ = page;
    }
    while (first_page_ + pages_.size() <= page) {
        for (int retired = 0; retired < retired_per_new_page && pages_.size() >= pages_max;
             ++retired) {
            retire_first_page();
        }
        if (spare_.empty()) {
            reserve(page_cells *
                    (pages_.size() < small_pages_max ? pages_min : huge_page_bytes / sizeof(Page)));
        }
        pages_.push_back(spare_.back());
        spare_.pop_back();
        pages_.back()->fill(none);
    }
}

void SerialMap::retire_first_page() {
    std::uint64_t serial = first_page_++ * page_cells;
    for (const Place place : *pages_.front()) {
        if (place != none) old_[serial] = place;
        ++serial;
    }
    spare_.push_back(pages_.front());
    pages_.erase(pages_.begin());
}

std::vector<std::pair<std::uint64_t, SerialMap::Place>> SerialMap::sorted() const {
    std::vector<std::pair<std::uint64_t, Place>> entries;
    for_each([&](std::uint64_t serial, Place place) { entries.emplace_back(serial, place); });
    return entries;
}

}  // namespace headroom
