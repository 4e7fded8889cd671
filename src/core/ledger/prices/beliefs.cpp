#include "ledger/prices/beliefs.h"

#include "model/run.h"

namespace headroom::ledger {
namespace {

// In scan ranges, or in the scenarios' shocks of a volatility.
constexpr double doubted_beyond = 2;
constexpr double stays_within = 1;

constexpr std::size_t aged_at_once = 256;
constexpr Duration age_interval = 4ms;

double figure_of(const Contract& contract, Price tick) {
    return contract.is_option() ? model::volatility_of(contract, tick) : to_double(tick);
}

}  // namespace

Beliefs::Band Beliefs::Band::around(const Contract& contract, double centre, double ranges) {
    const double range = contract.is_option() ? model::volatility_shock * centre
                                              : model::scan_size(contract, centre);
    return {static_cast<float>(centre), float_above(ranges * range + 1e-6 * std::abs(centre))};
}

double Beliefs::Quote::lot_value() const {
    return contract.multiplier * model::value_of(contract, price);
}

bool Beliefs::Quote::is_near(const Quote& other, const Reference& reference) const {
    const Contract& underlying = reference.contract(contract.underlying);
    return Band::around(underlying, to_double(other.price), stays_within).has(to_double(price)) &&
           (!contract.is_option() || Band::around(contract, other.contract.volatility, stays_within)
                                         .has(contract.volatility));
}

void Beliefs::add(InstrumentId id, const Contract& contract) {
    const std::size_t index = index_of(id);
    bands_.resize(std::max(bands_.size(), index + 1));
    stays_.resize(bands_.size());
    bands_[index] =
        Band::around(contract, figure_of(contract, opening_tick(contract)), doubted_beyond);
    stays_[index] = {};
}

void Beliefs::age(Instant now, Duration wait, const Reference& reference,
                  std::span<const Price> ticks, bool are_fresh) {
    if (now < age_at_) return;
    age_at_ = now + age_interval;
    for (std::size_t left = std::min(aged_at_once, stays_.size()); left > 0; --left) {
        const auto index = static_cast<std::uint32_t>(next_++ % stays_.size());
        const Contract& contract = reference.contract(reference.id_at(index));
        const double figure = figure_of(contract, ticks[index]);
        Stay& stay = stays_[index];
        if (!are_fresh || stay.since > now || !stay.band.has(figure)) {
            stay = {Band::around(contract, figure, stays_within), now};
        } else if (now - stay.since >= wait) {
            bands_[index] = Band::around(contract, figure, doubted_beyond);
        }
    }
}

void Beliefs::confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks) {
    for (std::uint32_t index = 0; index < bands_.size(); ++index) {
        const Contract& contract = reference.contract(reference.id_at(index));
        if (index != index_of(id) && contract.underlying != id) continue;
        bands_[index] = Band::around(contract, figure_of(contract, ticks[index]), doubted_beyond);
    }
}

Beliefs::Quote Beliefs::quote_of(InstrumentId id, const Contract& contract,
                                 std::span<const Price> ticks) {
    return {model::at_tick(contract, ticks[index_of(id)]), ticks[index_of(contract.underlying)]};
}

bool Beliefs::doubts_any(InstrumentId id, const Contract& contract,
                         std::span<const Price> ticks) const {
    if (doubts(contract.underlying, ticks[index_of(contract.underlying)])) return true;
    return contract.is_option() && ticks[index_of(id)] > Price{} && doubts(id, ticks[index_of(id)]);
}

Beliefs::Quote Beliefs::believed(InstrumentId id, Quote quote) const {
    Contract& contract = quote.contract;
    if (doubts(contract.underlying, quote.price)) {
        quote.price = price_near(bands_[index_of(contract.underlying)].centre);
    }
    if (const Band& band = bands_[index_of(id)];
        contract.is_option() && !band.has(contract.volatility)) {
        contract.volatility = band.centre;
    }
    return quote;
}

// A run that was already near the doubted price has left nothing to wait for.
double Beliefs::gain_on_run(const Basis& basis, std::span<const Price> ticks) const {
    double gain = 0;
    for (const Holding& holding : basis.book.holdings) {
        const Contract& contract = basis.reference.contract(holding.instrument);
        const auto lots = static_cast<double>(basis.lots_of(holding));
        if (lots == 0 || !doubts_any(holding.instrument, contract, ticks)) continue;
        const Quote now = quote_of(holding.instrument, contract, ticks);
        const Quote then{basis.as_run(holding, contract), basis.price_of(holding, contract)};
        if (now.is_near(then, basis.reference)) continue;
        gain += lots * (now.lot_value() - then.lot_value());
    }
    return std::max(gain, 0.0);
}

// Lots that were traded at the doubted price have gained nothing by it. The books don't say which
// those are, so this is never more than all the fills have gained.
double Beliefs::gain_on_fills(const Basis& basis, std::span<const Price> ticks) const {
    const auto each_fill = [&](auto visit) {
        for (const Holding& holding : basis.book.holdings) {
            const auto lots = static_cast<double>(holding.quantity - basis.lots_of(holding));
            if (lots != 0)
                visit(holding.instrument, basis.reference.contract(holding.instrument), lots);
        }
    };
    double by_jumps = 0;
    each_fill([&](InstrumentId id, const Contract& contract, double lots) {
        if (!doubts_any(id, contract, ticks)) return;
        const Quote now = quote_of(id, contract, ticks);
        by_jumps += lots * (now.lot_value() - believed(id, now).lot_value());
    });
    if (!(by_jumps > 0)) return 0;
    double in_all = basis.proceeds();
    each_fill([&](InstrumentId id, const Contract& contract, double lots) {
        in_all += lots * quote_of(id, contract, ticks).lot_value();
    });
    return std::clamp(in_all, 0.0, by_jumps);
}

// The last run's lots may be from before a split. Its prices may be too, but then the contracts
// have the new ones, which are an operator's word.
Beliefs::Worth Beliefs::worth_anew(const Basis& basis, std::span<const Price> ticks) const {
    double equity = to_double(basis.book.cash);
    double gain = 0;
    for (const Holding& holding : basis.book.holdings) {
        if (holding.quantity == 0) continue;
        const InstrumentId id = holding.instrument;
        const Contract& contract = basis.reference.contract(id);
        const auto lots = static_cast<double>(holding.quantity);
        const Quote now = quote_of(id, contract, ticks);
        equity += lots * now.lot_value();
        const Quote stated{contract, basis.reference.contract(contract.underlying).opening_price};
        if (!doubts_any(id, contract, ticks) || now.is_near(stated, basis.reference)) continue;
        const Quote then = basis.lots_of(holding) == 0
                               ? believed(id, now)
                               : Quote{basis.as_run(holding, contract), holding.run_price};
        if (now.is_near(then, basis.reference)) continue;
        gain += lots * (now.lot_value() - then.lot_value());
    }
    return {equity - gain, std::max(gain, 0.0)};
}

}  // namespace headroom::ledger
