#include "ledger/limits/outcomes.h"

#include "model/groups.h"

namespace headroom::ledger {
namespace {

constexpr Money least = Money{} - money_max;

}  // namespace

Result<> check_outcome(const model::Outcome& outcome) {
    if (outcome.limit < least || outcome.limit > outcome.equity || outcome.equity > money_max) {
        return failure("its limit or equity is out of range");
    }
    if (outcome.source == model::Source::arrays) {
        const auto is_finite = [](float number) { return std::isfinite(number); };
        if (outcome.slack.size() <= model::group_numbers_max &&
            std::ranges::all_of(outcome.slack, is_finite) &&
            model::ArraySums(outcome.slack).is_well_formed())
            return {};
        return failure("its arrays are malformed");
    }
    if (model::has_groups(outcome.source)) {
        if (outcome.slack.size() > model::group_numbers_max)
            return failure("it has too many groups");
        if (const auto groups = model::groups_of(outcome); !groups)
            return tl::unexpected(groups.error());
    } else if (!outcome.slack.empty() && outcome.slack.size() != scenarios_max) {
        return failure("it has slack for {} scenarios, not {}", outcome.slack.size(),
                       scenarios_max);
    }
    const auto is_amount = [](float slack) { return slack >= 0 && slack <= to_double(cash_max); };
    if (!std::ranges::all_of(outcome.slack, is_amount)) return failure("a slack is out of range");
    return {};
}

bool add_prices(const Reference& reference, const model::Portfolio& portfolio,
                records::RunCompleted& run) {
    using records::RunPrice;
    for (const model::Holding& holding : portfolio.holdings) {
        run.prices.push_back({holding.contract.underlying, 0, holding.underlying_price});
        const double volatility = holding.contract.volatility;
        if (holding.contract.is_option() &&
            volatility != reference.contract(holding.instrument).volatility) {
            run.prices.push_back({holding.instrument, 0, price_near(volatility)});
        }
    }
    std::ranges::sort(run.prices, {}, &RunPrice::underlying);
    const auto is_same = [](const RunPrice& a, const RunPrice& b) {
        return a.underlying == b.underlying;
    };
    run.prices.erase(std::unique(run.prices.begin(), run.prices.end(), is_same), run.prices.end());
    if (run.prices.size() <= run_prices_max) return true;
    run.prices.clear();
    run.outcome = {.limit = least};
    return false;
}

}  // namespace headroom::ledger
