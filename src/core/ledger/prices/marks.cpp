#include "ledger/prices/marks.h"

#include "ledger/tuning.h"

namespace headroom::ledger {

void Marks::take_in(const Reference& reference, prices::Client& market) {
    const bool is_revised = edition_ != reference.edition();
    for (const InstrumentId id :
         reference.ids_beyond(is_revised ? Extent{} : underlyings_.extent())) {
        const Contract& contract = reference.contract(id);
        if (!contract.is_option()) market.set_opening(id, contract.opening_price);
    }
    extend(reference, market.prices());
    revise(reference);
}

void Marks::extend(const Reference& reference, std::span<const Price> market) {
    const std::vector<InstrumentId> added = underlyings_.extend(reference, market);
    prices_.resize(underlyings_.snapshot().size());
    for (const InstrumentId id : added) {
        if (underlyings_.is_underlying(id))
            prices_[underlyings_.slot_of(id)] = market[index_of(id)];
    }
}

void Marks::revise(const Reference& reference) {
    if (edition_ == reference.edition()) return;
    edition_ = reference.edition();
    underlyings_.revise(reference);
    values = {};
}

void Marks::move(std::span<const Price> market, std::span<const InstrumentId> changed,
                 FeedPlace place) {
    place_ = place;
    for (const InstrumentId id : changed) {
        if (underlyings_.is_underlying(id))
            prices_[underlyings_.slot_of(id)] = market[index_of(id)];
    }
    underlyings_.move(market, changed);
    version_ += changed.empty() ? 0 : 1;
}

int Marks::class_for(double stretch) {
    if (!(stretch > 0)) return 0;
    return std::clamp(classes - 1 + std::ilogb(stretch / tuning::stretch_between_looks_max), 0,
                      classes - 1);
}

// An account may have had its own last look at any prices since its class had. So the class is due
// at half of its stretch.
int Marks::take_due_class() {
    if (std::exchange(looked_at_version_, version_) == version_) return -1;
    int due = classes - 1;
    for (double stretch = tuning::stretch_between_looks_max / 2; due > 0; --due, stretch /= 2) {
        const auto& before = looked_at_[due];
        if (before.size() != prices_.size() || underlyings_.stretch_since(before) > stretch) break;
    }
    std::fill_n(looked_at_.begin() + 1, due, underlyings_.snapshot());
    return due;
}

}  // namespace headroom::ledger
