#include "model/lot.h"

#include <numbers>

// The C library has vector forms of these, but declares them only under -ffast-math.
#if defined(__x86_64__) && !defined(__clang__)
extern "C" [[gnu::simd("notinbranch")]] float logf(float) noexcept;
extern "C" [[gnu::simd("notinbranch")]] float erff(float) noexcept;
#endif

namespace headroom::model {
namespace {

using Lanes = std::array<float, cells_max>;

constexpr Cell still = cell_of({});
// The lane after the cells prices a seller's worst cell again, after the largest stale move.
constexpr Cell far_lane = cell_count;
// A value in floats is off by less than this part of the price and the strike together.
constexpr float rounding = 1e-6;

constexpr Lanes by_cell(auto value) {
    Lanes lanes{};
    for (int cell = 0; cell < cell_count; ++cell) lanes[cell] = value(shock_of(cell));
    return lanes;
}
alignas(64) constexpr Lanes price_levels = by_cell([](Shock shock) {
    return static_cast<float>(shock.price_level) / price_level_max;
});
alignas(64) constexpr Lanes volatility_levels = by_cell([](Shock shock) {
    return static_cast<float>(shock.volatility_level);
});
alignas(64) constexpr Lanes ordinary = by_cell([](Shock /*shock*/) { return 1.0F; });

void linear_risks(const Specification& specification, float price, Side side, RiskArray& risks) {
    const double size = std::abs(price);
    const double scan_range = specification.scan_range * (1 - 0x1p-21);
    const auto least = static_cast<float>(
        scan_range * std::max<double>(size * (1 - price_doubt), specification.floor));
    const auto sign = static_cast<float>(sign_of(side));
    for (std::size_t cell = 0; cell < cells_max; ++cell) {
        risks[cell] = least * (ordinary[cell] + sign * price_levels[cell]);
    }
}

// Black's formula in every lane at once.
struct Valued {
    Valued(const Specification& option, Mark mark, int dearer);

    alignas(64) Lanes values;
    alignas(64) Lanes slopes;  // By the underlying's price before the shock.
    alignas(64) Lanes bends;   // How much the slope can change within the price's doubt.
};

Valued::Valued(const Specification& option, Mark mark, int dearer) {
    const float price = mark.underlying;
    const float size = std::abs(price);
    const float doubt = size * static_cast<float>(price_doubt);
    const auto shocked = [&](float from, float level) {
        return option.part *
               (from + std::max(std::abs(from), option.floor) * option.scan_range * level);
    };
    const auto deviation_at = [&](float level) {
        return mark.volatility * (1 + float{volatility_shock} * level) * option.root_years;
    };
    alignas(64) Lanes prices;
    alignas(64) Lanes deviations;
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        prices[lane] = shocked(price, price_levels[lane]);
        deviations[lane] = deviation_at(volatility_levels[lane]);
    }
    const auto way = static_cast<float>(dearer);
    prices[far_lane] = shocked(price + way * float{staleness_move_max} * (size + doubt), way);
    deviations[far_lane] = deviation_at(1);

    const float put = option.kind == InstrumentKind::put ? 1 : 0;
    // Near or below a future's floor, a shock doesn't grow with the price as it does above.
    const float kink = price < option.floor + doubt ? 2 * option.scan_range : 0;
    const float strike = std::max(option.strike, 1e-12F);
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        const float positive = std::max(prices[lane], 1e-12F * strike);
        const float deviation = std::max(deviations[lane], 1e-9F);
        const float upper = logf(positive / strike) / deviation + deviation / 2;
        const auto below = [](float deviations) {
            return (1 + erff(std::clamp(deviations * (1 / std::numbers::sqrt2_v<float>), -5.0F,
                                        5.0F))) /
                   2;
        };
        const float delta = below(upper);
        const float call = positive * delta - strike * below(upper - deviation);
        const float forward = prices[lane] - strike;
        values[lane] = std::max(std::max(call, forward), 0.0F) - put * forward;
        const float stretch = option.part * (1 + option.scan_range * price_levels[lane]);
        slopes[lane] = (delta - put) * stretch;
        const float reach = (1 + option.scan_range) * doubt;
        const float turn = 0.4F * reach / (std::max(positive - reach, 1e-30F) * deviation + 1e-30F);
        bends[lane] = std::min(turn, 1.0F) * (1 + option.scan_range) + kink;
    }
}

LotQuote option_quote(const Specification& option, Mark mark, Side side, RiskArray& risks) {
    const int dearer = option.kind == InstrumentKind::put ? -1 : 1;
    const Valued at(option, mark, dearer);
    const float size = std::abs(mark.underlying);
    const float doubt = size * static_cast<float>(price_doubt);
    const float error = rounding_of(option, mark);
    const auto sign = static_cast<float>(sign_of(side));
    alignas(64) Lanes losses;
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        const float unsure =
            std::abs(at.slopes[still] - at.slopes[lane]) + at.bends[still] + at.bends[lane];
        losses[lane] = sign * (at.values[still] - at.values[lane]) + doubt * unsure + error;
    }
    const int against = side == Side::buy ? -1 : 1;
    const Cell worst = cell_of({against * dearer * price_level_max, against});
    const float most = largest_of(
        cells_max, [&](std::size_t lane) { return ordinary[lane] * std::max(losses[lane], 0.0F); });
    // How fast the worst loss can grow, for a move by all of the price.
    const float growth = side == Side::buy ? (std::abs(at.slopes[worst]) + at.bends[worst]) * size
                                           : (at.values[far_lane] - at.values[worst] + error +
                                              2 * doubt * (1 + option.scan_range)) /
                                                 float{staleness_move_max};
    const double keeps_fresh = 1.002 * growth / staleness(option.scan_range);
    const double loss = std::max({double{most}, keeps_fresh, least_loss(option, size)});
    // What is charged only to stay fresh is lost in no cell.
    const float charged = float_below(loss);
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        risks[lane] = ordinary[lane] * (charged - losses[lane]);
    }
    const float unsure = doubt * (std::abs(at.slopes[still]) + at.bends[still]) + error / 2;
    return {at.values[still] - sign * unsure, loss};
}

