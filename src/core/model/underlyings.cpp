#include "model/underlyings.h"

#include <bit>

#include "model/charge.h"

namespace headroom::model {

void Underlyings::revise(const Reference& reference) {
    for (std::uint32_t id = 0; id < slots_.size(); ++id) {
        const Contract& contract = reference.contract(InstrumentId{id});
        const Slot slot = slots_[id];
        stalenesses_[slot] = std::max(stalenesses_[slot], static_cast<float>(staleness(contract)));
        floors_[slot] =
            std::min(floors_[slot], static_cast<float>(std::max(price_floor(contract), 1e-6)));
    }
}

void Underlyings::extend(const Reference& reference, std::span<const Price> prices) {
    while (slots_.size() < reference.instruments().size()) {
        const auto id = static_cast<InstrumentId>(slots_.size());
        const Contract& contract = reference.contract(id);
        slots_.push_back(contract.is_option() ? slot_of(contract.underlying)
                                              : static_cast<Slot>(prices_.size()));
        is_underlying_.push_back(!contract.is_option());
        if (!contract.is_option()) {
            cells_.push_back(model_.cells_of(id, contract.sector));
            prices_.push_back(static_cast<float>(to_double(prices[raw(id)])));
            floors_.push_back(static_cast<float>(std::max(price_floor(contract), 1e-6)));
            stalenesses_.push_back(0);
            far_factors_.push_back(0);
        }
        const Slot slot = slots_.back();
        // Infinity times a move of zero would be NaN, which no reach is below.
        const auto finite = static_cast<float>(std::min(staleness(contract), 1e38));
        stalenesses_[slot] = std::max(stalenesses_[slot], finite);
        if (contract.is_option()) far_factors_[slot] = 1 / least_loss_part;
    }
}

void Underlyings::move(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    for (const InstrumentId id : changed) {
        if (is_underlying(id))
            prices_[slot_of(id)] = static_cast<float>(to_double(prices[raw(id)]));
    }
}

// An option's charge allows for a move by a part of the price itself, even below a future's floor.
// But it is never under its least part of the range at the floor.
double Underlyings::stretch_since(const Snapshot& earlier) const {
    return vectorised([&] {
        const auto stretch_of = [&](std::size_t slot) {
            const float size = std::abs(earlier[slot]);
            const float distance = std::abs(prices_[slot] - earlier[slot]);
            const float move = distance / (size > 1e-6F ? size : 1e-6F);
            const float beyond = move - static_cast<float>(staleness_move_max);
            const float by_size = move + far_factors_[slot] * (beyond + std::abs(beyond)) / 2;
            const float at_most =
                (1 + far_factors_[slot]) * distance / (size > floors_[slot] ? size : floors_[slot]);
            return stalenesses_[slot] * (by_size < at_most ? by_size : at_most);
        };
        // Floats that are not negative are in the same order as their bits, whose maximum a
        // compiler may take in any order.
        std::int32_t largest = 0;
        for (std::size_t slot = 0; slot < earlier.size(); ++slot) {
            largest = std::max(largest, std::bit_cast<std::int32_t>(stretch_of(slot)));
        }
        return std::bit_cast<float>(largest);
    });
}

}  // namespace headroom::model
