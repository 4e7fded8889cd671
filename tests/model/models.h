// Two models with one scenario, for what must hold of any model that keeps to model.h.
#pragma once

#include <map>

#include "model/model.h"

namespace headroom::model {

inline CellMap all_in_worst_cell(InstrumentId /*underlying*/, std::uint32_t /*sector*/) {
    CellMap map;
    map.fill(worst_cell);
    return map;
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

}  // namespace headroom::model
