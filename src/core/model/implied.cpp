#include "model/implied.h"

#include "model/run.h"

namespace headroom::model {
namespace {

constexpr double volatility_min = 1e-4;
constexpr double volatility_max = 10;
constexpr double half_a_cent = 0.005;

}  // namespace

// The value rises with the volatility, so halving finds it.
std::optional<double> implied_volatility(Contract option, Price underlying_price, Price price) {
    const auto is_dearer_at = [&](double volatility) {
        option.volatility = volatility;
        return price_near(value_of(option, underlying_price)) >= price;
    };
    double low = volatility_min;
    double high = volatility_max;
    if (is_dearer_at(low) || !is_dearer_at(high)) return std::nullopt;
    while (high - low > 1e-6) {
        const double middle = (low + high) / 2;
        (is_dearer_at(middle) ? high : low) = middle;
    }
    return std::round(high * 1e4) / 1e4;
}

double volatility_at_mark(Contract option, Price underlying_price, Price mark) {
    if (const auto implied = implied_volatility(option, underlying_price, mark)) return *implied;
    const double stated = option.volatility;
    option.volatility = volatility_min;
    const double least = value_of(option, underlying_price);
    const auto faint =
        implied_volatility(option, underlying_price, price_near(least + half_a_cent));
    if (!faint) return stated;  // Its value doesn't depend on one.
    return mark > price_near(least) ? volatility_max : std::min(stated, *faint);
}

}  // namespace headroom::model
