#include "model/run.h"

#include <map>

#include "model/model.h"
#include "model/scenarios.h"

namespace headroom::model {
namespace {

// What one holding loses in each scenario.
class HoldingLosses {
public:
    HoldingLosses(const Holding& holding, const Scenarios& scenarios)
        : cells_(scenarios.cells_of(holding.contract.underlying, holding.contract.sector)) {
        const Contract& contract = holding.contract;
        const double value = value_of(contract, holding.underlying_price);
        for (int cell = 0; cell < cell_count; ++cell) {
            if (cell >= price_levels && !contract.is_option()) {
                by_cell_[cell] = by_cell_[cell - price_levels];  // Volatility is nothing to it.
                continue;
            }
            const Pricer pricer(contract, holding.underlying_price, shock_of(cell));
            by_cell_[cell] = units_of(holding) * (value - pricer.at().value);
        }
    }

    double operator[](std::size_t scenario) const { return by_cell_[cells_[scenario]]; }

private:
    Cells cells_;
    ByCell by_cell_;
};

struct Totals {
    double value = 0;
    ByScenario losses{};

    // Never negative, because one scenario moves nothing.
    [[nodiscard]] double margin() const { return *std::max_element(losses.begin(), losses.end()); }
};

Totals revalue(const Portfolio& portfolio, const Scenarios& scenarios) {
    Totals totals;
    for (const Holding& holding : portfolio.holdings) {
        totals.value += units_of(holding) * value_of(holding.contract, holding.underlying_price);
        const HoldingLosses losses(holding, scenarios);
        for (std::size_t scenario = 0; scenario < scenario_count; ++scenario) {
            totals.losses[scenario] += losses[scenario];
        }
    }
    return totals;
}

Money saturated(Money money) { return std::clamp(money, Money{} - money_max, money_max); }

// Equity and limit. A portfolio too large to count, or with nonsense in it, gets the least limit.
Outcome outcome_of(Money cash, const Totals& totals) {
    const double margin = totals.margin();
    if (!(std::abs(totals.value) < to_double(money_max) && margin < to_double(money_max))) {
        return {.limit = Money{} - money_max};
    }
    const Money equity = saturated(cash + money_below(totals.value));
    return {equity, saturated(equity - money_above(margin))};
}

Outcome run_over(const Portfolio& portfolio, const Scenarios& scenarios) {
    const Totals totals = revalue(portfolio, scenarios);
    Outcome outcome = outcome_of(portfolio.cash, totals);
    if (outcome.limit <= Money{} - money_max) return outcome;
    const double margin = totals.margin();
    for (const double loss : totals.losses) {
        outcome.slack.push_back(float_below(margin - loss));
    }
    outcome.slack.resize(scenarios_max, outcome.slack.front());
    return outcome;
}

const Scenarios& tabulated_scenarios() {
    static const Scenarios scenarios(tabulated_series);
    return scenarios;
}

CellMap tabulated_cells(InstrumentId underlying, std::uint32_t sector) {
    const Cells cells = tabulated_scenarios().cells_of(underlying, sector);
    CellMap map;
    std::fill(std::copy(cells.begin(), cells.end(), map.begin()), map.end(), cells.front());
    return map;
}

}  // namespace

const Model stand_in{tabulated_cells, corner_cells, run_from_tables};

double value_of(const Contract& contract, Price underlying_price) {
    return Pricer(contract, underlying_price).at().value;
}

std::optional<Money> equity_of(const Portfolio& portfolio) {
    double value = 0;
    for (const Holding& holding : portfolio.holdings) {
        value += units_of(holding) * value_of(holding.contract, holding.underlying_price);
    }
    if (!(std::abs(value) < to_double(money_max))) return std::nullopt;
    return saturated(portfolio.cash + money_below(value));
}

Money opening_cash(const Reference& reference, const Account& account) {
    double value = 0;
    for (const Position& position : account.positions) {
        const Contract& contract = reference.contract(position.instrument);
        const Holding holding{.quantity = position.quantity, .contract = contract};
        value += units_of(holding) * value_of(contract, contract.opening_price);
    }
    const auto micros_max = static_cast<double>((cash_max - money_max).micros);
    const double micros = std::clamp(std::floor(value * 1e6), -micros_max, micros_max);
    return account.equity - Money{static_cast<std::int64_t>(micros)};
}

Portfolio opening_portfolio(const Reference& reference, const Account& account) {
    Portfolio portfolio{.cash = opening_cash(reference, account)};
    for (const Position& position : account.positions) {
        const Contract& contract = reference.contract(position.instrument);
        portfolio.holdings.push_back({.instrument = position.instrument,
                                      .quantity = position.quantity,
                                      .underlying_price = contract.opening_price,
                                      .contract = contract});
    }
    return portfolio;
}

Outcome run(const Portfolio& portfolio) {
    std::map<std::uint32_t, Returns> walked;
    const Scenarios scenarios([&](std::uint32_t series) -> const Returns& {
        const auto [entry, is_new] = walked.try_emplace(series);
        if (is_new) entry->second = walk_series(series);
        return entry->second;
    });
    return run_over(portfolio, scenarios);
}

Outcome run_from_tables(const Portfolio& portfolio) {
    return run_over(portfolio, tabulated_scenarios());
}

Money limit_from_tables(const Portfolio& portfolio) {
    return outcome_of(portfolio.cash, revalue(portfolio, tabulated_scenarios())).limit;
}

}  // namespace headroom::model
