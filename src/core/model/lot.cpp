#include "model/lot.h"

#include "model/lane_functions.h"

namespace headroom::model {
namespace {

using Lanes = std::array<float, cells_max>;

// The lanes after the cells price a seller's worst cell again, after the largest stale move.
constexpr Cell far_lane = cell_count;
// A value in floats is off by less than this part of the price and the strike together.
constexpr float rounding = 1e-6;

constexpr Lanes by_cell(auto value) {
    Lanes lanes{};
    for (int cell = 0; cell < cell_count; ++cell) lanes[cell] = value(shock_of(cell));
    return lanes;
}
alignas(64) constexpr Lanes price_moves = by_cell([](Shock shock) {
    return static_cast<float>(shock.price_level) / price_level_max;
});
alignas(64) constexpr Lanes volatility_moves = by_cell([](Shock shock) {
    return static_cast<float>(shock.volatility_level);
});
alignas(64) constexpr Lanes ordinary = by_cell([](Shock /*shock*/) { return 1.0F; });

void linear_risks(const Specification& specification, float price, Side side, RiskArray& risks) {
    const auto least = static_cast<float>(least_range(specification, price));
    const auto sign = static_cast<float>(sign_of(side));
    for (std::size_t cell = 0; cell < cells_max; ++cell) {
        risks[cell] = least * (ordinary[cell] + sign * price_moves[cell]);
    }
}

// The way in which its underlying makes it worth more.
int dearer_way(const Specification& option) { return option.kind == InstrumentKind::put ? -1 : 1; }

void work_out(const Specification option, const Mark mark, OptionValues& at) {
    const int dearer = dearer_way(option);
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
    const auto way = static_cast<float>(dearer);
    const float far_price = shocked(price + way * float{staleness_move_max} * (size + doubt), way);
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        const float moved = shocked(price, price_moves[lane]);
        prices[lane] = ordinary[lane] > 0 ? moved : far_price;
        deviations[lane] = deviation_at(volatility_moves[lane] + (1 - ordinary[lane]));
    }

    const float put = option.kind == InstrumentKind::put ? 1 : 0;
    // Near or below a future's floor, a shock doesn't grow with the price as it does above.
    const float kink = price < option.floor + doubt ? 2 * option.scan_range : 0;
    const float strike = std::max(option.strike, 1e-12F);
    // Each step is a long chain, so it is taken for all lanes before the next, and they overlap.
    alignas(64) std::array<float, 2 * cells_max> chances;
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        const float positive = std::max(prices[lane], 1e-12F * strike);
        const float deviation = deviations[lane] = std::max(deviations[lane], 1e-9F);
        chances[lane] = lane_log(positive / strike) / deviation + deviation / 2;
        chances[cells_max + lane] = chances[lane] - deviation;
    }
    for (float& chance : chances) chance = lane_normal(chance);
    for (std::size_t lane = 0; lane < cells_max; ++lane) {
        const float positive = std::max(prices[lane], 1e-12F * strike);
        const float deviation = deviations[lane];
        const float delta = chances[lane];
        const float call = positive * delta - strike * chances[cells_max + lane];
        const float forward = prices[lane] - strike;
        at.values[lane] = std::max(std::max(call, forward), 0.0F) - put * forward;
        const float stretch = option.part * (1 + option.scan_range * price_moves[lane]);
        at.slopes[lane] = (delta - put) * stretch;
        const float reach = (1 + option.scan_range) * doubt;
        const float turn = 0.4F * reach / (std::max(positive - reach, 1e-30F) * deviation + 1e-30F);
        at.bends[lane] = std::min(turn, 1.0F) * (1 + option.scan_range) + kink;
    }
}

