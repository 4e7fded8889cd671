#include "workload/rough_charge.h"

#include "model/lot.h"
#include "model/pricing.h"

namespace headroom::workload {
namespace {

using model::Pricer;
using model::Valuation;

constexpr double band_spare = 0.0004;

double quote_band(const Contract& contract) {
    if (contract.is_option()) return 0.005;
    // An order at one end of the band pays for a move to the other. Keep that under 3% of its
    // charge.
    return std::clamp((0.028 * contract.scan_range - band_spare) / 2, 0.0002, 0.0015);
}

// The prices that a quote covers, as ratios to the one that it was made for.
struct Band {
    double cheap = 1;  // The end where the instrument is worth least.
    double dear = 1;
    double cheap_value = 0;
    double dear_value = 0;
    int direction = 1;  // Which way the underlying moves to make the instrument dearer.

    [[nodiscard]] double top() const { return std::max(cheap, dear); }
};

struct SideRisk {
    double margin = 0;  // The most that one unit needs anywhere in the band.
    double growth = 0;  // How much its worst loss can grow, for each unit of move beyond the band.
};

Band band_around(const Contract& contract, Price price, const Pricer& unshocked) {
    // The last factor pays for compounding the two moves.
    const double reach = (quote_band(contract) + band_spare) * 1.002;
    const int direction = contract.kind == InstrumentKind::put ? -1 : 1;
    const double to_dear = price < Price{} ? -direction * reach : direction * reach;
    return {1 - to_dear, 1 + to_dear, unshocked.at(1 - to_dear).value,
            unshocked.at(1 + to_dear).value, direction};
}

// Margin is one convex function less another. The first lies under its chord and the second over
// its tangent, so two straight lines bound it, and only the band's ends need to be tried.
double widest_gap(const Band& band, double cheap_value, double dear_value, Valuation lower) {
    return std::max(cheap_value - lower.slope * (band.cheap - 1),
                    dear_value - lower.slope * (band.dear - 1)) -
           lower.value;
}

SideRisk buyer_risk(const Contract& contract, Price price, const Band& band) {
    const Valuation worst =
        Pricer(contract, price, {-band.direction * model::price_level_max, -1}).at();
    return {widest_gap(band, band.cheap_value, band.dear_value, worst), std::abs(worst.slope)};
}

SideRisk seller_risk(const Contract& contract, Price price, const Band& band, Valuation now) {
    const Pricer worst(contract, price, {band.direction * model::price_level_max, 1});
    const double dear_value = worst.at(band.dear).value;
    const double far = band.dear * (1 + std::copysign(model::staleness_move_max, band.dear - 1));
    return {widest_gap(band, worst.at(band.cheap).value, dear_value, now),
            (worst.at(far).value - dear_value) / std::abs(far - band.dear)};
}

// So that no order is free: not at a price of zero, and not for a worthless option.
double least_loss(const Contract& contract, Price price) {
    const double scale =
        std::max(std::abs(to_double(price)), std::abs(to_double(contract.opening_price)));
    return std::max(model::least_loss_part * contract.scan_range * scale, 1e-6);
}

RoughQuote linear_quote(const Contract& contract, Price underlying_price) {
    const double price = to_double(underlying_price);
    const double reach = std::abs(price) * (quote_band(contract) + band_spare) * 1.002;
    const float loss = float_above(std::max(model::scan_size(contract, std::abs(price) + reach),
                                            least_loss(contract, underlying_price)));
    return {.buy = {float_below(price - reach), loss}, .sell = {float_above(price + reach), loss}};
}

}  // namespace

RoughQuote rough_quote(const Contract& contract, Price underlying_price) {
    if (!contract.is_option()) return linear_quote(contract, underlying_price);
    const Pricer unshocked(contract, underlying_price);
    const Band band = band_around(contract, underlying_price, unshocked);
    const auto loss_of = [&](SideRisk risk) {
        const double keeps_fresh = risk.growth * band.top() / model::staleness(contract.scan_range);
        const double loss =
            std::max({risk.margin, keeps_fresh, least_loss(contract, underlying_price)});
        return float_above(loss + model::pricing_error(contract, underlying_price));
    };
    return {.buy = {float_below(band.cheap_value),
                    loss_of(buyer_risk(contract, underlying_price, band))},
            .sell = {float_above(band.dear_value),
                     loss_of(seller_risk(contract, underlying_price, band, unshocked.at()))}};
}

}  // namespace headroom::workload
