#include "ledger/prices/sudden_gains.h"

#include "ledger/prices/doubted_room.h"

namespace headroom::ledger {
namespace {

// Of one lot. The last two give the figure to count from, out of the last that lasted and the
// present.
double gain_of(InstrumentId id, const Quote& now, const Doubts& doubts, auto counted_price,
               auto counted_volatility) {
    const auto [price, volatility] = QuoteDoubt::of(id, now, doubts, Grade::sudden);
    if (price.grade != Grade::sudden && volatility.grade != Grade::sudden) return 0;
    Quote then = now;
    if (price.grade == Grade::sudden)
        then.price = price_near(counted_price(price.span.lasted, to_double(now.price)));
    if (volatility.grade == Grade::sudden) {
        then.contract.volatility =
            counted_volatility(volatility.span.lasted, now.contract.volatility);
    }
    return now.lot_value() - then.lot_value();
}

double whole(double lasted, double /*now*/) { return lasted; }

// The part of a move that a run has seen is no news.
auto since_run(double seen) {
    return [seen](double lasted, double now) {
        return std::clamp(seen, std::min(lasted, now), std::max(lasted, now));
    };
}

}  // namespace

// Lots that were traded after the move have gained nothing by it. The books don't say which those
// are, so this is never more than all the fills have gained.
double sudden_gain_on_fills(const Basis& basis, const Doubts& doubts,
                            std::span<const Price> ticks) {
    const auto sum_over_fills = [&](auto per_lot) {
        double sum = 0;
        for (const Holding& holding : basis.book.holdings) {
            const auto lots = static_cast<double>(holding.quantity - basis.lots_of(holding));
            if (lots == 0) continue;
            const InstrumentId id = holding.instrument;
            sum += lots * per_lot(id, Quote::of(id, basis.reference.contract(id), ticks));
        }
        return sum;
    };
    const double by_moves = sum_over_fills(
        [&](InstrumentId id, const Quote& now) { return gain_of(id, now, doubts, whole, whole); });
    if (!(by_moves > 0)) return 0;
    const double worth =
        sum_over_fills([](InstrumentId /*id*/, const Quote& now) { return now.lot_value(); });
    return std::clamp(basis.proceeds() + worth, 0.0, by_moves);
}

double sudden_gain_on_run(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks) {
    double gain = 0;
    for (const Holding& holding : basis.book.holdings) {
        const auto lots = static_cast<double>(basis.lots_of(holding));
        if (lots == 0) continue;
        const InstrumentId id = holding.instrument;
        const Contract& listed = basis.reference.contract(id);
        gain += lots * gain_of(id, Quote::of(id, listed, ticks), doubts,
                               since_run(to_double(basis.price_of(holding, listed))),
                               since_run(basis.as_run(holding, listed).volatility));
    }
    return gain;
}

}  // namespace headroom::ledger