LotQuote option_quote(const OptionValues& at, Side side, RiskArray& risks) {
    const Specification& option = at.option;
    const Mark mark = at.mark;
    const int dearer = dearer_way(option);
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
// is convex. So a seller's is steepest at the far end,
double steepest_for_seller(const OptionValues& at) {
    Mark mark = at.mark;
    const double distance = std::max(staleness_move_max * std::abs(mark.underlying), 1e-9);
    mark.underlying += static_cast<float>(dearer_way(at.option) * distance);
    const OptionValues far(at.option, mark);
    const float steepest = largest_of(cells_max, [&](std::size_t lane) {
        return ordinary[lane] * std::max(far.values[lane] - at.values[lane], 0.0F);
    });
    return 1.001 * steepest / distance;
}

// and a buyer's where it begins to lose.
double steepest_for_buyer(const OptionValues& at, double charge) {
    const int dearer = dearer_way(at.option);
    const float paid = float_above(at.values[cell_of({-dearer * price_level_max, -1})] + charge);
    std::array<float, cells_max + 2> padded{};
    std::ranges::copy(at.values, padded.begin() + 1);
    const float* worse = padded.data() + 1 - dearer;  // By one level of price, if there is one.
    const auto worst_level = static_cast<float>(-dearer);
    return largest_of(cells_max, [&at, worse, worst_level, paid](std::size_t lane) {
        const float own = at.values[lane];
        const float next = worse[lane];
        const float slope = std::abs(at.slopes[lane]) + at.bends[lane];
        const float counted = ordinary[lane] > 0 ? slope : 0.0F;
        return (price_moves[lane] == worst_level ? own : next) <= paid ? counted : 0.0F;
    });
}

// As losses_of(). `gain(cell)` is how much less than its charge a lot loses there.
RoughCells losses_by(auto gain, Money unit_charge, double lots) {
    const auto charge = static_cast<float>(to_double(unit_charge) * (1 + 0x1p-21));
    return vectorised([gain, charge, times = static_cast<float>(lots)] {
        RoughCells losses;
        for (std::size_t cell = 0; cell < cells_max; ++cell) {
            const float loss = charge - gain(cell);
            losses[cell] = times * (loss > 0 ? loss : 0);
        }
        return losses;
    });
}

}  // namespace

Specification::Specification(const Contract& contract)
    : scan_range(float_above(contract.scan_range)),
      floor(float_above(price_floor(contract))),
      opening(static_cast<float>(std::abs(to_double(contract.opening_price)))),
      strike(static_cast<float>(priced_strike(contract))),
      root_years(static_cast<float>(std::sqrt(days_left(contract) / 365))),
      part(static_cast<float>(priced_part(contract))),
      kind(contract.kind) {}

float rounding_of(const Specification& specification, Mark mark) {
    if (!specification.is_option()) return 0;
    const float size = std::max(std::abs(mark.underlying), specification.floor);
    return rounding * (2 * specification.part * size + specification.strike) *
           (1 + specification.scan_range);
}

OptionValues::OptionValues(const Specification& option, Mark mark) : option(option), mark(mark) {
    vectorised([&] { work_out(option, mark, *this); });
}

LotQuote OptionValues::quote(Side side, RiskArray& risks) const {
    return vectorised([&] { return option_quote(*this, side, risks); });
}

ByWay<Money> OptionValues::slope(Side side, double multiplier, Money unit_charge) const {
    const double steepest = side == Side::sell
                                ? steepest_for_seller(*this)
                                : steepest_for_buyer(*this, to_double(unit_charge) / multiplier);
    const double stride =
        std::max(std::abs(mark.underlying), option.floor) / staleness(option.scan_range);
    const Money steep = money_above(std::min(steepest * stride * multiplier, to_double(money_max)));
    ByWay<Money> slope{};
    slope[way_of(option, side)] = std::max(unit_charge, steep);
    slope[swing] = unit_charge;
    return slope;
}

LotQuote quote_of(const Specification& specification, Mark mark, Side side, RiskArray& risks) {
    if (specification.is_option()) return OptionValues(specification, mark).quote(side, risks);
    vectorised([&] { linear_risks(specification, mark.underlying, side, risks); });
    return linear_quote(specification, mark.underlying, side);
}

double value_of(const Specification& specification, Mark mark) {
    if (!specification.is_option()) return mark.underlying;
    return OptionValues(specification, mark).values[still];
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
    const auto units = static_cast<float>(multiplier * (1 - 0x1p-22));
    return losses_by([&risks, units](std::size_t cell) { return units * risks[cell]; }, unit_charge,
                     lots);
}

RoughCells losses_of(float range, Money unit_charge, double lots) {
    const auto gain = [size = std::abs(range),
                       sign = std::copysign(1.0F, range)](std::size_t cell) {
        return size * (ordinary[cell] + sign * price_moves[cell]);
    };
    return losses_by(gain, unit_charge, lots);
}

ByWay<Money> slope_of(const Specification& specification, Mark mark, Side side, double multiplier,
                      Money unit_charge) {
    if (specification.is_option())
        return OptionValues(specification, mark).slope(side, multiplier, unit_charge);
    ByWay<Money> slope{};
    slope[way_of(specification, side)] = unit_charge;
    return slope;
}

}  // namespace headroom::model
