// Finds the pages that may have a key, in eight bytes for each key.
//
// Pages come and go in order. So it is a row of tables that are each filled once,
// never grow, and are dropped whole.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include <algorithm>

#include "base/prefetch.h"

namespace headroom::fix {

class PageIndex {
public:
    // Pages must ascend.
    void add(std::uint64_t key, std::uint64_t page) {
        if (tables_.empty() || tables_.back().keys == cell_count / 2 ||
            page - tables_.back().first_page >= page_mask) {
            place_all();
            tables_.push_back(
                {.first_page = page, .cells = std::vector<std::uint32_t>(cell_count)});
        }
        Table& table = tables_.back();
        auto [place, mark] = hash_of(key);
        prefetch_to_write(&table.cells[place]);
        unplaced_.emplace_back(place, mark | (page - table.first_page + 1));
        if (unplaced_.size() == 32) place_all();
        table.last_page = page;
        ++table.keys;
    }

    // Newest first.
    [[nodiscard]] std::vector<std::uint64_t> find(std::uint64_t key) {
        place_all();
        std::vector<std::uint64_t> pages;
        for (const Table& table : tables_) {
            for (auto [place, mark] = hash_of(key); table.cells[place] != 0; ++place) {
                const std::uint32_t rest = table.cells[place] ^ mark;
                if (rest <= page_mask) pages.push_back(table.first_page + rest - 1);
            }
        }
        std::sort(pages.rbegin(), pages.rend());
        return pages;
    }

    void drop_before(std::uint64_t page) {
        place_all();
        while (!tables_.empty() && tables_.front().last_page < page) tables_.pop_front();
    }

private:
    static constexpr std::size_t cell_count = 1 << 16;
    static constexpr std::uint32_t page_mask = (1 << 10) - 1;

    struct Table {
        std::uint64_t first_page = 0;
        std::uint64_t last_page = 0;
        std::size_t keys = 0;
        std::vector<std::uint32_t> cells;
    };

    static std::pair<std::uint16_t, std::uint32_t> hash_of(std::uint64_t key) {
        const std::uint64_t hash = key * 0x9e37'79b9'7f4a'7c15;
        return {hash >> 48, hash >> 16 & ~page_mask};
    }

    void place_all() {
        for (auto [place, cell] : unplaced_) {
            while (tables_.back().cells[place] != 0) ++place;
            tables_.back().cells[place] = cell;
        }
        unplaced_.clear();
    }

    std::deque<Table> tables_;
    std::vector<std::pair<std::uint16_t, std::uint32_t>> unplaced_;  // Their lines are on the way.
};

}  // namespace headroom::fix
