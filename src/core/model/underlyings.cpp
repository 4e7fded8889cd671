#include "model/underlyings.h"

#include "base/invariant.h"

namespace headroom::model {

void Underlyings::revise(const Reference& reference, std::span<const InstrumentId> revised) {
    for (const InstrumentId id : revised) {
        if (index_of(id) >= slots_.size() || !reference.is_listed(id)) continue;
        const Contract contract = reference.contract(id);
        const Slot slot = slot_of(id);
        if (std::exchange(sectors_[slot], contract.sector) != contract.sector) {
            cells_[slot] = model_.cells_of(contract.underlying, contract.sector);
        }
        stalenesses_[slot] =
            std::max(stalenesses_[slot], static_cast<float>(staleness(contract.scan_range)));
        floors_[slot] =
            std::min(floors_[slot], static_cast<float>(std::max(price_floor(contract), 1e-6)));
    }
}

// One that takes another's place takes its slot too.
void Underlyings::add_underlying(InstrumentId id, const Contract& contract, Price price) {
    if (!is_underlying(id)) {
        Group& group = groups_[index_of(id) / 64];
        slots_[index_of(id)] = static_cast<Slot>(prices_.size());
        if (group.underlyings == 0) group.first = slot_of(id);
        group.underlyings |= 1ULL << index_of(id) % 64;
        INVARIANT(own_slot(id) == slot_of(id));
        INVARIANT(cells_.take() == slot_of(id));
        sectors_.emplace_back();
        for (auto* each : {&prices_, &floors_, &stalenesses_, &far_factors_}) each->push_back(0);
    }
    const Slot slot = slot_of(id);
    cells_[slot] = model_.cells_of(id, contract.sector);
    sectors_[slot] = contract.sector;
    prices_[slot] = static_cast<float>(to_double(price));
    floors_[slot] = static_cast<float>(std::max(price_floor(contract), 1e-6));
    stalenesses_[slot] = far_factors_[slot] = 0;
}

std::vector<InstrumentId> Underlyings::extend(const Reference& reference,
                                              std::span<const Price> prices) {
    const Extent known = std::exchange(extent_, reference.extent());
    std::vector<InstrumentId> added = reference.ids_beyond(known);
    std::erase_if(added, [&](InstrumentId id) {
        return index_of(id) < known.instruments && !reference.is_listed(id);
    });
    slots_.resize(extent_.instruments);
    groups_.resize(extent_.instruments / 64 + 1);
    for (const InstrumentId id : added) {
        const Contract& contract = reference.contract(id);
        if (!contract.is_option()) add_underlying(id, contract, prices[index_of(id)]);
        const Slot slot = slots_[index_of(id)] = slot_of(contract.underlying);
        // Infinity times a move of zero would be NaN, which no reach is below.
        const auto finite = static_cast<float>(std::min(staleness(contract.scan_range), 1e38));
        stalenesses_[slot] = std::max(stalenesses_[slot], finite);
        if (contract.is_option()) far_factors_[slot] = 1 / least_loss_part;
    }
    return added;
}

void Underlyings::move(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    for (const InstrumentId id : changed) {
        if (is_underlying(id)) move(own_slot(id), prices[index_of(id)]);
    }
}

inline float Underlyings::stretch_of(std::size_t slot, float earlier, float distance) const {
    return scale(slot).of(std::abs(earlier), distance);
}

double Underlyings::stretch_since(std::span<const float> earlier) const {
    return largest_of(earlier.size(), [&](std::size_t slot) {
        return stretch_of(slot, earlier[slot], std::abs(prices_[slot] - earlier[slot]));
    });
}

double Underlyings::stretch_since(std::span<const float> earlier, Way way) const {
    const float sign = way == rise ? 1 : -1;
    return largest_of(earlier.size(), [&, sign](std::size_t slot) {
        const float gone = sign * (prices_[slot] - earlier[slot]);
        return stretch_of(slot, earlier[slot], (gone + std::abs(gone)) / 2);
    });
}

}  // namespace headroom::model
