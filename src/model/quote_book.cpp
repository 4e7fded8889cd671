#include "model/quote_book.h"

#include "model/run.h"

namespace headroom::model {

void QuoteBook::extend(const Reference& reference, std::span<const Price> prices,
                       std::vector<InstrumentId>& requoted) {
    by_underlying_.resize(reference.instruments().size());
    while (quoted_.size() < reference.instruments().size()) {
        const auto id = static_cast<InstrumentId>(quoted_.size());
        const Contract& contract = reference.contract(id);
        const Price price = prices[raw(contract.underlying)];
        quoted_.push_back({quote_for(contract, price), contract.multiplier});
        by_underlying_[raw(contract.underlying)].push_back(
            {id, price, quote_band(contract), contract});
        staleness_max_ = std::max(staleness_max_, staleness(contract));
        requoted.push_back(id);
    }
}

void QuoteBook::move(InstrumentId underlying, Price price, std::vector<InstrumentId>& requoted) {
    if (raw(underlying) >= by_underlying_.size()) return;
    for (Derived& derived : by_underlying_[raw(underlying)]) {
        if (move_between(derived.quoted_at, price) < derived.band) continue;
        derived.quoted_at = price;
        quoted_[raw(derived.id)].quote = quote_for(derived.contract, price);
        requoted.push_back(derived.id);
    }
}

}  // namespace headroom::model
