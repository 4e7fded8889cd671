#include "ledger/outcomes.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace headroom::ledger {
namespace {

constexpr Money least = Money{} - money_max;

// Each is taken out when the outcome names it, so that none is named twice.
using Holdings = boost::unordered_flat_map<InstrumentId, const model::Holding*>;

Result<> check_sensitivities(const model::Portfolio& portfolio, const model::Outcome& outcome) {
    Holdings by_underlying;
    for (const model::Holding& holding : portfolio.holdings) {
        if (holding.quantity != 0) by_underlying.emplace(holding.contract.underlying, &holding);
    }
    for (const model::Sensitivity& each : outcome.sensitivities) {
        const auto held = by_underlying.find(each.underlying);
        if (held == by_underlying.end() || each.price != held->second->underlying_price ||
            each.sector != held->second->contract.sector) {
            return failure("underlying {} is not as the snapshot has it", raw(each.underlying));
        }
        by_underlying.erase(held);
    }
    if (!by_underlying.empty()) return failure("it leaves out an underlying");
    std::size_t next = 0;
    for (const model::Curve& curve : outcome.curves) {
        if (curve.sensitivity < next || curve.sensitivity >= outcome.sensitivities.size()) {
            return failure("a curve has no underlying of its own");
        }
        next = curve.sensitivity + 1;
    }
    return {};
}

Result<> check_closable(const model::Portfolio& portfolio, const model::Outcome& outcome) {
    Holdings by_instrument;
    for (const model::Holding& holding : portfolio.holdings) {
        by_instrument.emplace(holding.instrument, &holding);
    }
    for (const Position& part : outcome.closable) {
        const auto held = by_instrument.find(part.instrument);
        if (held == by_instrument.end() ||
            part.quantity < std::min<Quantity>(0, held->second->quantity) ||
            part.quantity > std::max<Quantity>(0, held->second->quantity)) {
            return failure("more of instrument {} is closable than is held", raw(part.instrument));
        }
        by_instrument.erase(held);
    }
    return {};
}

bool is_finite(const model::Outcome& outcome) {
    double sum = 0;
    for (const model::Sensitivity& each : outcome.sensitivities) sum += each.value + each.margin;
    for (const double value : outcome.common_values) sum += value;
    for (const model::Curve& curve : outcome.curves) {
        sum += double{curve.weight} + curve.rounding;
        for (const model::Curve::Point& point : curve.points) {
            sum += double{point.worst_value} + point.least_rise + point.most_rise;
        }
    }
    return std::isfinite(sum);
}

}  // namespace

Result<> check_outcome(const model::Portfolio& portfolio, const model::Outcome& outcome) {
    if (outcome.limit < least || outcome.limit > outcome.equity || outcome.equity > money_max) {
        return failure("its limit or equity is out of range");
    }
    // A portfolio that is too large to count has the least limit, whatever its other numbers.
    if (outcome.limit > least && !is_finite(outcome)) return failure("a number is not finite");
    return check_sensitivities(portfolio, outcome).and_then([&] {
        return check_closable(portfolio, outcome);
    });
}

bool fit_to_record(model::Outcome& outcome) {
    const std::size_t bytes = wire::encode(outcome).size();
    if (bytes <= outcome_bytes_max) return true;
    const std::size_t too_many = (bytes - outcome_bytes_max) / sizeof(Position) + 1;
    if (too_many > outcome.closable.size()) {
        outcome = {.limit = least};
        return false;
    }
    outcome.closable.resize(outcome.closable.size() - too_many);
    return true;
}

}  // namespace headroom::ledger
