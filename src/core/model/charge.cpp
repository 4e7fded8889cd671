#include "model/charge.h"

#include "model/pricing.h"
#include "prices/client.h"

namespace headroom::model {
namespace {

// The prices that a quote must be sound for, as ratios to the one that it was made for.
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
    const double reach = (quote_band(contract) + prices::conflation) * 1.002;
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
    const Valuation worst = Pricer(contract, price, {-band.direction * price_level_max, -1}).at();
    return {widest_gap(band, band.cheap_value, band.dear_value, worst), std::abs(worst.slope)};
}

SideRisk seller_risk(const Contract& contract, Price price, const Band& band, Valuation now) {
    const Pricer worst(contract, price, {band.direction * price_level_max, 1});
    const double dear_value = worst.at(band.dear).value;
    const double far = band.dear * (1 + std::copysign(staleness_move_max, band.dear - 1));
    return {widest_gap(band, worst.at(band.cheap).value, dear_value, now),
            (worst.at(far).value - dear_value) / std::abs(far - band.dear)};
}

// So that no order is free: not at a price of zero, and not for a worthless option.
double least_loss(const Contract& contract, Price price) {
    const double scale =
        std::max(std::abs(to_double(price)), std::abs(to_double(contract.opening_price)));
    return std::max(least_loss_part * contract.scan_range * scale, 1e-6);
}

// A stock's reliefs hardly change with its price, so they are made to last.
constexpr double linear_relief_band = 0.01;

// By side and cell: how many scan ranges less than its worst a stock or future loses there.
constexpr auto spared_parts = [] {
    std::array<std::array<float, cells_max>, 2> parts{};
    for (int cell = 0; cell < cell_count; ++cell) {
        const float move = static_cast<float>(shock_of(cell).price_level) / price_level_max;
        parts[raw(Side::buy)][cell] = 1 + move;
        parts[raw(Side::sell)][cell] = 1 - move;
    }
    return parts;
}();

}  // namespace

double quote_band(const Contract& contract) {
    if (contract.is_option()) return 0.005;
    // An order at one end of the band pays for a move to the other. Keep that under 3% of its
    // charge.
    return std::clamp((0.028 * contract.scan_range - prices::conflation) / 2, 0.0002, 0.0015);
}

static Quote linear_quote(const Contract& contract, Price underlying_price) {
    const double price = to_double(underlying_price);
    const double reach = std::abs(price) * (quote_band(contract) + prices::conflation) * 1.002;
    const float loss = float_above(std::max(scan_size(contract, std::abs(price) + reach),
                                            least_loss(contract, underlying_price)));
    return {.buy = {float_below(price - reach), loss}, .sell = {float_above(price + reach), loss}};
}

Quote quote_for(const Contract& contract, Price underlying_price) {
    if (!contract.is_option()) return linear_quote(contract, underlying_price);
    const Pricer unshocked(contract, underlying_price);
    const Band band = band_around(contract, underlying_price, unshocked);
    const auto loss_of = [&](SideRisk risk) {
        const double keeps_fresh = risk.growth * band.top() / staleness(contract);
        const double loss =
            std::max({risk.margin, keeps_fresh, least_loss(contract, underlying_price)});
        return float_above(loss + pricing_error(contract, underlying_price));
    };
    return {.buy = {float_below(band.cheap_value),
                    loss_of(buyer_risk(contract, underlying_price, band))},
            .sell = {float_above(band.dear_value),
                     loss_of(seller_risk(contract, underlying_price, band, unshocked.at()))}};
}

Quote widened(Quote quote, const Contract& contract, Price underlying_price, double move) {
    if (move == 0) return quote;
    const double price = to_double(underlying_price);
    const Quote moved = quote_for(contract, price_near(price + move * std::abs(price)));
    return {
        .buy = {std::min(quote.buy.mark, moved.buy.mark), std::max(quote.buy.loss, moved.buy.loss)},
        .sell = {std::max(quote.sell.mark, moved.sell.mark),
                 std::max(quote.sell.loss, moved.sell.loss)}};
}

Reliefs reliefs_for(const Contract& contract, Price underlying_price, Side side) {
    Reliefs reliefs{.centre = underlying_price, .reach = 0};
    if (!contract.is_option()) {
        reliefs.reach = linear_relief_band;
        const double lowest = to_double(underlying_price) * (1 - 1.5 * linear_relief_band);
        const double range = scan_size(contract, lowest) * contract.multiplier;
        for (std::size_t cell = 0; cell < cells_max; ++cell) {
            reliefs.by_cell[cell] = static_cast<float>(range) * spared_parts[raw(side) & 1][cell];
        }
        return reliefs;
    }
    const Pricer unshocked(contract, underlying_price);
    const Band band = band_around(contract, underlying_price, unshocked);
    const Valuation now = unshocked.at();
    const double worst = quote_for(contract, underlying_price).of(side).loss -
                         pricing_error(contract, underlying_price);
    for (int cell = 0; cell < cell_count; ++cell) {
        const Pricer shocked(contract, underlying_price, shock_of(cell));
        const double loss =
            side == Side::buy
                ? widest_gap(band, band.cheap_value, band.dear_value, shocked.at())
                : widest_gap(band, shocked.at(band.cheap).value, shocked.at(band.dear).value, now);
        reliefs.by_cell[cell] = float_below(std::max(0.0, worst - loss) * contract.multiplier);
    }
    return reliefs;
}

// Prices are turned so that a fall is the order's way of losing. It needs its scan range, which
// grows with the price's size, and whatever the price has fallen below its limit.
LinearHold linear_hold(const Contract& contract, float price, Side side, Price limit, Money least,
                       double spare) {
    const double sign = sign_of(side);
    const double scan = contract.scan_range;
    const double at = sign * price;
    const double bid = sign * to_double(limit);
    const double scanned = scan_size(contract, at);
    const double unsure = std::abs(at) * (prices::conflation + 0x1p-22);
    const double needed = scanned + std::max(0.0, bid - at);
    const Money fair =
        money_above((needed + (1 + scan) * unsure + spare * scanned) * contract.multiplier);
    LinearHold hold{std::max(least, fair), float_below(0.99 * scanned * contract.multiplier)};

    // The size may grow until its scan range has taken all that is left.
    const double left = to_double(hold.unit_charge) / contract.multiplier - needed;
    const double size_max = (scanned + left) / scan;
    const double edge = std::min(at, bid);
    const double beside_growth = (left + scanned - scan_size(contract, edge)) / (1 + scan);
    const double through = edge - (edge >= left ? left : beside_growth);
    const double low = std::min(std::max(through, -size_max) + unsure, at);
    // One that has risen comes down again after a like move back.
    const double back = fair > least && at < bid ? at + 2 * left : size_max;
    const double high = std::max(std::min(back, size_max) - unsure, at);
    hold.low = static_cast<float>(side == Side::buy ? low : -high);
    hold.high = static_cast<float>(side == Side::buy ? high : -low);
    return hold;
}

void linear_losses(Side side, Money unit_charge, float scanned, double lots, CellLosses& losses) {
    const double charge = to_double(unit_charge);
    const auto& parts = spared_parts[raw(side) & 1];
    vectorised([&] {
        for (std::size_t cell = 0; cell < cells_max; ++cell) {
            const double loss = charge - static_cast<double>(scanned) * parts[cell];
            losses[cell] = lots * (loss > 0 ? loss : 0);
        }
    });
}

double staleness(const Contract& contract) {
    return (1 + contract.scan_range) / contract.scan_range;
}

}  // namespace headroom::model
