// Where each price and volatility may truly be, by the word of each shard for its own accounts.
//
// The gateway decides nothing about them. Until a shard speaks of a figure, it is the contract's.
#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "protocol/figure_span.h"

namespace headroom::gateway {

class SpanTable {
public:
    // The first `direct` indexes have their cells in that order, so that a prefetch needs no head.
    SpanTable(std::uint32_t shards, std::size_t instruments_max, std::uint32_t direct)
        : shards_(shards),
          direct_(direct),
          heads_(instruments_max),
          cells_(TableAllocator<Cell>().allocate(shards * instruments_max), std::free),
          cells_used_(direct * shards) {
        std::uninitialized_value_construct_n(cells_.get(), cells_used_);
    }

    struct Told {
        FigureSpan span;
        bool is_disputed = false;
    };
    // A check that meets a change may get parts of both spans, and looks again before it approves.
    [[nodiscard]] Told of(std::uint32_t shard, std::uint32_t index) const {
        const Head& head = heads_[index];
        const Cell* cells = cells_of(head);
        if (cells == nullptr || !cells[shard].is_told.load(std::memory_order_acquire))
            return {FigureSpan::at(head.stated.load(relaxed))};
        const Cell& cell = cells[shard];
        return {{cell.lasted.load(relaxed), cell.low.load(relaxed), cell.high.load(relaxed)},
                cell.is_disputed.load(relaxed)};
    }

    // How much less than the model's value the feed last had an option at.
    [[nodiscard]] float discount(std::uint32_t index) const {
        return heads_[index].discount.load(relaxed);
    }

    // It grows before and after a shard's word changes any span.
    [[nodiscard]] std::uint32_t version() const { return version_.load(std::memory_order_acquire); }

    void prefetch(std::uint32_t index) const {
        prefetch_to_read(heads_.data() + std::min<std::size_t>(index, heads_.size()));
    }
    void prefetch_told(std::uint32_t shard, std::uint32_t index) const {
        if (index < direct_) prefetch_to_read(cells_.get() + (index * shards_ + shard));
    }

    // The rest is for the agent.
    void add(std::uint32_t index, float stated) {
        restate(index, stated);
        set_discount(index, 0);
        if (Cell* cells = cells_of(heads_[index])) {
            for (Cell& cell : std::span(cells, shards_)) cell.is_told = false;
        }
    }
    void restate(std::uint32_t index, float stated) { heads_[index].stated.store(stated, relaxed); }
    void set_discount(std::uint32_t index, float discount) {
        heads_[index].discount.store(discount, relaxed);
    }
    void tell(std::uint32_t shard, std::uint32_t index, FigureSpan span, bool is_disputed = false) {
        ++version_;
        if (cells_of(heads_[index]) == nullptr) {
            const std::uint32_t end =
                index < direct_ ? (index + 1)* shards_ : cells_used_ += shards_;
            std::uninitialized_value_construct_n(cells_.get() + (end - shards_), shards_);
            heads_[index].cells_end = end;
        }
        Cell& cell = cells_of(heads_[index])[shard];
        cell.low.store(span.low, relaxed);
        cell.high.store(span.high, relaxed);
        cell.lasted.store(span.lasted, relaxed);
        cell.is_disputed.store(is_disputed, relaxed);
        cell.is_told.store(true, std::memory_order_release);
        ++version_;
    }

private:
    static constexpr auto relaxed = std::memory_order_relaxed;

    struct Head {
        std::atomic<float> stated{0};
        std::atomic<std::uint32_t> cells_end{0};  // It has one for each shard, once any has spoken.
        std::atomic<float> discount{0};
    };
    struct Cell {
        std::atomic<float> lasted{0};
        std::atomic<float> low{0};
        std::atomic<float> high{0};
        std::atomic<bool> is_told{false};
        std::atomic<bool> is_disputed{false};
    };

    [[nodiscard]] Cell* cells_of(const Head& head) const {
        const std::uint32_t end = head.cells_end.load(std::memory_order_acquire);
        return end != 0 ? cells_.get() + (end - shards_) : nullptr;
    }

    const std::uint32_t shards_;
    const std::uint32_t direct_;
    Table<Head> heads_;
    std::unique_ptr<Cell, void (*)(void*)> cells_;  // Pages that are never used cost nothing.
    std::uint32_t cells_used_;
    std::atomic<std::uint32_t> version_{0};
};

}  // namespace headroom::gateway
