#include "workload/day_listing.h"

#include "workload/market.h"

namespace headroom::workload {
namespace {

constexpr std::array sectors{"technology", "biotech", "industry", "property",  "banks",  "energy",
                             "metals",     "health",  "retail",   "utilities", "staples"};

struct FutureClass {
    const char* sector;
    double price, multiplier, tick, usual_move, beta, own_move;
};

// The first is the market itself. Even the smallest listing has the first four.
constexpr std::array<FutureClass, 9> future_classes{{
    {"indices", 2100, 50, 0.25, 0.0100, 1, 0.0005},
    {"bonds", 110, 2000, 0.005, 0.00035, -0.015, 0.0005},  // Two years.
    {"currencies", 1.1, 125'000, 0.00005, 0.0060, 0.2, 0.0060},
    {"commodities", 45, 1000, 0.01, 0.0200, 0.7, 0.0170},  // Oil.
    {"bonds", 130, 1000, 0.01, 0.0030, -0.1, 0.0022},      // Ten years.
    {"indices", 4400, 20, 0.25, 0.0120, 0.9, 0.0050},
    {"commodities", 1300, 100, 0.1, 0.0090, -0.25, 0.0065},  // Gold.
    {"currencies", 0.77, 100'000, 0.00005, 0.0055, -0.2, 0.0050},
    {"commodities", 380, 50, 0.25, 0.0170, 0.2, 0.0170},  // Grain.
}};
constexpr std::uint32_t future_every = 16;
constexpr std::uint32_t futures_max = 27;

// An ordinary stock's comes to 11%, a two-year note's to the least and a wild stock's to the most.
double scan_range_for(double usual_move) {
    return std::clamp(std::round(5.5 * usual_move * 1000) / 1000, 0.002, 0.5);
}

double to_tick(double price, double tick) { return std::max(1.0, std::round(price / tick)) * tick; }

Underlying list_stock(Dice& dice, std::uint32_t rank, const Weights& by_sector,
                      Reference& reference) {
    const double smallness = std::log(rank + 30.0);
    const double price = std::max(0.5, std::exp(6.44 - 0.44 * smallness + 0.84 * dice.normal()));
    const double move_bp = std::exp(4.77 + 0.082 * smallness + 0.55 * dice.normal());
    Underlying stock{.usual_move = std::clamp(move_bp, 12.0, 1100.0) / 1e4};
    const bool inverse_fund = dice.chance(0.003);
    const double beta_per_percent = inverse_fund ? -0.65 : 0.47 + 0.2 * dice.normal();
    stock.beta = 100 * stock.usual_move * std::min(beta_per_percent, 0.9);
    // A wild name owes its record partly to a few days of news, which is drawn apart.
    stock.own_move = std::min(stock.usual_move, std::sqrt(0.02 * stock.usual_move));
    if (price < 1) stock.tick = 0.0001;
    if (price > 5 && rank > 1000 && dice.chance(0.2)) stock.tick = 0.05;
    list(reference, {fmt::format("S{:04}", rank),
                     sectors[dice.pick(by_sector)],
                     {.scan_range = scan_range_for(stock.usual_move),
                      .opening_price = price_near(to_tick(price, stock.tick))}});
    return stock;
}

Underlying list_future(Dice& dice, std::uint32_t rank, Reference& reference) {
    const FutureClass& like = future_classes[rank / future_every % future_classes.size()];
    const double price = to_tick(like.price * dice.between(0.9, 1.1), like.tick);
    list(reference, {fmt::format("F{:04}", rank),
                     like.sector,
                     {.kind = InstrumentKind::future,
                      .multiplier = like.multiplier,
                      .scan_range = scan_range_for(like.usual_move),
                      .opening_price = price_near(price)}});
    return {like.usual_move, like.beta, like.own_move, like.tick, 0, false};
}

void list_options(Dice& dice, std::uint32_t rank, const Underlying& terms, Reference& reference) {
    const Instrument underlying = reference.instruments()[rank];
    const double price = to_double(underlying.contract.opening_price);
    for (std::uint32_t number = 0; number < Listing::options_each; ++number) {
        const bool call = number % 2 == 0;
        Instrument option = underlying;
        option.symbol = fmt::format("{}-{}{}", underlying.symbol, call ? 'C' : 'P', number / 2);
        Contract& contract = option.contract;
        contract.kind = call ? InstrumentKind::call : InstrumentKind::put;
        if (terms.is_stock) contract.multiplier = 100;
        const double strike = price * (1 + contract.scan_range * dice.between(-0.8, 0.8));
        contract.strike = to_double(price_near(to_tick(strike, terms.tick)));
        contract.expiry_days = std::round(dice.spread(2, 180));
        const double volatility = terms.usual_move * std::sqrt(252) * dice.between(1, 1.3);
        contract.volatility = std::round(volatility * 1e4) / 1e4;
        list(reference, std::move(option));
    }
}

}  // namespace

Listing::Listing(const Recipe& recipe, Reference& reference) {
    Dice dice(recipe.seed, Stream::instruments);
    const std::uint32_t count = underlying_count(recipe);
    const Weights by_sector(zipf_shares(sectors.size(), 1, 8));
    const std::vector<double> shares = zipf_shares(count, 1, 8);
    std::vector<double> stocks(count);
    std::vector<double> futures(count);
    for (std::uint32_t rank = 0; rank < count; ++rank) {
        const bool future = rank % future_every == 0 && rank / future_every < futures_max;
        underlyings_.push_back(future ? list_future(dice, rank, reference)
                                      : list_stock(dice, rank, by_sector, reference));
        underlyings_.back().tick_share = shares[rank] * dice.heavy_tailed(0.6) * (future ? 3 : 1);
        (future ? futures : stocks)[rank] = shares[rank];
    }
    stocks_ = Weights(stocks);
    futures_ = Weights(futures);
    optioned_ = Weights(shares.begin(), shares.begin() + optioned_count());
    for (std::uint32_t rank = 0; rank < optioned_count(); ++rank) {
        list_options(dice, rank, underlyings_[rank], reference);
    }
}

InstrumentId Listing::first_option_on(InstrumentId underlying) const {
    return InstrumentId{static_cast<std::uint32_t>(underlyings_.size()) +
                        raw(underlying) * options_each};
}

InstrumentId Listing::draw_option(Dice& dice) const {
    const InstrumentId first = first_option_on(InstrumentId{dice.pick(optioned_)});
    return InstrumentId{raw(first) + dice.below(options_each)};
}

}  // namespace headroom::workload
