#include "ledger/prices/beliefs.h"

#include "model/run.h"

namespace headroom::ledger {
namespace {

using model::Band;
using model::doubted_beyond;
using model::stays_within;

constexpr int market_names_min = 3;
constexpr int jump = 2;  // As a leaning.

}  // namespace

Beliefs::Quote Beliefs::Quote::of(InstrumentId id, const Contract& contract,
                                  std::span<const Price> ticks) {
    return {model::at_tick(contract, ticks[index_of(id)]), ticks[index_of(contract.underlying)]};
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

void Beliefs::add(InstrumentId id, const Contract& contract, Slot slot) {
    figures_.add(id, contract);
    watched_.resize(figures_.size());
    leanings_.resize(std::max<std::size_t>(leanings_.size(), slot + 1));
    Watched& watched = watched_[index_of(id)];
    if (watched.slot) set_leaning(*watched.slot, 0);
    ticked_ -= watched.has_ticked ? 1 : 0;
    watched = {contract.is_option() ? std::nullopt : std::optional(slot)};
}

void Beliefs::set_leaning(Slot slot, int ranges) {
    const int before = std::exchange(leanings_[slot], ranges);
    fallen_ += int{ranges < 0} - int{before < 0};
    risen_ += int{ranges > 0} - int{before > 0};
    jumped_ += int{std::abs(ranges) == jump} - int{std::abs(before) == jump};
}

void Beliefs::follow(std::uint32_t index, Price tick) {
    const std::optional<Slot> slot = watched_[index].slot;
    if (!slot) return;
    const Band& seen = figures_[index].seen;
    const double move = to_double(tick) - seen.centre;
    const int ranges =
        int{std::abs(move) > seen.reach / doubted_beyond} + int{std::abs(move) > seen.reach};
    set_leaning(*slot, move < 0 ? -ranges : ranges);
}

void Beliefs::on_tick(InstrumentId id, Price tick) {
    Watched& watched = watched_[index_of(id)];
    if (watched.slot && !std::exchange(watched.has_ticked, true)) ++ticked_;
    if (figures_.has_seen(index_of(id)) && !figures_[index_of(id)].seen.has(to_double(tick))) {
        watched.has_jumped = true;
    }
    follow(index_of(id), tick);
}

bool Beliefs::is_far(InstrumentId id, const Quote& quote) const {
    const auto is_off = [&](InstrumentId of, double figure) {
        const Band& seen = figures_[index_of(of)].seen;
        return std::abs(figure - seen.centre) > seen.reach / doubted_beyond;
    };
    return is_off(quote.contract.underlying, to_double(quote.price)) ||
           (quote.contract.is_option() && is_off(id, quote.contract.volatility));
}

void Beliefs::on_fill(const Reference& reference, const DropEvent& fill,
                      std::span<const Price> ticks) {
    const InstrumentId id = fill.instrument;
    Quote now = Quote::of(id, reference.contract(id), ticks);
    if (!now.contract.is_option()) now.price = fill.price;
    if (!is_far(id, now)) return;
    const auto distance = [&](const Quote& quote) {
        return std::abs(quote.lot_value() - quote.contract.multiplier * to_double(fill.price));
    };
    if (distance(now) <= distance(before_jump(id, now)))
        watched_[index_of(id)].has_traded_far = true;
}

void Beliefs::age(Instant now, Duration wait, const Reference& reference,
                  std::span<const Price> ticks, bool are_fresh) {
    for (const std::uint32_t index : figures_.age(now, wait, reference, ticks, are_fresh)) {
        follow(index, ticks[index]);
        if (!watched_[index].has_traded_far) continue;
        const InstrumentId id = reference.id_at(index);
        watched_[index].has_traded_far = is_far(id, Quote::of(id, reference.contract(id), ticks));
    }
}

void Beliefs::confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks) {
    for (std::uint32_t index = 0; index < figures_.size(); ++index) {
        const Contract& contract = reference.contract(reference.id_at(index));
        if (index != index_of(id) && contract.underlying != id) continue;
        figures_.confirm(index, contract, ticks[index]);
        follow(index, ticks[index]);
    }
}

bool Beliefs::is_market_wide(double move) const {
    const int names = move < 0 ? fallen_ : risen_;
    return names >= market_names_min && 2 * names >= ticked_;
}

// A run that was already near the doubted figure has left nothing to wait for. One that is far from
// all that this leader has seen is from before a jump that it has missed.
bool Beliefs::doubts_move(InstrumentId id, const Contract& contract, double from, double to) const {
    if (Band::around(contract, from, stays_within).has(to)) return false;
    const std::uint32_t index = index_of(id);
    return figures_[index].doubts(to) ||
           (!figures_.has_lasted(index) && !watched_[index].has_jumped &&
            !Band::around(contract, from, doubted_beyond).has(to));
}

Beliefs::Quote Beliefs::as_run(const Basis& basis, const Holding& holding, Quote now) const {
    const Contract& listed = basis.reference.contract(holding.instrument);
    const Price price = basis.price_of(holding, listed);
    if (doubts_move(listed.underlying, basis.reference.contract(listed.underlying),
                    to_double(price), to_double(now.price))) {
        now.price = price;
    }
    const double volatility = basis.as_run(holding, listed).volatility;
    if (listed.is_option() && now.contract.volatility != volatility &&
        doubts_move(holding.instrument, listed, volatility, now.contract.volatility)) {
        now.contract.volatility = volatility;
    }
    return now;
}

Beliefs::Quote Beliefs::before_jump(InstrumentId id, Quote now) const {
    Contract& contract = now.contract;
    if (const Band& seen = figures_[index_of(contract.underlying)].seen;
        !seen.has(to_double(now.price))) {
        now.price = price_near(seen.centre);
    }
    if (const Band& seen = figures_[index_of(id)].seen;
        contract.is_option() && !seen.has(contract.volatility)) {
        contract.volatility = seen.centre;
    }
    return now;
}

Beliefs::Quote Beliefs::believed(InstrumentId id, Quote quote) const {
    const auto put_back = [&](InstrumentId of, double figure) -> std::optional<double> {
        const auto& belief = figures_[index_of(of)];
        if (!belief.doubts(figure)) return std::nullopt;
        return belief.seen.has(figure) ? belief.stated.centre : belief.seen.centre;
    };
    Contract& contract = quote.contract;
    if (const auto price = put_back(contract.underlying, to_double(quote.price))) {
        quote.price = price_near(*price);
    }
    if (contract.is_option()) {
        contract.volatility = put_back(id, contract.volatility).value_or(contract.volatility);
    }
    return quote;
}

// The last run's lots may be from before a split. Its prices may be too, but then the contracts
// have the new ones, which are an operator's word.
Beliefs::Quote Beliefs::anew(const Basis& basis, const Holding& holding, const Quote& now) const {
    const Contract& contract = basis.reference.contract(holding.instrument);
    const Quote stated{contract, basis.reference.contract(contract.underlying).opening_price};
    const Quote before = believed(holding.instrument, now);
    if (before.is_at(now) || now.is_near(stated, basis.reference)) return now;
    const Quote then = basis.lots_of(holding) == 0
                           ? before
                           : Quote{basis.as_run(holding, contract), holding.run_price};
    return now.is_near(then, basis.reference) ? now : then;
}

// Lots that were traded at the doubted price have gained nothing by it. The books don't say which
// those are, so this is never more than all the fills have gained.
double Beliefs::gain_on_fills(const Basis& basis, std::span<const Price> ticks) const {
    const auto each_fill = [&](auto visit) {
        for (const Holding& holding : basis.book.holdings) {
            const auto lots = static_cast<double>(holding.quantity - basis.lots_of(holding));
            if (lots == 0) continue;
            const InstrumentId id = holding.instrument;
            visit(id, Quote::of(id, basis.reference.contract(id), ticks), lots);
        }
    };
    double by_jumps = 0;
    each_fill([&](InstrumentId id, const Quote& now, double lots) {
        const Quote before = believed(id, now);
        if (!before.is_at(now)) by_jumps += lots * (now.lot_value() - before.lot_value());
    });
    if (!(by_jumps > 0)) return 0;
    double in_all = basis.proceeds();
    each_fill([&](InstrumentId /*id*/, const Quote& now, double lots) {
        in_all += lots * now.lot_value();
    });
    return std::clamp(in_all, 0.0, by_jumps);
}

double Beliefs::gain_by_slopes(std::span<const Slopes::Block> blocks, const float* prices) const {
    double gain = 0;
    for (const Slopes::Block& block : blocks) {
        for (std::size_t lane = 0; lane < Slopes::width; ++lane) {
            const int leaning = leanings_[block.slots[lane]];
            if (std::abs(leaning) != jump || is_market_wide(leaning)) continue;
            const double move = prices[block.slots[lane]] - block.prices[lane];
            gain -= std::min(0.0, move < 0 ? -move * block.falls[lane] : move * block.rises[lane]);
        }
    }
    return gain;
}

}  // namespace headroom::ledger
