// An option's value is curved, so what holds at the grid points need not hold between them. Each
// option is therefore replaced, in each cell, by straight lines that lie under it. Everything else
// is worked out from those lines, and a minimum of lines never sags between two points.
#include "model/sensitivity.h"

namespace headroom::model {
namespace {

using ByPoint = std::array<double, grid_points>;
using Holdings = std::span<const Holding* const>;

// Values at the grid points, low enough that the lines between them never pass above the holding's.
ByPoint lines_under(const Pricer& pricer, double units) {
    std::array<Valuation, grid_points> at;
    for (std::size_t point = 0; point < grid_points; ++point) {
        at[point] = pricer.at(ratio_at(point));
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

// All holdings on one underlying together, by cell.
struct Surface {
    std::array<ByPoint, cell_count> gains{};  // On their value in the run.
    ByCell losses{};                          // At the run's price, exactly.
};

Surface surface_of(Holdings holdings) {
    Surface surface;
    for (const Holding* holding : holdings) {
        const Contract& contract = holding->contract;
        const double units = units_of(*holding);
        const double value = units * value_of(contract, holding->underlying_price);
        const double error = std::abs(units) * pricing_error(contract, holding->underlying_price);
        for (int cell = 0; cell < cell_count; ++cell) {
            const Pricer pricer(contract, holding->underlying_price, shock_of(cell));
            surface.losses[cell] += value - units * pricer.at().value;
            const ByPoint moved = lines_under(pricer, units);
            for (std::size_t point = 0; point < grid_points; ++point) {
                surface.gains[cell][point] += moved[point] - value - error;
            }
        }
    }
    return surface;
}

Curve curve_of(const Surface& surface, std::uint32_t sensitivity) {
    Curve curve{sensitivity};
    double least_rise = 0;
    double most_rise = 0;
    for (std::size_t point = 0; point < grid_points; ++point) {
        double worst_value = HUGE_VAL;
        double least = HUGE_VAL;
        double most = -HUGE_VAL;
        for (const ByPoint& gains : surface.gains) {
            const double rise = gains[point] - gains[point == 0 ? 0 : point - 1];
            worst_value = std::min(worst_value, gains[point]);
            least = std::min(least, rise);
            most = std::max(most, rise);
        }
        least_rise += least;
        most_rise += most;
        curve.points[point] = {static_cast<float>(worst_value), static_cast<float>(least_rise),
                               static_cast<float>(most_rise)};
        const double size =
            std::max({std::abs(worst_value), std::abs(least_rise), std::abs(most_rise)});
        curve.rounding = std::max(curve.rounding, static_cast<float>(size * 0x1p-22));
        // On the scale of a stock's margin, which is half the spread of its slopes.
        if (point == grid_points / 2) curve.weight = (most - least) / grid_step / 2;
    }
    return curve;
}

// Gathers each scenario's value when every price moves by the same ratio. It begins as if all
// holdings were stocks, whose losses just scale, and then puts each surface in its place.
class CommonMove {
public:
    explicit CommonMove(const ByScenario& losses) : gains_(scenario_count) {
        for (std::size_t scenario = 0; scenario < scenario_count; ++scenario) {
            for (std::size_t point = 0; point < grid_points; ++point) {
                gains_[scenario][point] = -ratio_at(point) * losses[scenario];
            }
        }
    }

    void add_linear(double value) { linear_value_ += value; }

    void add_surface(Surface surface, const Cells& cells) {
        for (int cell = 0; cell < cell_count; ++cell) {
            for (std::size_t point = 0; point < grid_points; ++point) {
                surface.gains[cell][point] += ratio_at(point) * surface.losses[cell];
            }
        }
        for (std::size_t scenario = 0; scenario < scenario_count; ++scenario) {
            for (std::size_t point = 0; point < grid_points; ++point) {
                gains_[scenario][point] += surface.gains[cells[scenario]][point];
            }
        }
    }

    [[nodiscard]] ByPoint worst() const {
        ByPoint worst = gains_.front();
        for (const ByPoint& gains : gains_) {
            for (std::size_t point = 0; point < grid_points; ++point) {
                worst[point] = std::min(worst[point], gains[point]);
            }
        }
        for (std::size_t point = 0; point < grid_points; ++point) {
            worst[point] += linear_value_ * (ratio_at(point) - 1);
        }
        return worst;
    }

private:
    std::vector<ByPoint> gains_;
    double linear_value_ = 0;
};

void add_underlying(Holdings holdings, const Scenarios& scenarios, CommonMove& common,
                    Outcome& outcome) {
    const Holding& first = *holdings.front();
    Sensitivity added{first.contract.underlying, first.contract.sector, first.underlying_price};
    if (holdings.size() == 1 && !first.contract.is_option()) {
        added.value = units_of(first) * to_double(first.underlying_price);
        added.margin = std::abs(added.value) * first.contract.scan_range;
        common.add_linear(added.value);
    } else {
        const Surface surface = surface_of(holdings);
        outcome.curves.push_back(curve_of(surface, outcome.sensitivities.size()));
        common.add_surface(surface, scenarios.cells_of(added.underlying, added.sector));
    }
    outcome.sensitivities.push_back(added);
}

}  // namespace

void add_sensitivities(const Portfolio& portfolio, const Scenarios& scenarios,
                       const ByScenario& losses, Outcome& outcome) {
    std::vector<const Holding*> sorted;
    for (const Holding& holding : portfolio.holdings) {
        if (holding.quantity != 0) sorted.push_back(&holding);
    }
    const auto by_underlying = [](const Holding* a, const Holding* b) {
        return a->contract.underlying < b->contract.underlying;
    };
    std::stable_sort(sorted.begin(), sorted.end(), by_underlying);
    CommonMove common(losses);
    for (auto first = sorted.begin(); first != sorted.end();) {
        const auto last = std::upper_bound(first, sorted.end(), *first, by_underlying);
        add_underlying({first, last}, scenarios, common, outcome);
        first = last;
    }
    outcome.common_values = common.worst();
}

}  // namespace headroom::model
