// Compares ways to bound an account's limit after a price move, against a new run.
#include <fmt/core.h>

#include <map>

#include "model/market.h"
#include "model/pricing.h"

namespace headroom::model {
namespace {

constexpr int accounts = 1000;

struct Move {
    const char* name;
    double common;
    double scatter;
    std::uint32_t sectors;  // How many of the market's eleven it hits.
};

constexpr std::array moves{Move{"all -5%", -0.05, 0, 11}, Move{"all +5%", 0.05, 0, 11},
                           Move{"each -3 to -7%", -0.05, 0.02, 11},
                           Move{"one sector -10%", -0.1, 0, 1}};

struct Case {
    Portfolio portfolio;
    Outcome outcome;
    std::span<const Price> prices;

    [[nodiscard]] double move_of(const Holding& held) const {
        return move_between(held.underlying_price, prices[raw(held.contract.underlying)]);
    }
};

// Takes four times the largest move off the limit: a fifth of it in a 5% shock.
double flat_haircut(const Case& account) {
    double move = 0;
    for (const Holding& held : account.portfolio.holdings) {
        move = std::max(move, account.move_of(held));
    }
    return to_double(account.outcome.limit) * (1 - 4 * move);
}

// No unit's value in any scenario moves faster than (1 + scan range) times its underlying.
double slope_bound(const Case& account) {
    double bound = to_double(account.outcome.limit);
    for (const Holding& held : account.portfolio.holdings) {
        bound -= std::abs(units_of(held) * to_double(held.underlying_price)) *
                 (1 + held.contract.scan_range) * account.move_of(held);
    }
    return bound;
}

// Each underlying's worst change in any cell. It is worked out at the exact prices, so no grid of
// this kind can do better.
double worst_cell(const Case& account) {
    std::map<InstrumentId, ByCell> changes;
    for (const Holding& held : account.portfolio.holdings) {
        const Price price = account.prices[raw(held.contract.underlying)];
        for (int cell = 0; cell < cell_count; ++cell) {
            const Pricer before(held.contract, held.underlying_price, shock_of(cell));
            const Pricer after(held.contract, price, shock_of(cell));
            changes[held.contract.underlying][cell] +=
                units_of(held) * (after.at().value - before.at().value);
        }
    }
    double bound = to_double(account.outcome.limit);
    for (const auto& [underlying, by_cell] : changes) bound += std::ranges::min(by_cell);
    return bound;
}

double shipped(const Case& account) {
    return to_double(std::min(account.outcome.limit, bound_at(account.outcome, account.prices, 0)));
}

constexpr std::array methods{flat_haircut, slope_bound, worst_cell, shipped};

// Prints the share of the true limit that each method keeps, and how often it is above it.
void compare(const Style& style, const Move& move) {
    Market market(1, 5000, false);
    std::vector<Price> prices = market.prices;
    for (std::size_t id = 0; id < prices.size(); ++id) {
        if (id % 11 >= move.sectors) continue;
        prices[id] = moved(prices[id], move.common + market.between(-1, 1) * move.scatter);
    }
    std::array<double, methods.size()> kept{};
    std::array<int, methods.size()> unsound{};
    double true_total = 0;
    for (int count = 0; count < accounts; ++count) {
        Case account{market.portfolio(style, 25), {}, prices};
        // Equity is twice the margin.
        const Outcome first = run_from_tables(account.portfolio);
        account.portfolio.cash += first.equity - first.limit - first.limit;
        account.outcome = run_from_tables(account.portfolio);
        const auto usable = [&](double limit) {
            return std::clamp(limit, 0.0, to_double(account.outcome.limit));
        };
        const double truth =
            usable(to_double(limit_from_tables(at_prices(account.portfolio, prices))));
        true_total += truth;
        for (std::size_t method = 0; method < methods.size(); ++method) {
            const double bound = usable(methods[method](account));
            kept[method] += std::min(bound, truth);
            unsound[method] += bound > truth + 1e-4 ? 1 : 0;
        }
    }
    fmt::print("| {} | {} |", move.name, style.name);
    for (std::size_t method = 0; method < methods.size(); ++method) {
        fmt::print(" {:.1f}%", 100 * kept[method] / true_total);
        if (unsound[method] > 0) fmt::print(" ({} unsound)", unsound[method]);
        fmt::print(" |");
    }
    fmt::print("\n");
}

}  // namespace
}  // namespace headroom::model

int main() {
    using namespace headroom::model;
    fmt::print("| move | portfolios | flat haircut | slope | worst cell | shipped |\n");
    for (const Move& move : moves) {
        for (const Style& style : styles) compare(style, move);
    }
}
