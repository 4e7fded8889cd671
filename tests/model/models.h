// Other models than the stand-in, for what must hold of any model that keeps to model.h.
#pragma once

#include <map>

#include "model/own.h"

namespace headroom::model {

inline CellMap all_in_worst_cell(InstrumentId underlying, std::uint32_t sector) {
    return own_limit.cells_of(underlying, sector);
}

// The stand-in's margin with no slack, so that orders' charges simply add up.
inline constexpr Model adding_charges{all_in_worst_cell, {}, [](const Portfolio& portfolio) {
                                          Outcome outcome = run_from_tables(portfolio);
                                          outcome.slack.clear();
                                          return outcome;
                                      }};

// The root of the sum of the squares of each underlying's own margin. It is sub-additive, but no
// set of scenarios gives it.
inline Outcome run_by_squares(const Portfolio& portfolio) {
    std::map<InstrumentId, Portfolio> parts;
    for (const Holding& each : portfolio.holdings) {
        parts[each.contract.underlying].holdings.push_back(each);
    }
    double margin = 0;
    for (const auto& [underlying, part] : parts) {
        const Outcome alone = run_from_tables(part);
        margin = std::hypot(margin, to_double(alone.equity - alone.limit));
    }
    const Money equity = run_from_tables(portfolio).equity;
    return {equity, equity - money_above(margin)};
}

inline constexpr Model by_squares{all_in_worst_cell, {}, run_by_squares};

// As a firm's program that adds up each underlying's worst loss.
template <Source source>
Outcome run_apart(const Portfolio& portfolio) {
    std::map<std::string, Portfolio> parts;
    RunNames names;
    for (const Holding& each : portfolio.holdings) {
        names.holdings.push_back({.underlying = std::to_string(raw(each.contract.underlying))});
        parts[names.holdings.back().underlying].holdings.push_back(each);
    }
    Figures figures{to_double(equity_of(portfolio).value_or(Money{}))};
    for (const auto& [name, part] : parts) {
        figures.limit -= std::ranges::max(losses_by_cell(part));
        figures.groups->push_back({{name}, std::vector<double>(cell_count, 1e300)});
    }
    return outcome_from(figures, portfolio, source, names).value();
}

inline constexpr Model by_groups{all_in_worst_cell, {}, run_apart<Source::groups>, Source::groups};
inline constexpr Model by_limit{all_in_worst_cell, {}, run_apart<Source::limit>, Source::limit};

// As a firm's program that scans the whole portfolio in 16 of the cells, and gives slack.
inline Outcome run_together(const Portfolio& portfolio) {
    const ByCell losses = losses_by_cell(portfolio);
    double margin = 0;
    for (int cell = 0; cell < cell_count; ++cell) {
        const Shock shock = shock_of(cell);
        if (shock.price_level * shock.volatility_level != 0)
            margin = std::max(margin, losses[cell]);
    }
    const Figures figures{to_double(equity_of(portfolio).value_or(Money{})) - margin,
                          std::vector<double>(cell_count, 1e300)};
    return outcome_from(figures, portfolio, Source::slack).value();
}

inline constexpr Model together{[](InstrumentId underlying, std::uint32_t sector) {
                                    return own_slack.cells_of(underlying, sector);
                                },
                                corner_cells, run_together};

}  // namespace headroom::model