// How fast one unit's loss can grow in any cell, for each unit that its underlying moves. A value
// is convex. So a buyer's is steepest where it begins to lose, and a seller's at the far end.
double steepest_loss(const Specification& option, Mark mark, Side side, double charge) {
    const int dearer = option.kind == InstrumentKind::put ? -1 : 1;
    const Valued at(option, mark, dearer);
    float steepest = 0;
    if (side == Side::sell) {
        const double distance = std::max(staleness_move_max * std::abs(mark.underlying), 1e-9);
        mark.underlying += static_cast<float>(dearer * distance);
        const Valued far(option, mark, dearer);
        for (int cell = 0; cell < cell_count; ++cell)
            steepest = std::max(steepest, far.values[cell] - at.values[cell]);
        return 1.001 * steepest / distance;
    }
    const double paid = at.values[cell_of({-dearer * price_level_max, -1})] + charge;
    for (int cell = 0; cell < cell_count; ++cell) {
        Shock worse = shock_of(cell);
        worse.price_level =
            std::clamp(worse.price_level - dearer, -price_level_max, price_level_max);
        if (at.values[cell_of(worse)] <= paid)
            steepest = std::max(steepest, std::abs(at.slopes[cell]) + at.bends[cell]);
    }
    return steepest;
}

}  // namespace

Specification::Specification(const Contract& contract)
    : scan_range(float_above(contract.scan_range)),
      floor(float_above(price_floor(contract))),
      opening(static_cast<float>(std::abs(to_double(contract.opening_price)))),
      strike(static_cast<float>(contract.strike)),
      root_years(static_cast<float>(std::sqrt(days_left(contract) / 365))),
      part(static_cast<float>(contract.delivered_part())),
      kind(contract.kind) {}

float rounding_of(const Specification& specification, Mark mark) {
    if (!specification.is_option()) return 0;
    const float size = std::max(std::abs(mark.underlying), specification.floor);
    return rounding * (2 * specification.part * size + specification.strike) *
           (1 + specification.scan_range);
}

LotQuote quote_of(const Specification& specification, Mark mark, Side side, RiskArray& risks) {
    return vectorised([&] {
        if (specification.is_option()) return option_quote(specification, mark, side, risks);
        linear_risks(specification, mark.underlying, side, risks);
        return linear_quote(specification, mark.underlying, side);
    });
}

double value_of(const Specification& specification, Mark mark) {
    if (!specification.is_option()) return mark.underlying;
    return vectorised([&] { return Valued(specification, mark, 1).values[still]; });
}

bool is_worthless(const Specification& option, Mark mark) {
    constexpr double deviations_min = 7;  // It is then worth less than 1e-12 of its strike.
    const double way = option.kind == InstrumentKind::put ? -1 : 1;
    const double scanned = std::max(std::abs(mark.underlying), option.floor) * option.scan_range;
    const double nearest = option.part * (mark.underlying + way * scanned);
    const double deviation = mark.volatility * (1 + volatility_shock) * option.root_years;
    return nearest > 0 &&
           way * std::log(option.strike / nearest) > deviation * (deviations_min + deviation / 2);
}

Money unit_charge(const Contract& contract, Price underlying_price, Side side, Price price) {
    RiskArray risks;
    const LotQuote quote =
        quote_of(Specification(contract), Mark::of(contract, underlying_price), side, risks);
    return unit_charge(quote, contract.multiplier, side, price);
}

RoughCells losses_of(const RiskArray& risks, double multiplier, Money unit_charge, double lots) {
    const auto charge = static_cast<float>(to_double(unit_charge) * (1 + 0x1p-21));
    const auto units = static_cast<float>(multiplier * (1 - 0x1p-22));
    const auto times = static_cast<float>(lots);
    RoughCells losses;
    vectorised([&] {
        for (std::size_t cell = 0; cell < cells_max; ++cell) {
            const float loss = charge - units * risks[cell];
            losses[cell] = times * (loss > 0 ? loss : 0);
        }
    });
    return losses;
}

ByWay<Money> slope_of(const Specification& specification, Mark mark, Side side, double multiplier,
                      Money unit_charge) {
    const bool is_put = specification.kind == InstrumentKind::put;
    const Way way = (side == Side::buy) != is_put ? fall : rise;
    ByWay<Money> slope{};
    slope[way] = unit_charge;
    if (!specification.is_option()) return slope;
    const double steepest = vectorised([&] {
        return steepest_loss(specification, mark, side, to_double(unit_charge) / multiplier);
    });
    const double stride = std::max(std::abs(mark.underlying), specification.floor) /
                          staleness(specification.scan_range);
    const Money steep = money_above(std::min(steepest * stride * multiplier, to_double(money_max)));
    slope[way] = std::max(unit_charge, steep);
    slope[swing] = unit_charge;
    return slope;
}

// A stock's scan range follows the size of its price. Beyond the order's own price it also locks in
// all of the move. An option never moves faster than its units do.
Rise rise_of(const Specification& specification, float price, Side side, Price limit,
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
