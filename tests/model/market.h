// Seeded instruments and portfolios, for the model's tests and experiments.
#pragma once

#include <random>
#include <set>

#include "model/run.h"

namespace headroom::model {

struct Style {
    const char* name;
    double short_share;
    double option_share;
    bool hedge_options = false;  // Each option comes with a position in its underlying.
};

inline constexpr std::array styles{
    Style{"long", 0, 0},      Style{"short", 1, 0},     Style{"hedged", 0.5, 0},
    Style{"mixed", 0.3, 0.2}, Style{"options", 0.5, 1}, Style{"covered", 0.5, 0.5, true},
};

class Market {
public:
    // An odd market also has negative prices, expired options, and extreme scan ranges that differ
    // between an option and its underlying.
    Market(std::uint64_t seed, std::uint32_t underlyings, bool odd) : random_(seed), odd_(odd) {
        for (std::uint32_t id = 0; id < underlyings; ++id) {
            const Price price = price_near(std::exp(between(1, 7)) * (rarely() ? -1 : 1));
            const bool future = chance(0.1);
            linear_.push_back({.underlying = InstrumentId{id},
                               .kind = future ? InstrumentKind::future : InstrumentKind::stock,
                               .sector = id % 11,
                               .multiplier = future ? 50.0 : 1.0,
                               .scan_range = scan_range(),
                               .opening_price = price});
            prices.push_back(price);
        }
    }

    double between(double low, double high) {
        return std::uniform_real_distribution(low, high)(random_);
    }
    bool chance(double probability) { return between(0, 1) < probability; }

    // Mostly at one end of the range, where a mistake would show.
    double up_to(double most) { return most * std::clamp(between(-2, 2), -1.0, 1.0); }

    Contract contract(bool option) {
        Contract made = linear_[random_() % linear_.size()];
        if (!option) return made;
        made.kind = chance(0.5) ? InstrumentKind::call : InstrumentKind::put;
        made.multiplier = 100;
        made.strike = std::abs(to_double(made.opening_price)) *
                      (rarely() ? between(0.2, 3) : between(0.85, 1.15));
        made.expiry_days = rarely() ? std::floor(between(0, 2)) : between(7, 180);
        made.volatility = rarely() ? std::exp(between(-5, 2.3)) : between(0.15, 0.6);
        if (rarely()) made.scan_range = scan_range();
        return made;
    }

    // About `size` holdings, each on 10,000 to 200,000 worth of its underlying.
    Portfolio portfolio(const Style& style, std::size_t size) {
        Portfolio made{money_below(1e6)};
        std::set<InstrumentId> held;
        const auto add = [&](const Contract& contract) {
            const Holding added = holding(contract, chance(style.short_share));
            if (held.insert(added.instrument).second) made.holdings.push_back(added);
        };
        for (std::size_t count = 0; count < size; ++count) {
            const Contract picked = contract(chance(style.option_share));
            add(picked);
            if (style.hedge_options) add(linear_[raw(picked.underlying)]);
        }
        return made;
    }

    Holding holding(const Contract& contract, bool is_short) {
        const double lot = std::abs(to_double(contract.opening_price)) * contract.multiplier;
        const auto lots = static_cast<Quantity>(std::ceil(1e4 * std::exp(between(0, 3)) / lot));
        return {
            .instrument = contract.is_option() ? InstrumentId{next_option_++} : contract.underlying,
            .quantity = is_short ? -lots : lots,
            .underlying_price = contract.opening_price,
            .contract = contract};
    }

    std::vector<Price> prices;  // At the opening.

private:
    bool rarely() { return odd_ && chance(0.1); }
    double scan_range() {
        return rarely() ? std::min(1.0, std::exp(between(-6, 1))) : between(0.06, 0.2);
    }

    std::mt19937_64 random_;
    bool odd_;
    std::vector<Contract> linear_;
    std::uint32_t next_option_ = 1'000'000;
};

// Rounded towards the old price, so that the move is never more than was asked for.
inline Price moved(Price price, double move) {
    return {price.micros + static_cast<std::int64_t>(static_cast<double>(price.micros) * move)};
}

inline Portfolio at_prices(Portfolio portfolio, std::span<const Price> prices) {
    for (Holding& holding : portfolio.holdings) {
        holding.underlying_price = prices[raw(holding.contract.underlying)];
    }
    return portfolio;
}

}  // namespace headroom::model
