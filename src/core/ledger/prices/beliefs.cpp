#include "ledger/prices/beliefs.h"

#include "model/run.h"

namespace headroom::ledger {
namespace {

using model::Band;
using model::doubted_beyond;
using model::stays_within;

constexpr int jump = 2;  // As a leaning.
// A belief that wanders stays out of the journal.
constexpr double ranges_unnoted = 0.1;
// For a feed to hear of a stated figure, and publish it.
constexpr Duration stated_for = 2s;

float stated_of(const Contract& contract) {
    return static_cast<float>(model::figure_of(contract, opening_tick(contract)));
}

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
    off_ -= watched.is_off ? 1 : 0;
    breadth_.ticked -= watched.has_ticked ? 1 : 0;
    watched = {contract.is_option() ? std::nullopt : std::optional(slot), stated_of(contract)};
}

void Beliefs::set_leaning(Slot slot, int ranges) {
    const int before = std::exchange(leanings_[slot], ranges);
    if (before == ranges) return;
    const std::pair was_wide{is_market_wide(-1), is_market_wide(1)};
    breadth_.fallen += int{ranges < 0} - int{before < 0};
    breadth_.risen += int{ranges > 0} - int{before > 0};
    jumped_ += int{std::abs(ranges) == jump} - int{std::abs(before) == jump};
    version_ += was_wide != std::pair{is_market_wide(-1), is_market_wide(1)} ? 1 : 0;
}

void Beliefs::follow(std::uint32_t index, Price tick) {
    Watched& watched = watched_[index];
    const bool is_off = (watched.slot || tick > Price{}) && figures_.has_seen(index) &&
                        !figures_[index].seen.has(to_double(tick));
    if (std::exchange(watched.is_off, is_off) != is_off) {
        off_ += is_off ? 1 : -1;
        ++version_;
    }
    const std::optional<float> interim = figures_.interim(index);
    if (std::exchange(watched.interim, interim) != interim) ++version_;
    if (watched.slot && watched.has_ticked)
        set_leaning(*watched.slot, figures_[index].seen.leaning(to_double(tick)));
}

void Beliefs::on_tick(InstrumentId id, Price tick) {
    Watched& watched = watched_[index_of(id)];
    if (watched.slot && !std::exchange(watched.has_ticked, true)) ++breadth_.ticked;
    if (figures_.has_seen(index_of(id)) && !figures_[index_of(id)].seen.has(to_double(tick))) {
        watched.has_jumped = true;
    }
    figures_.see(index_of(id), to_double(tick));
    follow(index_of(id), tick);
}

// An option is noted only once it has left its contract's volatility.
void Beliefs::inherit(const NotedFigures& noted, const Reference& reference,
                      std::span<const Price> ticks) {
    for (std::uint32_t index = 0; index < figures_.size(); ++index) {
        const InstrumentId id = reference.id_at(index);
        const Contract& contract = reference.contract(id);
        const std::optional<float> own = noted.belief_in(id);
        if (!own && !noted.belief_in(contract.underlying)) continue;
        figures_.inherit(index, contract, own.value_or(contract.volatility));
        if (const auto interim = noted.interim_of(id)) figures_.inherit_interim(index, *interim);
        if (ticks[index] != opening_tick(contract)) on_tick(id, ticks[index]);
        follow(index, ticks[index]);
    }
}

Beliefs::Notes Beliefs::age(Instant now, Duration wait, const Reference& reference,
                            std::span<const Price> ticks, bool are_fresh,
                            const NotedFigures& noted) {
    Notes notes;
    for (const std::uint32_t index : figures_.age(now, wait, reference, ticks, are_fresh)) {
        const InstrumentId id = reference.id_at(index);
        const Contract& contract = reference.contract(id);
        Watched& watched = watched_[index];
        if (are_fresh && std::exchange(watched.stated, stated_of(contract)) != stated_of(contract))
            watched.stated_until = now + stated_for;
        if (now < watched.stated_until && are_fresh &&
            Band::around(contract, watched.stated, stays_within)
                .has(model::figure_of(contract, ticks[index]))) {
            figures_.confirm(index, contract, ticks[index]);
        }
        follow(index, ticks[index]);
        if (!are_fresh || !figures_.has_seen(index)) continue;
        std::optional<float> before = noted.belief_in(id);
        if (!before && contract.is_option()) before = contract.volatility;
        // A successor must count a jump from where this leader does.
        const float figure = watched.is_off ? static_cast<float>(figures_.before(
                                                  index, model::figure_of(contract, ticks[index])))
                                            : figures_[index].seen.centre;
        if (!before || !Band::around(contract, *before, ranges_unnoted).has(figure))
            notes.beliefs.figures.push_back({id, figure});
        if (const auto interim = figures_.interim(index); interim != noted.interim_of(id))
            notes.interims.figures.push_back({id, interim.value_or(NAN)});
    }
    return notes;
}

void Beliefs::on_arrived(InstrumentId underlying, const Contract& contract, Price price) {
    figures_.confirm(index_of(underlying), contract, price);
    follow(index_of(underlying), price);
}

void Beliefs::confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks) {
    for (std::uint32_t index = 0; index < figures_.size(); ++index) {
        const Contract& contract = reference.contract(reference.id_at(index));
        if (index != index_of(id) && contract.underlying != id) continue;
        figures_.confirm(index, contract, ticks[index]);
        follow(index, ticks[index]);
    }
}

std::optional<Beliefs::Quote> Beliefs::before_lone_jump(InstrumentId id, const Contract& listed,
                                                        std::span<const Price> ticks,
                                                        Origin origin) const {
    if (off_ == 0 ||
        (!watched_[index_of(id)].is_off && !watched_[index_of(listed.underlying)].is_off)) {
        return std::nullopt;
    }
    const Quote now = Quote::of(id, listed, ticks);
    Quote then = now;
    if (origin == Origin::lasted) {
        then = before_jump(id, now);
        if (!is_lone_jump(listed.underlying, now.price)) then.price = now.price;
    } else {
        const std::optional<float> price = figures_.interim(index_of(listed.underlying));
        if (price && !is_market_wide(to_double(now.price) - *price))
            then.price = price_near(*price);
        const std::optional<float> own = figures_.interim(index_of(id));
        if (own && listed.is_option()) then.contract.volatility = *own;
    }
    return then.is_at(now) ? std::nullopt : std::optional(then);
}

bool Beliefs::is_lone_jump(InstrumentId underlying, Price price) const {
    const Band& seen = figures_[index_of(underlying)].seen;
    return figures_.has_seen(index_of(underlying)) && !seen.has(to_double(price)) &&
           !is_market_wide(to_double(price) - seen.centre);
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
    if (const std::uint32_t index = index_of(contract.underlying);
        !figures_[index].seen.has(to_double(now.price))) {
        now.price = price_near(figures_.before(index, to_double(now.price)));
    }
    if (contract.is_option() && !figures_[index_of(id)].seen.has(contract.volatility)) {
        contract.volatility = figures_.before(index_of(id), contract.volatility);
    }
    return now;
}

Beliefs::Quote Beliefs::believed(InstrumentId id, Quote quote) const {
    const auto put_back = [&](InstrumentId of, double figure) -> std::optional<double> {
        const auto& belief = figures_[index_of(of)];
        if (!belief.doubts(figure)) return std::nullopt;
        return belief.seen.has(figure) ? belief.stated.centre
                                       : figures_.before(index_of(of), figure);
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
