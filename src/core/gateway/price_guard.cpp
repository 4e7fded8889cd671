#include "gateway/price_guard.h"

namespace headroom::gateway {

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    const std::vector<InstrumentId> added = underlyings_.extend(reference, prices);
    for (const InstrumentId id : added) {
        const Contract& contract = reference.contract(id);
        InstrumentLine& line = board_.instruments[index_of(id)];
        if (generation_of(id) != 0) {
            line.restricted = ~0U;
            line.own_controls = board_.closable[index_of(id)] = 0;
        }
        board_.values.add(id, contract, prices[index_of(contract.underlying)], cells(id));
        show(id);
    }
    // What the check has kept of a place's last holder goes before the next one can be named.
    if (reference.extent().turns != 0) board_.values.raise_version();
    for (const InstrumentId id : added) {
        board_.instruments[index_of(id)].listing =
            2 * generation_of(id) + (contract(id).is_option() ? 1 : 0);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
    moments_.extend();
}

void PriceGuard::revise(const Reference& reference, std::span<const InstrumentId> instruments) {
    underlyings_.revise(reference);
    for (const InstrumentId id : instruments) {
        board_.values.revise(id, reference.contract(id));
        show(id);
    }
    board_.values.raise_version();
}

void PriceGuard::show(InstrumentId id) {
    board_.instruments[index_of(id)].multiplier = contract(id).multiplier;
    quotes_[index_of(id)] = {};
    if (contract(id).is_option()) return;
    requote(id);
    publish_quote(id);
}

void PriceGuard::on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                           FeedPlace place) {
    if (changed.empty()) return;
    moments_.on_moved(place);
    for (const InstrumentId id : changed) {
        if (index_of(id) < quotes_.size()) prefetch_to_read(&quotes_[index_of(id)]);
    }
    underlyings_.move(prices, changed);
    for (const InstrumentId underlying : changed) {
        if (!underlyings_.is_underlying(underlying)) continue;
        moments_.on_price(underlyings_.slot_of(underlying));
        board_.values.set_price(underlying, prices[index_of(underlying)]);
        if (quoted(underlying).band.holds(model::PriceRange::rounded(prices[index_of(underlying)])))
            continue;
        left_band_.push_back(underlying);
        prefetch_to_read(&contract(underlying));
        prefetch_to_write(&board_.instruments[index_of(underlying)]);
    }
    for (const InstrumentId underlying : left_band_) {
        requote(underlying);
        publish_quote(underlying);
    }
    left_band_.clear();
}

void PriceGuard::publish_quote(InstrumentId id) {
    auto& cells = board_.instruments[index_of(id)].quotes;
    cells[raw(Side::buy)].store(quoted(id).quote.buy, std::memory_order_relaxed);
    cells[raw(Side::sell)].store(quoted(id).quote.sell, std::memory_order_relaxed);
}

}  // namespace headroom::gateway
