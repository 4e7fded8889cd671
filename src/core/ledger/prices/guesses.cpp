#include "ledger/prices/guesses.h"

namespace headroom::ledger {

void Guesses::set(Slot slot, float move) {
    if (std::abs(move) <= ignored_[slot]) move = 0;
    const float before = std::exchange(moves_[slot], move);
    if (before == move) return;
    count_ = count_ - (before != 0 ? 1 : 0) + (move != 0 ? 1 : 0);
    ++version_;
}

void Guesses::follow(Instant now, const Reference& reference,
                     const model::Underlyings& underlyings) {
    if (underlyings.extent() != reference.extent()) return;
    if (extent_ != reference.extent()) {
        moves_.resize(underlyings.snapshot().size());
        ignored_.resize(moves_.size());
        for (const InstrumentId id : reference.ids_beyond(extent_)) {
            if (!underlyings.is_underlying(id)) continue;
            const Contract& contract = reference.contract(id);
            const Slot slot = underlyings.slot_of(id);
            names_.add(slot, contract);
            ignored_[slot] = scan_ranges_ignored * static_cast<float>(contract.scan_range);
            set(slot, 0);
        }
        extent_ = reference.extent();
    }
    for (const auto [slot, move] : names_.on_tick(now, underlyings.snapshot())) set(slot, move);
}

}  // namespace headroom::ledger
