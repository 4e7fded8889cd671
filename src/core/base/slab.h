// Numbered places for objects that come and go by the million. An object never moves, and growing
// never copies. The place that was freed last is used first, while it is still in the cache.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace headroom {

template <class T>
class Slab {
public:
    using Place = std::uint32_t;

    // Takes the memory for so many objects now.
    explicit Slab(std::size_t expected = 0) {
        while (pages_.size() <= locate(expected).first) {
            pages_.emplace_back(page_size(pages_.size()));
        }
    }

    // The caller fills the place in.
    Place take() {
        if (free_.empty()) add_free_places();
        const Place place = free_.back();
        free_.pop_back();
        if (free_.size() >= prefetch_ahead) {
            prefetch_to_write(&(*this)[free_[free_.size() - prefetch_ahead]]);
        }
        return place;
    }
    // Before so many are taken.
    void prefetch(std::size_t count) const {
        for (const Place place :
             std::span(free_).last(std::min(count + prefetch_ahead, free_.size())))
            prefetch_to_write(&(*this)[place]);
    }
    Place add(const T& object) {
        const Place place = take();
        (*this)[place] = object;
        return place;
    }
    // The object stays as it is until the place is used again.
    void remove(Place place) { free_.push_back(place); }

    T& operator[](Place place) { return pages_[locate(place).first][locate(place).second]; }
    const T& operator[](Place place) const {
        return pages_[locate(place).first][locate(place).second];
    }

    // At least one object and at most `count`, for a place below places().
    [[nodiscard]] std::span<const T> run_from(Place place, Place count) const {
        const auto [page, offset] = locate(place);
        return {&pages_[page][offset],
                std::min({count, page_size(page) - offset, places_ - place})};
    }

    [[nodiscard]] std::size_t size() const { return places_ - free_.size(); }
    // Every place below this is in use or free.
    [[nodiscard]] Place places() const { return places_; }

private:
    // The first page is small, for the sake of small systems. The others fill a huge page.
    static constexpr Place first_size = 256;
    static constexpr Place later_size = huge_page_bytes / sizeof(T);
    static constexpr Place prefetch_ahead = 8;

    void add_free_places() {
        const auto [page, offset] = locate(places_);
        if (page == pages_.size()) pages_.emplace_back(page_size(page));
        const Place count = std::min(first_size, page_size(page) - offset);
        for (Place place = places_ + count; place > places_;) free_.push_back(--place);
        places_ += count;
    }
    static Place page_size(std::size_t page) { return page == 0 ? first_size : later_size; }
    static std::pair<std::size_t, Place> locate(Place place) {
        const Place later = place - first_size;
        if (place < first_size) return {0, place};
        return {1 + later / later_size, later % later_size};
    }

    std::vector<Table<T>> pages_;
    std::vector<Place> free_;
    Place places_ = 0;
};

}  // namespace headroom
