// The tables of open orders that lost to SerialMap. Each has the part of its interface that is
// timed.
#pragma once

#include "base/huge_pages.h"
#include "base/serial_map.h"

namespace headroom {

class HashedSerials {
public:
    using Place = SerialMap::Place;

    void add(std::uint64_t serial, Place place) { places_[serial] = place; }
    void erase(std::uint64_t serial) { places_.erase(serial); }
    [[nodiscard]] Place find(std::uint64_t serial) const {
        const Place* found = places_.find(serial);
        return found == nullptr ? SerialMap::none : *found;
    }
    void prefetch(std::uint64_t /*serial*/) const {}

private:
    SplitMap<Place> places_;
};

// The latest 2^19 serials index a circular window. An order that is overwritten there is hashed.
class FixedWindow {
public:
    using Place = SerialMap::Place;

    void add(std::uint64_t serial, Place place) {
        Cell& cell = window_[serial % cells];
        if (cell.place != SerialMap::none) old_.add(cell.serial, cell.place);
        cell = {serial, place};
    }
    void erase(std::uint64_t serial) {
        if (!in_window(serial)) return old_.erase(serial);
        window_[serial % cells].place = SerialMap::none;
    }
    [[nodiscard]] Place find(std::uint64_t serial) const {
        return in_window(serial) ? window_[serial % cells].place : old_.find(serial);
    }
    void prefetch(std::uint64_t serial) const { prefetch_to_write(&window_[serial % cells]); }

private:
    static constexpr std::size_t cells = 1 << 19;
    struct [[gnu::packed]] Cell {
        std::uint64_t serial = 0;
        Place place = SerialMap::none;
    };

    [[nodiscard]] bool in_window(std::uint64_t serial) const {
        return window_[serial % cells].serial == serial;
    }

    Table<Cell> window_{cells};
    HashedSerials old_;
};

}  // namespace headroom
