#include "model/pricing.h"

#include <numbers>

namespace headroom::model {
namespace {

// The standard normal distribution as cubic Hermite pieces, within 1e-10 of std::erfc's.
class NormalTable {
public:
    NormalTable() {
        for (std::size_t index = 0; index < pieces_.size(); ++index) {
            const double left = static_cast<double>(index) * step - reach;
            const double rise = exact(left + step) - exact(left);
            const double left_slope = density(left) * step;
            const double right_slope = density(left + step) * step;
            pieces_[index] = {exact(left), left_slope, 3 * rise - 2 * left_slope - right_slope,
                              left_slope + right_slope - 2 * rise};
        }
    }

    [[nodiscard]] double probability_below(double deviations) const {
        if (!(deviations > -reach)) return 0;
        if (deviations >= reach) return 1;
        const double position = (deviations + reach) / step;
        const int index = static_cast<int>(position);
        const double part = position - index;
        const auto& terms = pieces_[index];
        return terms[0] + part * (terms[1] + part * (terms[2] + part * terms[3]));
    }

private:
    static constexpr double reach = 7;
    static constexpr double step = 1.0 / 64;

    static double exact(double at) { return 0.5 * std::erfc(-at / std::numbers::sqrt2); }
    static double density(double at) {
        return std::exp(-0.5 * at * at) * std::numbers::inv_sqrtpi / std::numbers::sqrt2;
    }

    std::array<std::array<double, 4>, static_cast<std::size_t>(2 * reach / step) + 1> pieces_{};
};

// Black's formula, with no interest. The slope is by the price.
inline Valuation call_value(double price, double strike, double moneyness, double deviation) {
    if (price <= 0 || deviation <= 0) {
        return price > strike ? Valuation{price - strike, 1} : Valuation{};
    }
    static const NormalTable normal;
    const double upper = moneyness / deviation + deviation / 2;
    const double slope = normal.probability_below(upper);
    const double value = price * slope - strike * normal.probability_below(upper - deviation);
    return {std::max({value, price - strike, 0.0}), slope};
}

}  // namespace

Pricer::Pricer(const Contract& contract, Price underlying_price, Shock shock)
    : kind_(contract.kind),
      price_(to_double(underlying_price)),
      floor_(price_floor(contract)),
      move_(contract.scan_range * shock.price_level / price_level_max),
      strike_(priced_strike(contract)),
      part_(priced_part(contract)) {
    if (!contract.is_option()) return;
    const double volatility = contract.volatility * (1 + volatility_shock * shock.volatility_level);
    deviation_ = volatility * std::sqrt(days_left(contract) / 365);
}

inline Valuation Pricer::underlying_at(double ratio) const {
    const double size = std::abs(price_) * ratio;
    return {price_ * ratio + std::max(size, floor_) * move_,
            price_ + (size >= floor_ ? std::abs(price_) * move_ : 0)};
}

inline double Pricer::moneyness_of(Valuation underlying) const {
    return underlying.value > 0 ? std::log(part_ * underlying.value / strike_) : 0;
}

inline Valuation Pricer::option_on(Valuation underlying, double moneyness) const {
    const auto [price, slope] = underlying;
    const Valuation call = call_value(part_ * price, strike_, moneyness, deviation_);
    if (kind_ == InstrumentKind::call) return {call.value, call.slope * part_ * slope};
    return {call.value - (part_ * price - strike_), (call.slope - 1) * part_ * slope};
}

Valuation Pricer::at(double ratio) const {
    const Valuation underlying = underlying_at(ratio);
    if (kind_ < InstrumentKind::call) return underlying;
    return option_on(underlying, moneyness_of(underlying));
}

std::array<Valuation, cell_count> Pricer::by_cell(const Contract& option, Price underlying_price,
                                                  double ratio) {
    Pricer pricer(option, underlying_price);
    const double root_years = std::sqrt(days_left(option) / 365);
    std::array<Valuation, cell_count> cells;
    for (int level = -price_level_max; level <= price_level_max; ++level) {
        pricer.move_ = option.scan_range * level / price_level_max;
        const Valuation underlying = pricer.underlying_at(ratio);
        const double moneyness = pricer.moneyness_of(underlying);
        for (int volatility_level = -1; volatility_level <= 1; ++volatility_level) {
            pricer.deviation_ =
                option.volatility * (1 + volatility_shock * volatility_level) * root_years;
            cells[cell_of({level, volatility_level})] = pricer.option_on(underlying, moneyness);
        }
    }
    return cells;
}

}  // namespace headroom::model
