#include "ledger/prices/marks.h"

namespace headroom::ledger {

void Marks::extend(const Reference& reference, std::span<const Price> market) {
    const std::size_t known = underlyings_.instruments();
    underlyings_.extend(reference, market);
    for (std::size_t id = known; id < underlyings_.instruments(); ++id) {
        if (underlyings_.is_underlying(static_cast<InstrumentId>(id)))
            prices_.push_back(market[id]);
    }
}

void Marks::move(std::span<const Price> market, std::span<const InstrumentId> changed,
                 FeedPlace place) {
    place_ = place;
    for (const InstrumentId id : changed) {
        if (underlyings_.is_underlying(id)) prices_[underlyings_.slot_of(id)] = market[raw(id)];
    }
    // Every account is due after a stretch of one, so a larger one need not be told apart.
    odometer_ += std::min(underlyings_.move(market, changed), 1.0);
}

}  // namespace headroom::ledger
