#include "workload/funding.h"

#include "base/parallel.h"
#include "model/run.h"

namespace headroom::workload {
namespace {

constexpr double holdings_mean = 25;
constexpr std::size_t holdings_max = 200;
constexpr std::size_t hot_names_min = 60;

// Without repeats, so there may be fewer than `count` in a small market.
std::vector<InstrumentId> draw_names(Dice& dice, const Market& market, std::size_t count) {
    std::vector<InstrumentId> names;
    for (std::size_t tries = 0; names.size() < count && tries < 4 * count; ++tries) {
        const InstrumentId name = market.draw_instrument(dice);
        if (std::find(names.begin(), names.end(), name) == names.end()) names.push_back(name);
    }
    return names;
}

// Most portfolios are long, some are short and the rest are hedged.
double draw_long_share(Dice& dice) {
    const double style = dice.fraction();
    if (style < 0.55) return 0.95;
    return style < 0.7 ? 0.1 : 0.5;
}

std::vector<Position> draw_positions(Dice& dice, const Market& market,
                                     std::span<const InstrumentId> names, double gross_risk) {
    const double long_share = draw_long_share(dice);
    std::vector<Position> positions;
    for (const InstrumentId name : names) {
        const Contract& contract = market.contract(name);
        const double risk = gross_risk / static_cast<double>(names.size()) * dice.heavy_tailed(0.8);
        const Quantity lots = std::max<Quantity>(1, std::llround(risk / lot_risk(contract)));
        const bool gains_on_a_rise = dice.chance(long_share);
        const bool bought = gains_on_a_rise != (contract.kind == InstrumentKind::put);
        positions.push_back({.instrument = name, .quantity = bought ? lots : -lots});
    }
    std::sort(positions.begin(), positions.end(),
              [](const Position& a, const Position& b) { return a.instrument < b.instrument; });
    return positions;
}

}  // namespace

Funding::Funding(const Recipe& recipe, const Market& market, const Reference& reference)
    : recipe_(recipe),
      market_(market),
      reference_(reference),
      quotes_(reference.instruments().size()) {
    on_all_cores(quotes_.size(), [&](std::size_t index) {
        const Contract& contract = reference.instruments()[index].contract;
        quotes_[index] = model::quote_for(contract, contract.opening_price);
    });
}

Funding::Charges Funding::sample_charges(Dice& dice, const Trader& trader, int samples) const {
    Charges charges;
    for (int sample = 0; sample < samples; ++sample) {
        const ScheduledOrder order = trader.draw_order(dice, market_, 0);
        const model::Quote& both = quotes_[raw(order.instrument)];
        const model::SideQuote quote = order.side == Side::buy ? both.buy : both.sell;
        const Price price = order.price == market_price ? price_near(quote.mark) : order.price;
        const double multiplier = market_.contract(order.instrument).multiplier;
        const double charge =
            to_double(model::unit_charge(quote, multiplier, order.side, price)) * order.quantity;
        charges.mean += charge / samples;
        charges.mean_square += charge * charge / samples;
    }
    return charges;
}

double Funding::draw_limit(Dice& dice, const Trader& trader, const Appetite& appetite) const {
    const Charges charges = sample_charges(dice, trader, appetite.hot ? 20'000 : 200);
    if (appetite.room == Room::stated) return recipe_.hot_limit_orders * charges.mean;

    const double open = appetite.orders_per_s * trader.lifetime.mean_open_s(recipe_.seconds);
    if (appetite.room == Room::tight) {
        return std::max(0.5, open * dice.between(0.6, 1.1)) * charges.mean;
    }
    // A few cores complete some tens of runs a second, so most accounts see none during the
    // workload, and all their fills stay charged.
    const double held = open + appetite.orders_per_s * trader.fill_chance * recipe_.seconds;
    const double need = (held + 10) * charges.mean + 3 * std::sqrt(held * charges.mean_square);
    return need * dice.spread(1.2, 20);
}

double Funding::margin_of(const Account& account) const {
    const model::Portfolio portfolio = model::opening_portfolio(reference_, account);
    return to_double(account.equity - model::limit_from_tables(portfolio));
}

Account Funding::open_account(Dice& dice, Trader& trader, const Appetite& appetite) const {
    const auto wanted = std::lround(holdings_mean * dice.heavy_tailed(0.8));
    const std::size_t holdings = std::clamp<std::size_t>(wanted, 1, holdings_max);
    trader.names = draw_names(dice, market_,
                              std::max(holdings + holdings / 2, appetite.hot ? hot_names_min : 3));
    const double limit = draw_limit(dice, trader, appetite);

    // The portfolio's risk against the room that is left. Above about 2.5, a 5% fall takes all the
    // room of a long account. The stated limit must hold still, so that portfolio is small.
    double leverage = appetite.room == Room::tight ? dice.spread(0.5, 5) : dice.spread(0.1, 3);
    if (appetite.room == Room::stated) leverage = 0.5;

    Account account;
    const auto held = std::span(trader.names).first(std::min(holdings, trader.names.size()));
    account.positions = draw_positions(dice, market_, held, limit * leverage);
    account.equity = {std::llround((margin_of(account) + limit) * 100) * 10'000};
    return account;
}

}  // namespace headroom::workload
