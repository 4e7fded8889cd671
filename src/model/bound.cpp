// Bounds the limit at moved prices without visiting a scenario.
//
// The limit is a minimum over scenarios of a sum over underlyings, and a bound must be a plain sum.
// Taking each underlying's worst cell gives one, but forgets every hedge. So keep a share k of the
// run's own scenario losses together, where they are known to total at most k x margin, and let
// each underlying take its worst cell only for what is left. With x the ratio of its new price to
// the run's, for any k >= 0:
//
//   limit >= equity - k x margin + sum of gain(x, k)
//   gain(x, k) = least over cells of [value at x in the cell - value in the run + k x run's loss]
//
// For a stock or future the gain is value x (x - 1) - own margin x |x - k|. So k = x is exact when
// all prices move alike, and k = 0 is exact when nothing is hedged. bound_at() tries 0, 1 and the
// mean ratio. With options, a Curve has the gain on a grid of x for k = 0 (`alone`) and for k = 1
// (`change`). The gain is concave in k, so mixing the two is sound.
#include "model/bound.h"

#include "model/pricing.h"

namespace headroom::model {
namespace {

constexpr double ratio_min = 1 - grid_reach;
constexpr double grid_step = 2 * grid_reach / (grid_points - 1);

using ByPoint = std::array<double, grid_points>;

// Values at the grid points, low enough that the lines between them never pass above the holding's.
ByPoint lines_under(const Pricer& pricer, double units) {
    std::array<Valuation, grid_points> at;
    for (std::size_t point = 0; point < grid_points; ++point) {
        at[point] = pricer.at(ratio_min + grid_step * static_cast<double>(point));
    }
    ByPoint values;
    for (std::size_t point = 0; point < grid_points; ++point) {
        // A convex value sags under its chord by at most a quarter of the step times the change of
        // slope. A short position bulges above it instead.
        const double before = at[point].slope - at[point == 0 ? 0 : point - 1].slope;
        const double after = at[std::min(point + 1, grid_points - 1)].slope - at[point].slope;
        const double sag = units > 0 ? std::max(before, after) * grid_step / 4 : 0;
        values[point] = units * (at[point].value - sag);
    }
    return values;
}

float float_below(double value) { return static_cast<float>(value - std::abs(value) * 0x1p-23); }

Curve curve_of(std::span<const Holding* const> holdings, std::uint32_t sensitivity) {
    std::array<ByPoint, cell_count> gains{};
    ByCell losses{};
    for (const Holding* holding : holdings) {
        const Contract& contract = holding->contract;
        const double units = units_of(*holding);
        const double value = units * value_of(contract, holding->underlying_price);
        const double error = std::abs(units) * pricing_error(contract, holding->underlying_price);
        for (int cell = 0; cell < cell_count; ++cell) {
            const Pricer pricer(contract, holding->underlying_price, shock_of(cell));
            losses[cell] += value - units * pricer.at().value;
            const ByPoint moved = lines_under(pricer, units);
            for (std::size_t point = 0; point < grid_points; ++point) {
                gains[cell][point] += moved[point] - value - error;
            }
        }
    }
    Curve curve{sensitivity, -float_below(*std::min_element(losses.begin(), losses.end()))};
    for (std::size_t point = 0; point < grid_points; ++point) {
        double alone = HUGE_VAL;
        double change = HUGE_VAL;
        for (int cell = 0; cell < cell_count; ++cell) {
            alone = std::min(alone, gains[cell][point]);
            change = std::min(change, gains[cell][point] + losses[cell]);
        }
        curve.alone[point] = float_below(alone);
        curve.change[point] = float_below(change);
    }
    return curve;
}

void add_underlying(std::span<const Holding* const> holdings, Outcome& outcome) {
    const Holding& first = *holdings.front();
    Sensitivity added{first.contract.underlying, first.contract.sector, first.underlying_price};
    if (holdings.size() == 1 && !first.contract.is_option()) {
        added.value = units_of(first) * to_double(first.underlying_price);
        added.margin = std::abs(added.value) * first.contract.scan_range;
    } else {
        outcome.curves.push_back(curve_of(holdings, outcome.sensitivities.size()));
    }
    outcome.sensitivities.push_back(added);
}

// Not finite if the run's price was zero and has moved.
double ratio_of(const Sensitivity& held, std::span<const Price> prices) {
    const Price price = prices[raw(held.underlying)];
    if (price == held.price) return 1;
    return static_cast<double>(price.micros) / static_cast<double>(held.price.micros);
}

// A scan range is at most 1, so a position's value decides which end of the cover is worse for it.
double worst_ratio(const Sensitivity& held, double ratio, double cover) {
    return ratio * (1 - std::copysign(cover, held.value));
}

// A range of ratios as a range of positions on the grid.
class GridRange {
public:
    GridRange(double ratio, double cover)
        : low_(place(ratio * (1 - cover))), high_(place(ratio * (1 + cover))) {}

