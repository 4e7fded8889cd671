#include "gateway/price_guard.h"

namespace headroom::gateway {

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    const std::vector<InstrumentId> added = underlyings_.extend(reference, prices);
    for (const InstrumentId id : added) {
        const Contract& contract = reference.contract(id);
        board_.exchanges[index_of(id)] = exchange_of(board_.topology, id, contract);
        InstrumentLine& line = board_.instruments[index_of(id)];
        if (generation_of(id) != 0) {
            line.restricted = ~0U;
            line.own_controls = board_.closable[index_of(id)] = 0;
        }
        board_.values.add(id, contract, prices[index_of(contract.underlying)], cells(id));
        if (!contract.is_option()) add_underlying(id, contract);
        show(id);
    }
    // What the check has kept of a place's last holder goes before the next one can be named.
    if (reference.extent().turns != 0) board_.values.raise_version();
    for (const InstrumentId id : added) {
        board_.instruments[index_of(id)].listing =
            2 * generation_of(id) + (contract(id).is_option() ? 1 : 0);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
}

void PriceGuard::add_underlying(InstrumentId id, const Contract& contract) {
    moments_.add(underlyings_.slot_of(id));
    quiet_.add(underlyings_.slot_of(id), id, contract);
    board_.values.set_guess(id, 0);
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
        const model::Underlyings::Slot slot = underlyings_.slot_of(underlying);
        moments_.on_price(slot);
        if (quiet_.on_price(slot)) set_guess(underlying, 0);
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

void PriceGuard::on_tick(Instant now) {
    moments_.on_tick(now, quiet_.awaits_opening());
    for (const auto [underlying, move] : quiet_.on_tick(now, underlyings_.snapshot())) {
        set_guess(underlying, move);
    }
}

void PriceGuard::set_guess(InstrumentId underlying, float move) {
    board_.values.set_guess(underlying, move);
    publish_quote(underlying);
}

void PriceGuard::publish_quote(InstrumentId id) {
    const model::Quote quote =
        model::widened(quoted(id).quote, contract(id), quoted(id).at, board_.values.guess(id));
    auto& cells = board_.instruments[index_of(id)].quotes;
    cells[raw(Side::buy)].store(quote.buy, std::memory_order_relaxed);
    cells[raw(Side::sell)].store(quote.sell, std::memory_order_relaxed);
}

}  // namespace headroom::gateway
