#include "model/underlyings.h"

#include "model/charge.h"

namespace headroom::model {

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
        stalenesses_[slot] = std::max(stalenesses_[slot], static_cast<float>(staleness(contract)));
        if (contract.is_option()) far_factors_[slot] = 1 / least_loss_part;
    }
}

// An option's charge allows for a move by a part of the price itself, even below a future's floor.
// But it is never under its least part of the range at the floor.
float Underlyings::stretch(std::size_t slot, float from) const {
    const float distance = std::abs(prices_[slot] - from);
    const float move = distance / std::max(std::abs(from), 1e-6F);
    const float beyond = std::max(move - static_cast<float>(staleness_move_max), 0.0F);
    const float at_most =
        (1 + far_factors_[slot]) * distance / std::max(std::abs(from), floors_[slot]);
    return stalenesses_[slot] * std::min(move + far_factors_[slot] * beyond, at_most);
}

double Underlyings::move(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    float largest = 0;
    for (const InstrumentId id : changed) {
        if (!is_underlying(id)) continue;
        const Slot slot = slots_[raw(id)];
        const auto price = static_cast<float>(to_double(prices[raw(id)]));
        largest = std::max(largest, stretch(slot, std::exchange(prices_[slot], price)));
    }
    return largest;
}

double Underlyings::stretch_since(const Snapshot& earlier) const {
    float largest = 0;
    for (std::size_t slot = 0; slot < earlier.size(); ++slot) {
        largest = std::max(largest, stretch(slot, earlier[slot]));
    }
    return largest;
}

}  // namespace headroom::model