    [[nodiscard]] double least(const std::array<float, grid_points>& gains) const {
        double least = std::min(low_.read(gains), high_.read(gains));
        for (int point = low_.point + 1; point <= high_.point; ++point) {
            least = std::min<double>(least, gains[point]);
        }
        return least;
    }

private:
    struct Place {
        int point;
        double part;  // Of the way to the next point.

        [[nodiscard]] double read(const std::array<float, grid_points>& gains) const {
            return gains[point] * (1 - part) + gains[point + 1] * part;
        }
    };

    static Place place(double ratio) {
        const double position = (ratio - ratio_min) * (1 / grid_step);
        const int point = std::min<int>(static_cast<int>(position), grid_points - 2);
        return {point, position - point};
    }

    Place low_;
    Place high_;
};

struct CurveTotals {
    double alone = 0;
    double change = 0;
    double best_gain = 0;

    [[nodiscard]] double gain(double share) const {
        return share <= 1 ? alone + share * (change - alone) : change - (share - 1) * best_gain;
    }
};

}  // namespace

void add_sensitivities(const Portfolio& portfolio, Outcome& outcome) {
    std::vector<const Holding*> sorted;
    for (const Holding& holding : portfolio.holdings) {
        if (holding.quantity != 0) sorted.push_back(&holding);
    }
    const auto by_underlying = [](const Holding* a, const Holding* b) {
        return a->contract.underlying < b->contract.underlying;
    };
    std::stable_sort(sorted.begin(), sorted.end(), by_underlying);
    for (auto first = sorted.begin(); first != sorted.end();) {
        const auto last = std::upper_bound(first, sorted.end(), *first, by_underlying);
        add_underlying({first, last}, outcome);
        first = last;
    }
}

Money bound_at(const Outcome& outcome, std::span<const Price> prices, double cover) {
    constexpr Money no_bound = Money{} - money_max;
    // A saturated run has lost the margin that the formula needs.
    if (outcome.limit <= no_bound) return no_bound;

    double value_gain = 0;
    double own_margins = 0;
    double moved_margins = 0;
    double margin_changes = 0;
    for (const Sensitivity& held : outcome.sensitivities) {
        if (raw(held.underlying) >= prices.size()) return no_bound;
        const double ratio = ratio_of(held, prices);
        if (!(std::abs(ratio - 1) + std::abs(ratio * cover) <= grid_reach)) return no_bound;
        const double worst = worst_ratio(held, ratio, cover);
        value_gain += held.value * (worst - 1);
        own_margins += held.margin;
        moved_margins += held.margin * worst;
        margin_changes += held.margin * std::abs(worst - 1);
    }
    CurveTotals curves;
    for (const Curve& curve : outcome.curves) {
        if (curve.sensitivity >= outcome.sensitivities.size()) return no_bound;
        const GridRange range(ratio_of(outcome.sensitivities[curve.sensitivity], prices), cover);
        curves.alone += range.least(curve.alone);
        curves.change += range.least(curve.change);
        curves.best_gain += curve.best_gain;
    }
    const double mean_ratio = own_margins > 0 ? moved_margins / own_margins : 1;
    double margin_spread = 0;
    for (const Sensitivity& held : outcome.sensitivities) {
        const double worst = worst_ratio(held, ratio_of(held, prices), cover);
        margin_spread += held.margin * std::abs(worst - mean_ratio);
    }

    const double margin = to_double(outcome.equity - outcome.limit);
    const auto gain_with = [&](double share, double left_over) {
        return value_gain + (1 - share) * margin - left_over + curves.gain(share);
    };
    const double gain = std::max({gain_with(0, moved_margins), gain_with(1, margin_changes),
                                  gain_with(mean_ratio, margin_spread)});
    // This run and the one at the new prices both round, in doubles and then to micros.
    const double rounding = 4e-6 + 1e-11 * (own_margins + std::abs(to_double(outcome.equity)));
    if (!(gain - rounding < 0)) return std::isnan(gain) ? no_bound : outcome.limit;
    return std::max(no_bound, outcome.limit + money_below(gain - rounding));
}

}  // namespace headroom::model
