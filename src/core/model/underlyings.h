// The underlyings in a dense table: their scenario cells, and how far their prices have moved.
#pragma once

#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/slab.h"
#include "model/model.h"
#include "model/stretch.h"
#include "protocol/threshold.h"

namespace headroom::model {

// An option's tick is its volatility. Until one has come, its contract's stands.
inline double volatility_of(const Contract& contract, Price tick) {
    return contract.is_option() && tick > Price{} ? to_double(tick) : contract.volatility;
}
inline Contract at_tick(Contract contract, Price tick) {
    contract.volatility = volatility_of(contract, tick);
    return contract;
}
// Changes that follow each other add up to no less than the whole.
inline double volatility_change(double from, double to) { return std::abs(std::log(to / from)); }
// No two volatilities are further apart, which keeps a stretch finite.
inline constexpr double volatility_change_max = 17;
// A change by the scenarios' own shock stretches by one.
inline double volatility_stretch(double change) { return std::expm1(change) / volatility_shock; }
// The move of an ordinary stock that counts as much against `price_threshold`.
inline double move_by_volatility(double from, double to) {
    return from == to ? 0 : threshold_scan_range * volatility_stretch(volatility_change(from, to));
}

class Underlyings {
public:
    using Slot = std::uint32_t;
    using Snapshot = std::vector<float>;  // Prices, by slot.

    explicit Underlyings(const Model& model) : model_(model) {}

    // Takes in the instruments that it doesn't have yet, and gives their ids, underlyings first.
    std::vector<InstrumentId> extend(const Reference& reference, std::span<const Price> prices);

    // For new contracts. Orders may have been charged by older ones, so no stretch gets smaller.
    void revise(const Reference& reference, std::span<const InstrumentId> revised);

    void move(std::span<const Price> prices, std::span<const InstrumentId> changed);
    float move(Slot slot, Price price) {
        return prices_[slot] = static_cast<float>(to_double(price));
    }

    // The largest stretch from those prices to the present ones.
    [[nodiscard]] double stretch_since(std::span<const float> earlier) const;
    // The same among the names that have fallen, or risen.
    [[nodiscard]] double stretch_since(std::span<const float> earlier, Way way) const;
    [[nodiscard]] const Snapshot& snapshot() const { return prices_; }

    [[nodiscard]] bool is_underlying(InstrumentId id) const {
        return index_of(id) < slots_.size() &&
               (groups_[index_of(id) / 64].underlyings >> index_of(id) % 64 & 1) != 0;
    }
    // For an underlying. It reads a sixteenth of the memory that slot_of() does.
    [[nodiscard]] Slot own_slot(InstrumentId id) const {
        const Group& group = groups_[index_of(id) / 64];
        return group.first + std::popcount(group.underlyings & ((1ULL << index_of(id) % 64) - 1));
    }
    // For any instrument.
    [[nodiscard]] Slot slot_of(InstrumentId id) const { return slots_[index_of(id)]; }
    [[nodiscard]] std::size_t instruments() const { return slots_.size(); }
    [[nodiscard]] Extent extent() const { return extent_; }

    void prefetch_cells(Slot slot) const {
        for (std::size_t scenario = 0; scenario < scenarios_max; scenario += cache_line_bytes) {
            prefetch_to_read(&cells_[slot][scenario]);
        }
    }

    // It never moves.
    [[nodiscard]] const CellMap& cells(Slot slot) const { return cells_[slot]; }

    [[nodiscard]] StretchScale scale(std::size_t slot) const {
        return {stalenesses_[slot], floors_[slot], far_factors_[slot]};
    }
    // How far the price goes in a stretch of one.
    [[nodiscard]] double stride(Slot slot) const {
        return std::max(std::abs(prices_[slot]), floors_[slot]) / stalenesses_[slot];
    }

private:
    // Of 64 indexes. Slots are given in the order of those.
    struct Group {
        std::uint64_t underlyings = 0;
        Slot first = 0;
    };

    void add_underlying(InstrumentId id, const Contract& contract, Price price);
    [[nodiscard]] float stretch_of(std::size_t slot, float earlier, float distance) const;

    const Model& model_;
    Extent extent_;
    std::vector<Slot> slots_;  // These two are by index, and the rest by slot.
    std::vector<Group> groups_;
    Slab<CellMap> cells_;
    std::vector<std::uint32_t> sectors_;
    Snapshot prices_;
    std::vector<float> floors_;
    std::vector<float> stalenesses_;
    std::vector<float> far_factors_;  // For the part of a move beyond staleness_move_max.
};

}  // namespace headroom::model
