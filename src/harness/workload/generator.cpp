#include "workload/generator.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t slot_us = 1000;  // The order rate is level within a slot.
constexpr std::int64_t shift_us = 2'000'000;
constexpr double same_account_chance = 0.3;  // An account's orders come in clusters.

// In a shock the order rate doubles at once, and the extra dies away.
constexpr double surge = 1;
constexpr double surge_decay_us = 1'000'000;

// A log-normal factor for each slot, which forgets its past over `memory` slots.
std::vector<double> wandering(Dice& dice, std::size_t slots, double sigma, double memory) {
    const double kept = std::exp(-1 / memory);
    double level = dice.normal();
    std::vector<double> factors(slots);
    for (double& factor : factors) {
        level = level * kept + std::sqrt(1 - kept * kept) * dice.normal();
        factor = std::exp(sigma * level);
    }
    return factors;
}

// Swells of tens of milliseconds and, about twice a second, a spike as on a piece of news.
std::vector<double> draw_firm_pace(const Recipe& recipe) {
    Dice dice(recipe.seed, Stream::bursts);
    std::vector<double> pace = wandering(dice, (recipe.length_us() - 1) / slot_us + 1, 0.3, 50);
    for (std::size_t slot = 0; slot < pace.size(); ++slot) {
        if (!dice.chance(0.002)) continue;
        const double height = dice.between(2, 5);
        const std::size_t end = std::min(pace.size(), slot + 1 + dice.below(10));
        for (; slot < end; ++slot) pace[slot] *= height;
    }
    return pace;
}

}  // namespace

Generator::Generator(const Recipe& recipe)
    : recipe_(recipe),
      market_(recipe_, reference_),
      firm_(found_firm(recipe_, market_, reference_)),
      firm_pace_(draw_firm_pace(recipe_)) {}

// One gateway's rate in each slot, against its mean rate without the shock.
std::vector<double> Generator::pace_of(Dice& dice) const {
    std::vector<double> pace = wandering(dice, firm_pace_.size(), 0.4, 5);
    for (std::size_t slot = 0; slot < pace.size(); ++slot) pace[slot] *= firm_pace_[slot];
    const double mean =
        std::accumulate(pace.begin(), pace.end(), 0.0) / static_cast<double>(pace.size());
    for (std::size_t slot = 0; slot < pace.size(); ++slot) {
        pace[slot] /= mean;
        const std::int64_t since_us =
            static_cast<std::int64_t>(slot) * slot_us - recipe_.shock_us();
        if (recipe_.has_shock() && since_us >= 0) {
            pace[slot] *= 1 + surge * std::exp(-static_cast<double>(since_us) / surge_decay_us);
        }
    }
    return pace;
}

double Generator::shifting_share(std::uint32_t gateway, std::int64_t time_us) const {
    Dice dice(recipe_.seed, Stream::shifts, time_us / shift_us);
    return zipf_shares(recipe_.gateways, 1)[dice.permutation(recipe_.gateways)[gateway]];
}

void Generator::orders(std::uint32_t gateway, const OrderSink& sink) const {
    Dice dice(recipe_.seed, Stream::orders, gateway);
    const std::vector<Route>& routes = firm_.routes[gateway];
    std::vector<double> rates;
    rates.reserve(routes.size());
    for (const Route& route : routes) rates.push_back(route.orders_per_s);
    const double routed_per_s = std::accumulate(rates.begin(), rates.end(), 0.0);
    const Weights by_rate(rates);
    const std::vector<double> pace = pace_of(dice);

    std::uint32_t route = dice.pick(by_rate);
    double shifting_per_s = 0;
    for (std::int64_t begin_us = 0; begin_us < recipe_.length_us(); begin_us += slot_us) {
        if (begin_us % shift_us == 0) {
            shifting_per_s = firm_.shifting.orders_per_s * shifting_share(gateway, begin_us);
        }
        const double per_s = routed_per_s * pace[begin_us / slot_us] + shifting_per_s;
        const auto end_us = static_cast<double>(std::min(begin_us + slot_us, recipe_.length_us()));
        auto time_us = static_cast<double>(begin_us);
        while ((time_us += dice.exponential() * 1e6 / per_s) < end_us) {
            AccountId account = firm_.shifting.account;
            if (!dice.chance(shifting_per_s / per_s)) {
                if (!dice.chance(same_account_chance)) route = dice.pick(by_rate);
                account = routes[route].account;
            }
            const Trader& trader = firm_.traders[raw(account)];
            sink(gateway, trader.draw_order(dice, market_, static_cast<std::int64_t>(time_us)));
        }
    }
}

}  // namespace headroom::workload
