#include "workload/full.h"

#include <map>

#include "workload/funding.h"

namespace headroom::workload {
namespace {

constexpr std::size_t full_every = 10;
constexpr double full_order_share = 0.25;
constexpr double option_order_share = 0.2;
constexpr int fitting_rounds = 20;
constexpr std::size_t leading_makers = 3;
constexpr double leading_order_share = 0.5;

// Of a style's orders, on average. The rest of an option trader's are hedges.
double option_share_of(Style style) {
    constexpr double traded = 0.9;
    if (style == Style::options) return traded;
    if (style == Style::wholesaler) return traded * wholesale_option_chance;
    return style == Style::small ? 0.1 : 0;
}

// Scales the chosen parts so that `share_of` comes to `wanted` of all orders, if that can be done.
template <class Chosen, class Share>
void fit(std::span<Part> parts, const Chosen& chosen, const Share& share_of, double wanted) {
    double excess = 0;
    double shortfall = 0;
    for (const Part& part : parts) {
        const double over = part.orders * (share_of(part) - wanted);
        chosen(part) ? excess += over : shortfall -= over;
    }
    if (excess <= 0 || shortfall <= 0) return;
    for (Part& part : parts) part.orders *= chosen(part) ? shortfall / excess : 1;
}

double orders_of_all(std::span<const Part> parts) {
    return std::accumulate(parts.begin(), parts.end(), 0.0,
                           [](double sum, const Part& part) { return sum + part.orders; });
}

void scale_to(std::span<Part> parts, double orders) {
    const double scale = orders / orders_of_all(parts);
    for (Part& part : parts) part.orders *= scale;
}

}  // namespace

void fill_a_tenth(std::span<Part> parts) {
    const double orders = orders_of_all(parts);
    for (std::size_t index = 0; index < parts.size(); index += full_every) {
        parts[index].full = true;
        if (parts[index].style == Style::maker) parts[index].style = Style::wholesaler;
    }
    const auto is_full = [](const Part& part) { return part.full; };
    for (int round = 0; round < fitting_rounds; ++round) {
        fit(
            parts, [](const Part& part) { return part.style == Style::options; },
            [](const Part& part) { return option_share_of(part.style); }, option_order_share);
        fit(parts, is_full, is_full, full_order_share);
    }
    scale_to(parts, orders);
}

void let_three_makers_lead(std::span<Part> parts) {
    const double orders = orders_of_all(parts);
    for (Part& part : parts.first(std::min(parts.size(), leading_makers))) {
        if (part.style == Style::maker || part.style == Style::wholesaler)
            part = {Style::wholesaler, 1, /*full=*/true, /*leads=*/true};
    }
    const auto leads = [](const Part& part) { return part.leads; };
    fit(parts, leads, leads, leading_order_share);
    scale_to(parts, orders);
}

std::vector<Position> open_wholesaler(Dice& dice, const DayMarket& market, DayTrader& trader,
                                      double gross_risk) {
    const Listing& listing = market.listing();
    const double stock_chance = dice.between(0.72, 0.9);
    const double series_chance = dice.between(0.1, 0.4);
    trader.names.clear();
    for (std::uint32_t rank = 0; rank < listing.underlyings().size(); ++rank) {
        if (!listing.underlyings()[rank].is_stock || !dice.chance(stock_chance)) continue;
        trader.names.push_back(InstrumentId{rank});
        if (rank >= listing.optioned_count() || !dice.chance(series_chance)) continue;
        const std::uint32_t first = raw(listing.first_option_on(InstrumentId{rank}));
        for (std::uint32_t offset = 0; offset < Listing::options_each; ++offset) {
            trader.options.push_back(InstrumentId{first + offset});
        }
    }
    std::vector<InstrumentId> held = trader.names;
    held.insert(held.end(), trader.options.begin(), trader.options.end());
    std::vector<Position> positions =
        draw_positions(dice, market.reference(), held, gross_risk, 0.5);

    std::map<InstrumentId, double> hedges;
    for (const Position& position : positions) {
        const Contract& contract = market.reference().contract(position.instrument);
        if (!contract.is_option()) continue;
        hedges[contract.underlying] -=
            market.delta(position.instrument, 0) * static_cast<double>(position.quantity);
    }
    for (Position& position : positions) {
        const auto hedge = hedges.find(position.instrument);
        if (hedge != hedges.end()) position.quantity = whole_lots(hedge->second);
    }
    return positions;
}

}  // namespace headroom::workload
