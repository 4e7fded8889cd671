// What a sweep reads of one account's open orders: a row of 16 bytes for each.
//
// On a wild day every row is read every 2 ms, from beyond the core's own cache, so its size is its
// cost. An order that ends leaves a hole for the next, and so touches no other order.
#pragma once

#include <bit>
#include <span>

#include "base/arena.h"
#include "base/serial_map.h"
#include "base/short_float.h"
#include "model/lot.h"

namespace headroom::gateway {

struct alignas(16) Row {
    static constexpr int slot_bits = 30;
    // More than a sum of lacks can be too low by, as a part of it.
    static constexpr double rounding = 1e-5;

    float at = 0;  // These three as in a model::Rise. A hole has the next hole's index in `at`.
    ShortFloat mild;
    ShortFloat steep;
    ShortFloat to_edge;
    ShortFloat credit;  // What the order holds beyond its need at the mark.
    std::uint32_t slot : slot_bits = 0;
    bool is_padded : 1 = false;
    bool is_order : 1 = false;

    // It is put together in registers, as a copy of narrow stores would wait for all earlier ones.
    static Row of(const model::Rise& rise, float credit, std::uint32_t slot, bool is_padded) {
        const auto both = [](ShortFloat first, ShortFloat second) {
            return first.bits | std::uint64_t{second.bits} << 16;
        };
        const std::uint64_t slopes =
            both(ShortFloat::from_zero(rise.mild), ShortFloat::from_zero(rise.steep));
        const std::uint64_t allowances =
            both(ShortFloat::towards_zero(rise.edge - rise.at), ShortFloat::towards_zero(credit));
        const std::uint64_t last = slot | (is_padded ? 3U : 2U) << slot_bits;
        return std::bit_cast<Row>(std::array{std::bit_cast<std::uint32_t>(rise.at) | slopes << 32,
                                             allowances | last << 32});
    }
    // Negative while its credit lasts.
    [[nodiscard]] float lack_at(const float* prices) const {
        const float moved = prices[slot] - at;
        return std::max(mild.value() * std::abs(moved), steep.value() * (to_edge.value() - moved)) -
               credit.value();
    }
    [[nodiscard]] float steepest() const { return std::max(mild.value(), std::abs(steep.value())); }
};
static_assert(sizeof(Row) == 16);

class Rows {
public:
    struct Owner {
        SerialMap::Place place = 0;
        std::uint32_t number = 0;  // Later orders have higher ones, until that wraps.
    };
    static constexpr std::size_t bytes_each = sizeof(Row) + sizeof(Owner);

    // Gives the index of a row, which the caller fills in.
    std::uint32_t take(Owner owner, Arena& arena) {
        std::uint32_t index = first_hole_;
        if (size_++ < end_) {
            first_hole_ = std::bit_cast<std::uint32_t>(rows_[index].at);
        } else {
            if (end_ == capacity_) grow(arena);
            index = end_++;
        }
        owners_[index] = owner;
        prefetch_to_take();  // Orders come in bursts of one account.
        return index;
    }
    void remove(std::uint32_t index) {
        rows_[index] = {.at = std::bit_cast<float>(std::exchange(first_hole_, index))};
        if (--size_ == 0) end_ = 0;
    }
    [[nodiscard]] bool has_many_holes() const {
        return end_ - size_ >= block + size_ / holes_one_in;
    }
    // Fills the holes from the back, and appends their indexes.
    void compact(std::vector<std::uint32_t>& filled) {
        for (std::uint32_t index = 0; index < size_; ++index) {
            if (rows_[index].is_order) continue;
            while (!rows_[--end_].is_order) continue;
            rows_[index] = std::exchange(rows_[end_], {});
            owners_[index] = owners_[end_];
            filled.push_back(index);
        }
        end_ = size_;
    }

    Row& operator[](std::uint32_t index) { return rows_[index]; }
    const Row& operator[](std::uint32_t index) const { return rows_[index]; }
    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] bool empty() const { return size_ == 0; }
    // Calls visit(row, owner) for each order, in no order.
    void for_each(auto visit) const {
        for (std::uint32_t index = 0; index < end_; ++index) {
            if (rows_[index].is_order) visit(std::as_const(rows_[index]), owners_[index]);
        }
    }
    struct Sums {
        double lack = 0;    // No order's credit pays for another.
        float surplus = 0;  // About what those need less that were marked through their prices.
    };
    [[nodiscard]] Sums sum_at(const float* prices) const;
    struct Pads {
        float borne = 0;            // Every order's credit lasts for so many strides.
        bool have_drifted = false;  // Some order may need much less than it holds.
    };
    [[nodiscard]] Pads weigh_pads(const float* prices, const float* strides) const;

    // What makes an order worth marking again, in strides.
    struct Bars {
        float least = 0;         // Its price has gone this far, and it lacks as much,
        bool takes_all = false;  // or else with this it may have come to need less.
        float drift_max = 0;     // For one that is padded.
    };
    // Appends the indexes of those orders.
    void choose(const float* prices, const float* strides, Bars bars,
                std::vector<std::uint32_t>& chosen) const;
    [[nodiscard]] const Owner& owner(std::uint32_t index) const { return owners_[index]; }

    void prefetch() const { prefetch_start(std::span(rows_, in_blocks(end_))); }
    void prefetch_to_take() const {
        const std::uint32_t index = size_ < end_ ? first_hole_ : end_;
        prefetch_to_read(rows_ + index);
        prefetch_to_read(owners_ + index);
    }

private:
    static constexpr std::uint32_t block = 8;  // A sweep takes so many at a time.
    static constexpr std::uint32_t holes_one_in = 8;

    static std::uint32_t in_blocks(std::uint32_t rows) {
        return (rows + block - 1) / block * block;
    }
    void grow(Arena& arena);

    Row* rows_ = nullptr;
    Owner* owners_ = nullptr;
    std::uint32_t size_ = 0;
    std::uint32_t end_ = 0;  // From here on there are no orders.
    std::uint32_t capacity_ = 0;
    std::uint32_t first_hole_ = 0;
};

}  // namespace headroom::gateway
