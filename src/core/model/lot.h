// What one lot risks at a price of its underlying: its charge, and its loss in each cell.
//
// A charge is an upper bound on the margin that the lot can add, however it fills, plus the loss
// against the market that its price locks in. It is worked out afresh for each order. That takes a
// few nanoseconds for a stock and about a hundred for an option, which is less than the cache
// misses of a table that kept the results. It is padded only for rounding.
#pragma once

#include <array>

#include "model/losses.h"
#include "protocol/closing.h"

namespace headroom::model {

// No lot is charged less than this part of its underlying's scan range.
inline constexpr double least_loss_part = 0.01;
inline constexpr double staleness_move_max = 0.25;

// How fast charges go stale. If an order was charged C, and its underlying has since moved by the
// fraction m (at most staleness_move_max), then its worst loss, which is what its fill can take
// off the limit, is now at most C x (1 + staleness x m).
inline double staleness(double scan_range) { return (1 + scan_range) / scan_range; }

// What a quote needs of a contract.
struct Specification {
    Specification() = default;
    explicit Specification(const Contract& contract);

    float scan_range = 0;
    float floor = 0;    // See price_floor().
    float opening = 0;  // The size of the underlying's opening price.
    float strike = 0;
    float root_years = 0;
    float part = 1;  // See priced_part().
    InstrumentKind kind = InstrumentKind::stock;

    [[nodiscard]] bool is_option() const { return kind >= InstrumentKind::call; }
};

// The prices that a quote is made at.
struct Mark {
    float underlying = 0;
    float volatility = 0;  // Of an option.

    [[nodiscard]] static Mark of(const Contract& contract, Price underlying_price) {
        return {static_cast<float>(to_double(underlying_price)),
                static_cast<float>(contract.volatility)};
    }
    friend bool operator==(Mark, Mark) = default;
};

// What one side of an instrument risks, for one unit.
struct LotQuote {
    double value = 0;  // The least that it may really be worth for a buy, and the most for a sale.
    double loss = 0;   // The worst loss of trading it at `value`. Always above zero.
};

// How much less than a quote's loss one unit can lose in each cell.
struct alignas(64) RiskArray : std::array<float, cells_max> {};

// A price in a float, and what is worked out from it, is within this part of the true one.
inline constexpr double price_doubt = 0x1p-21;

// So that no order is free: not at a price of zero, and not for a worthless option.
inline double least_loss(const Specification& specification, double size) {
    const double scale = std::max<double>(size, specification.opening);
    return std::max(least_loss_part * specification.scan_range * scale, 1e-6);
}

inline LotQuote linear_quote(const Specification& specification, float price, Side side) {
    const double size = std::abs(price);
    const double doubt = size * price_doubt;
    const double scanned =
        specification.scan_range * std::max<double>(size + doubt, specification.floor);
    return {price - sign_of(side) * doubt, std::max(scanned, least_loss(specification, size))};
}

// For any instrument.
LotQuote quote_of(const Specification& specification, Mark mark, Side side, RiskArray& risks);
// What that adds to one unit's loss in every cell, as an option's value is worked out in floats.
float rounding_of(const Specification& specification, Mark mark);

double value_of(const Specification& specification, Mark mark);
// In every cell, and by far less than a quote's rounding.
bool is_worthless(const Specification& option, Mark mark);

// Always above covered_charge. It saturates at money_max.
inline Money unit_charge(LotQuote quote, double multiplier, Side side, Price price) {
    const double through = (to_double(price) - quote.value) * sign_of(side);
    const double locked_loss = (through + std::abs(through)) / 2;  // Or zero, with no branch.
    return std::max(covered_charge + Money{1},
                    money_above((quote.loss + locked_loss) * multiplier));
}
Money unit_charge(const Contract& contract, Price underlying_price, Side side, Price price);

// What open lots with that charge can lose. They may be cancelled, so they gain nowhere. Lots that
// are negative give the same with its sign turned.
RoughCells losses_of(const RiskArray& risks, double multiplier, Money unit_charge, double lots);

// A little less than one unit of a stock or a future gains at the top of its scan range.
inline double least_range(const Specification& specification, float price) {
    return specification.scan_range * (1 - 0x1p-21) *
           std::max<double>(std::abs(price) * (1 - price_doubt), specification.floor);
}
// The same for a lot, and negative for a sale. It says as much as the lot's RiskArray.
inline float range_of(const Specification& specification, float price, Side side,
                      double multiplier) {
    return static_cast<float>(least_range(specification, price) *
                              (sign_of(side) * multiplier * (1 - 0x1p-22)));
}
RoughCells losses_of(float range, Money unit_charge, double lots);

// What can hurt an order: a move of its underlying, or any change of its volatility.
enum Way : std::uint8_t { fall, rise, swing };
inline constexpr std::array ways{fall, rise, swing};
template <class Amount>
using ByWay = std::array<Amount, ways.size()>;

// The move that hurts it.
inline Way way_of(const Specification& specification, Side side) {
    return (side == Side::buy) != (specification.kind == InstrumentKind::put) ? fall : rise;
}

// The most that a stretch of one adds to an open lot's loss, in any cell. It is the lot's charge,
// or more for an option: a small move can take a bid from no loss to all that it pays.
ByWay<Money> slope_of(const Specification& specification, Mark mark, Side side, double multiplier,
                      Money unit_charge);

// Black's formula in every cell at once. It is most of the work of an option's quote and of its
// slope, and serves both, for either side.
struct OptionValues {
    OptionValues(const Specification& option, Mark mark);

    // As quote_of() and slope_of().
    LotQuote quote(Side side, RiskArray& risks) const;
    [[nodiscard]] ByWay<Money> slope(Side side, double multiplier, Money unit_charge) const;

    RoughCells values;
    RoughCells slopes;  // By the underlying's price before the shock.
    RoughCells bends;   // How much the slope can change within the price's doubt.
    Specification option;
    Mark mark;
};

// The most that open lots' loss, in any cell, has grown since they were quoted.
struct Rise {
    float at = 0;     // The underlying's price then.
    float mild = 0;   // So much for each unit that it moves either way,
    float edge = 0;   // or from this price on
    float steep = 0;  // so much for each unit that it falls. Zero for an option.

    [[nodiscard]] float to(float price) const {
        return std::max(mild * std::abs(price - at), steep * (edge - price));
    }
    [[nodiscard]] float steepest() const { return std::max(mild, std::abs(steep)); }
};
// `units` are lots times their multiplier. A stock's scan range follows the size of its price.
// Beyond the order's own price it also locks in all of the move. An option never moves faster than
// its units do.
inline Rise rise_of(const Specification& specification, float price, Side side, Price limit,
                    double units) {
    const double mild = (specification.scan_range + 2 * price_doubt) * (1 + 2 * price_doubt);
    if (specification.is_option())
        return {price, float_above(units * specification.part * (1 + mild)), price, 0};
    const double sign = sign_of(side);
    const double passive =
        sign * (linear_quote(specification, price, side).value - to_double(limit));
    const double edge = price - sign * 0.999 * std::max(0.0, passive) / (1 + mild);
    return {price, float_above(units * mild), static_cast<float>(edge),
            static_cast<float>(sign * units * (1 + mild))};
}

}  // namespace headroom::model
