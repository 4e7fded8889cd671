// Bounds the limit at moved prices without visiting a scenario.
//
// The limit is a minimum over scenarios of a sum over underlyings, and a fast bound must be a plain
// sum. Giving each underlying its worst cell makes one, but forgets every hedge. So the run also
// works out the true limit for moves of all prices by one common ratio, and the worst cell is taken
// only for the way from there to each underlying's own ratio:
//
//   limit >= limit at the common ratio + sum of the least change, in any cell, on the rest of the
//   way
//
// That holds for any common ratio. bound_at() takes the best of three bounds: with the mean ratio,
// which is exact in a move of the whole market; with 1, which suits a move of a few names; and the
// plain sum of worst cells, which is exact when nothing is hedged.
#include "base/prefetch.h"
#include "model/sensitivity.h"

namespace headroom::model {
namespace {

constexpr Money no_bound = Money{} - money_max;

// A ratio, as a position on the grid.
struct Place {
    explicit Place(double ratio) {
        const double position = (ratio - ratio_at(0)) * (1 / grid_step);
        point = std::min<int>(static_cast<int>(position), grid_points - 2);
        part = position - point;
    }
    [[nodiscard]] double mix(double at_point, double at_next) const {
        return at_point + part * (at_next - at_point);
    }

    int point;
    double part;  // Of the way to the next point.
};

struct Reading {
    double worst_value;
    double least_rise;
    double most_rise;
};

Reading read(const Curve& curve, Place place) {
    const Curve::Point& left = curve.points[place.point];
    const Curve::Point& right = curve.points[place.point + 1];
    return {place.mix(left.worst_value, right.worst_value),
            place.mix(left.least_rise, right.least_rise),
            place.mix(left.most_rise, right.most_rise)};
}

Reading least_of(Reading a, Reading b) {
    return {std::min(a.worst_value, b.worst_value), std::min(a.least_rise, b.least_rise),
            std::min(a.most_rise, b.most_rise)};
}

Reading least_within(const Curve& curve, double ratio, double cover) {
    const Place low(ratio * (1 - cover));
    const Place high(ratio * (1 + cover));
    Reading least = least_of(read(curve, low), read(curve, high));
    for (int point = low.point + 1; point <= high.point; ++point) {
        const Curve::Point& inside = curve.points[point];
        least = least_of(least, {inside.worst_value, inside.least_rise, inside.most_rise});
    }
    return least;
}

// Going up, the least rise is the worst; going down, the most.
double least_change(Reading from, Reading to) {
    return std::min(to.least_rise - from.least_rise, to.most_rise - from.most_rise);
}

// Not finite if the run's price was zero and has moved.
double ratio_of(const Sensitivity& held, std::span<const Price> prices, double scale) {
    const Price price = prices[raw(held.underlying)];
    if (price == held.price) return scale;
    return scale * static_cast<double>(price.micros) / static_cast<double>(held.price.micros);
}

// A scan range is at most 1, so a position's value decides which end of the cover is worse for it.
double worst_ratio(const Sensitivity& held, double ratio, double cover) {
    return ratio * (1 - std::copysign(cover, held.value));
}

// The weighted mean of the ratios. Empty if one of them, with its cover, is beyond the grid.
std::optional<double> mean_ratio(const Outcome& outcome, std::span<const Price> prices,
                                 double cover, double scale) {
    double weights = 0;
    double sum = 0;
    for (const Sensitivity& held : outcome.sensitivities) {
        if (raw(held.underlying) >= prices.size()) return std::nullopt;
        const double ratio = ratio_of(held, prices, scale);
        if (!(std::abs(ratio - 1) + std::abs(ratio * cover) <= grid_reach)) return std::nullopt;
        weights += held.margin;
        sum += held.margin * worst_ratio(held, ratio, cover);
    }
    for (const Curve& curve : outcome.curves) {
        if (curve.sensitivity >= outcome.sensitivities.size()) return std::nullopt;
        weights += curve.weight;
        sum += curve.weight * ratio_of(outcome.sensitivities[curve.sensitivity], prices, scale);
    }
    const double mean = sum / weights;
    return std::abs(mean - 1) <= grid_reach ? mean : 1;
}

}  // namespace

Money bound_at(const Outcome& outcome, std::span<const Price> prices, double cover, double scale) {
    // A ledger goes through thousands of accounts, so their curves are rarely in the cache.
    for (const Curve& curve : outcome.curves) {
        prefetch_to_read(&curve);
        prefetch_to_read(&curve.points[grid_points / 2 - 2]);
        prefetch_to_read(&curve.points[grid_points / 2 + 2]);
    }
    const std::optional<double> mean = mean_ratio(outcome, prices, cover, scale);
    if (!mean || outcome.limit <= no_bound) return no_bound;

    // Each is a bound on the new limit less the run's equity.
    const Place common(*mean);
    const auto& values = outcome.common_values;
    double from_mean = common.mix(values[common.point], values[common.point + 1]);
    double from_run = values[grid_points / 2];
    double unhedged = 0;
    // This run and the one at the new prices both round, in doubles and then to micros.
    double rounding = 4e-6 + 1e-14 * std::abs(to_double(outcome.equity));

    for (const Sensitivity& held : outcome.sensitivities) {
        const double ratio = worst_ratio(held, ratio_of(held, prices, scale), cover);
        from_mean += held.value * (ratio - *mean) - held.margin * std::abs(ratio - *mean);
        from_run += held.value * (ratio - 1) - held.margin * std::abs(ratio - 1);
        unhedged += held.value * (ratio - 1) - held.margin * ratio;
        rounding += 1e-13 * std::abs(held.value);
    }
    for (const Curve& curve : outcome.curves) {
        const double ratio = ratio_of(outcome.sensitivities[curve.sensitivity], prices, scale);
        const Reading least = least_within(curve, ratio, cover);
        const Curve::Point& middle = curve.points[grid_points / 2];
        const Reading centre{middle.worst_value, middle.least_rise, middle.most_rise};
        from_mean += least_change(read(curve, common), least);
        from_run += least_change(centre, least);
        unhedged += least.worst_value;
        rounding += curve.rounding;
    }
    const double gain = std::max({from_mean, from_run, unhedged}) - rounding;
    if (std::isnan(gain)) return no_bound;
    return std::clamp(outcome.equity + money_below(gain), no_bound, money_max);
}

}  // namespace headroom::model
