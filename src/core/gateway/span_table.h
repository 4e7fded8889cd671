// Where each price and volatility may truly be, by the word of each shard for its own accounts.
//
// The gateway decides nothing about them. Until a shard speaks of a figure, it is the contract's.
#pragma once

#include <atomic>
#include <vector>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "protocol/figure_span.h"

namespace headroom::gateway {

class SpanTable {
public:
    SpanTable(std::uint32_t shards, std::size_t instruments_max)
        : shards_(shards), cells_(shards * instruments_max), is_told_(cells_.size()) {}

    // A check that meets a change may get parts of both spans, and looks again before it approves.
    [[nodiscard]] FigureSpan of(std::uint32_t shard, std::uint32_t index) const {
        const Cell& cell = cells_[place_of(shard, index)];
        return {cell.lasted.load(relaxed), cell.low.load(relaxed), cell.high.load(relaxed)};
    }

    void prefetch(std::uint32_t index) const {
        if (place_of(0, index) >= cells_.size()) return;
        const Cell* first = &cells_[place_of(0, index)];
        prefetch_between(first, first + shards_);
    }

    // The rest is for the agent.
    void add(std::uint32_t index, float stated) {
        for (std::uint32_t shard = 0; shard < shards_; ++shard) {
            is_told_[place_of(shard, index)] = false;
        }
        restate(index, stated);
    }
    void restate(std::uint32_t index, float stated) {
        for (std::uint32_t shard = 0; shard < shards_; ++shard) {
            const std::size_t place = place_of(shard, index);
            if (!is_told_[place]) set(cells_[place], FigureSpan::at(stated));
        }
    }
    void tell(std::uint32_t shard, std::uint32_t index, FigureSpan span) {
        is_told_[place_of(shard, index)] = true;
        set(cells_[place_of(shard, index)], span);
    }

private:
    static constexpr auto relaxed = std::memory_order_relaxed;

    struct Cell {
        std::atomic<float> lasted{0};
        std::atomic<float> low{0};
        std::atomic<float> high{0};
    };

    [[nodiscard]] std::size_t place_of(std::uint32_t shard, std::uint32_t index) const {
        return std::size_t{index} * shards_ + shard;
    }
    static void set(Cell& cell, FigureSpan span) {
        cell.low.store(span.low, relaxed);
        cell.high.store(span.high, relaxed);
        cell.lasted.store(span.lasted, relaxed);
    }

    const std::uint32_t shards_;
    Table<Cell> cells_;
    std::vector<bool> is_told_;
};

}  // namespace headroom::gateway
