#include "gateway/price_guard.h"

namespace headroom::gateway {

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    const std::size_t known = underlyings_.instruments();
    underlyings_.extend(reference, prices);
    for (std::size_t index = known; index < underlyings_.instruments(); ++index) {
        const auto id = static_cast<InstrumentId>(index);
        const Contract& contract = reference.contract(id);
        board_.instruments[index].multiplier = contract.multiplier;
        board_.instruments[index].is_option = contract.is_option();
        board_.values.add(id, contract, prices[raw(contract.underlying)], cells(id));
        if (contract.is_option()) continue;
        requote(id);
        publish_quote(id);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
    moments_.extend();
}

void PriceGuard::revise(const Reference& reference, std::span<const InstrumentId> instruments) {
    underlyings_.revise(reference);
    for (const InstrumentId id : instruments) {
        const Contract& contract = reference.contract(id);
        board_.instruments[raw(id)].multiplier = contract.multiplier;
        board_.values.revise(id, contract);
        quotes_[raw(id)] = {};
        if (contract.is_option()) continue;
        requote(id);
        publish_quote(id);
    }
    board_.values.set_edition(reference.edition());
}

void PriceGuard::on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                           FeedPlace place) {
    if (changed.empty()) return;
    moments_.on_moved(place);
    for (const InstrumentId id : changed) {
        if (raw(id) < quotes_.size()) prefetch_to_read(&quotes_[raw(id)]);
    }
    underlyings_.move(prices, changed);
    for (const InstrumentId underlying : changed) {
        if (!underlyings_.is_underlying(underlying)) continue;
        moments_.on_price(underlyings_.slot_of(underlying));
        board_.values.set_price(underlying, prices[raw(underlying)]);
        if (quoted(underlying).band.holds(model::PriceRange::rounded(prices[raw(underlying)])))
            continue;
        left_band_.push_back(underlying);
        prefetch_to_read(&contract(underlying));
        prefetch_to_write(&board_.instruments[raw(underlying)]);
    }
    for (const InstrumentId underlying : left_band_) {
        requote(underlying);
        publish_quote(underlying);
    }
    left_band_.clear();
}

void PriceGuard::publish_quote(InstrumentId id) {
    auto& cells = board_.instruments[raw(id)].quotes;
    cells[raw(Side::buy)].store(quoted(id).quote.buy, std::memory_order_relaxed);
    cells[raw(Side::sell)].store(quoted(id).quote.sell, std::memory_order_relaxed);
}

}  // namespace headroom::gateway
