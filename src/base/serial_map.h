// Finds an open order's place from its serial.
//
// Serials ascend and most orders are short-lived, so the latest ones sit in a window that the
// serial indexes directly: adding is sequential, and finding is one load that can be prefetched. An
// order that outlives the window moves to a hash map.
#pragma once

#include <bit>
#include <cstdint>

#include "base/huge_pages.h"
#include "base/split_map.h"

namespace headroom {

class SerialMap {
public:
    using Place = std::uint32_t;
    static constexpr Place none = UINT32_MAX;

    explicit SerialMap(std::size_t window_cells = 64) : window_(std::bit_ceil(window_cells)) {}

    // The serial must not be in the map.
    void add(std::uint64_t serial, Place place) {
        if (cell(serial).place != none && evicted_ * 8 > added_ && evicted_ > window_.size() / 16) {
            widen();
        }
        Cell& taken = cell(serial);
        if (taken.place != none) {
            old_[taken.serial] = taken.place;
            ++evicted_;
        }
        taken = {serial, place};
        ++added_;
    }

    void erase(std::uint64_t serial) {
        if (Cell& taken = cell(serial); taken.holds(serial)) {
            taken.place = none;
        } else {
            old_.erase(serial);
        }
    }

    [[nodiscard]] Place find(std::uint64_t serial) const {
        if (const Cell& taken = window_[index_of(serial)]; taken.holds(serial)) return taken.place;
        const Place* found = old_.find(serial);
        return found == nullptr ? none : *found;
    }
    void prefetch(std::uint64_t serial) const { __builtin_prefetch(&window_[index_of(serial)], 1); }

    [[nodiscard]] std::vector<std::pair<std::uint64_t, Place>> sorted() const;

private:
    struct [[gnu::packed]] Cell {
        std::uint64_t serial = 0;
        Place place = none;

        [[nodiscard]] bool holds(std::uint64_t wanted) const {
            return serial == wanted && place != none;
        }
    };

    [[nodiscard]] std::size_t index_of(std::uint64_t serial) const {
        return serial & (window_.size() - 1);
    }
    Cell& cell(std::uint64_t serial) { return window_[index_of(serial)]; }
    void widen();

    Table<Cell> window_;
    SplitMap<Place> old_;
    std::size_t added_ = 0;  // These two count from when the window last grew.
    std::size_t evicted_ = 0;
};

}  // namespace headroom
