#include "gateway/netting.h"

namespace headroom::gateway {
namespace {

// Of the size of a sum of floats, for each of its terms.
constexpr double netting_error = 0x1p-21;

// For one unit. An option is valued at the market, which takes it further from a cell either way.
model::ByWay<double> slope_of_leg(const model::Specification& specification, model::Mark mark,
                                  Side side, double loss) {
    const double size = std::max(std::abs(mark.underlying), specification.floor);
    const double steepest =
        std::max(1.002 * specification.part * specification.scan_range * size, loss);
    model::ByWay<double> slope{};
    slope[model::way_of(specification, side)] = steepest;
    if (!specification.is_option()) return slope;
    constexpr double density_max = 0.4;
    const double vega = density_max * specification.strike * specification.root_years;
    const double shock = model::volatility_shock;
    return {steepest, steepest, std::max(vega * (2 + shock) * shock * mark.volatility, loss)};
}

}  // namespace

// Where a figure is in doubt, nobody knows what the leg would gain, so that counts for nothing. A
// guess only shifts a stock's or a future's values, and the most that it can do is added instead.
void Netting::add(const Leg& leg) {
    const model::Specification specification = leg.line.specification();
    const double units = leg.lots * leg.line.multiplier();
    model::RiskArray risks;
    const model::LotQuote plain = leg.values != nullptr
                                      ? leg.values->quote(leg.side, risks)
                                      : model::quote_of(specification, leg.mark, leg.side, risks);
    model::LotQuote feared = plain;
    if (leg.guess != 0) feared = with_guess(plain, specification, leg.mark, leg.guess, leg.side);
    if (leg.span.is_jump()) {
        feared.loss = std::max<double>(
            feared.loss, loss_within(specification, leg.mark, leg.span, leg.side, market_price));
    }
    const double shift = sign_of(leg.side) * (plain.value - feared.value);
    const double loss = feared.loss + shift * (1 + specification.scan_range) + leg.discount;
    const bool gains = !leg.span.is_jump() && (leg.guess == 0 || !specification.is_option());
    is_sure_ = is_sure_ && gains && loss == plain.loss;

    model::RoughCells cells;
    model::vectorised([&, most = float_above(loss), least = gains ? -HUGE_VALF : 0.0F,
                       times = static_cast<float>(units)] {
        for (std::size_t cell = 0; cell < model::cells_max; ++cell)
            cells[cell] = times * std::max(most - risks[cell], least);
    });
    model::add(netted_.losses, cells, *leg.line.cells.load(std::memory_order_relaxed));

    const auto slope = slope_of_leg(specification, leg.mark, leg.side, loss);
    for (const model::Way way : model::ways)
        netted_.slope[way] =
            std::min(netted_.slope[way] + money_above(slope[way] * units), money_max);
    netted_.charges =
        std::min(netted_.charges + money_above(to_double(leg.unit_charge) * leg.lots), money_max);
    through_ += sign_of(leg.side) * (to_double(leg.price) - plain.value) * units;
    size_ += 2 * units * slope[model::way_of(specification, leg.side)];
    rounding_ += 2 * units *
                 (model::rounding_of(specification, leg.mark) +
                  2 * model::price_doubt * std::abs(leg.mark.underlying));
}

// A passive spread counts as if at the market, like any order.
void Netting::finish() {
    const double locked = std::max(through_, 0.0);
    const double error = netting_error * (size_ + locked);
    model::RoughLosses& losses = netted_.losses;
    model::for_scenarios([&losses, added = float_above(locked + error)](std::size_t scenario) {
        const float loss = losses[scenario] + added;
        losses[scenario] = loss > 0 ? loss : 0;
    });
    netted_.worst = model::largest_of(scenarios_max, [&](std::size_t s) { return losses[s]; });
    netted_.unproved = is_sure_ ? float_above(rounding_ + 2 * error) : netted_.worst;
}

}  // namespace headroom::gateway
