#include "model/own.h"

#include <numeric>

#include "model/cell_values.h"

namespace headroom::model {
namespace {

CellMap worst_cells(InstrumentId /*underlying*/, std::uint32_t /*sector*/) {
    CellMap map;
    map.fill(worst_cell);
    return map;
}

CellMap same_cells(InstrumentId /*underlying*/, std::uint32_t /*sector*/) {
    CellMap map{};
    std::iota(map.begin(), map.begin() + cell_count, 0);
    return map;
}

}  // namespace

const Model own_limit{worst_cells, {}, nullptr, Source::limit};
const Model own_slack{same_cells, corner_cells, nullptr, Source::slack};

const Model& model_of(Source source) {
    if (source == Source::built_in) return stand_in;
    return source == Source::limit ? own_limit : own_slack;
}

RunNames names_of(const Reference& reference, AccountId account, const Portfolio& portfolio) {
    RunNames names{.account = reference.account(account).name};
    for (const Holding& holding : portfolio.holdings) {
        const Instrument& underlying = reference.instrument(holding.contract.underlying);
        names.holdings.push_back({reference.instrument(holding.instrument).symbol,
                                  underlying.symbol, underlying.sector});
    }
    return names;
}

ByCell losses_by_cell(const Portfolio& portfolio) {
    ByCell losses{};
    for (const Holding& holding : portfolio.holdings) {
        CellLosses values{};
        value_by_cell(holding.contract, holding.underlying_price,
                      static_cast<double>(holding.quantity), values);
        for (int cell = 0; cell < cell_count; ++cell) {
            losses[cell] += values[cell_of({})] - values[cell];
        }
    }
    return losses;
}

Result<Outcome> outcome_from(const Figures& figures, const Portfolio& portfolio, Source source) {
    if (!figures.refusal.empty()) return failure("it says {}", figures.refusal);
    const std::optional<Money> equity = equity_of(portfolio);
    if (!equity) return Outcome{.limit = Money{} - money_max};
    const double rounding = 0.01 + 1e-9 * std::abs(to_double(*equity));
    if (!(figures.limit <= to_double(*equity) + rounding)) {
        return failure("its limit of {} is above the equity of {:.2f}", figures.limit,
                       to_double(*equity));
    }
    Outcome outcome{*equity, std::min(*equity, money_below(figures.limit))};
    if (source != Source::slack) return outcome;
    // Taking it for no slack would make a resting sale of a holding look like a deficit.
    if (figures.slack.size() != cell_count) {
        return failure("it has slack for {} scenarios, not {}", figures.slack.size(), cell_count);
    }
    const double margin = to_double(outcome.equity - outcome.limit);
    const ByCell losses = losses_by_cell(portfolio);
    for (int cell = 0; cell < cell_count; ++cell) {
        if (!(figures.slack[cell] >= 0)) return failure("slack {} is negative", cell);
        const double most = std::clamp(margin - losses[cell], 0.0, to_double(money_max));
        outcome.slack.push_back(float_below(std::min(figures.slack[cell], most)));
    }
    outcome.slack.resize(scenarios_max, outcome.slack.front());
    return outcome;
}

}  // namespace headroom::model
