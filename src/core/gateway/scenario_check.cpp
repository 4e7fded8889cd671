#include "gateway/scenario_check.h"

#include "model/rounded.h"

namespace headroom::gateway {
namespace {

// The order is priced again when its loan has come.
constexpr float asked_margin = 0.001;

float own_in(float gap, float money, bool only_where_stocked) {
    const float own = std::abs(gap) + money;
    const float barred = only_where_stocked ? std::copysign(1.0F, gap) : 1.0F;
    return std::min(own, barred) > 0 ? own : 0;
}

}  // namespace

// A pending amend holds the larger open quantity at the larger unit charge, as either may fill.
void ScenarioCheck::begin(const Order& order, Quantity filled, Money unit_charge, Money replaced,
                          const Priced& priced) {
    account_ = order.account;
    spread_ = nullptr;
    line_ = board_.scenario_lines[raw(account_)].gaps.load(std::memory_order_acquire);
    if (line_ != nullptr) line_->prefetch();
    const InstrumentLine& instrument = board_.instruments[index_of(order.instrument)];
    cells_ = instrument.cells.load(std::memory_order_relaxed);
    prefetch_whole(*cells_);
    const auto losses_of = [&](Money charge, Quantity lots) {
        return model::losses_of(priced.risks, instrument.multiplier(), charge,
                                static_cast<double>(lots));
    };
    const model::Mark mark = board_.mark_of(instrument);
    rounding_ = 2 * model::rounding_of(instrument.specification(), mark) * instrument.multiplier() *
                static_cast<double>(order.quantity - filled);
    slope_ = {};
    const auto add_slope = [&](Money charge, Quantity lots) {
        const auto slope = priced.values
                               ? priced.values->slope(order.side, instrument.multiplier(), charge)
                               : model::slope_of(instrument.specification(), mark, order.side,
                                                 instrument.multiplier(), charge);
        for (const model::Way way : model::ways)
            slope_[way] += to_double(slope[way]) * static_cast<double>(lots);
    };
    const Replaced& old = order.replaces;
    if (old.token.serial == 0) {
        losses_ = losses_of(unit_charge, order.quantity);
        add_slope(unit_charge, order.quantity);
        return;
    }
    const Money dearer = std::max(unit_charge, replaced);
    const Quantity lots = std::max(order.quantity, old.quantity) - filled;
    losses_ = losses_of(dearer, lots);
    add_slope(dearer, lots);
    add_slope(replaced, filled - old.quantity);
    const model::RoughCells before = losses_of(replaced, old.quantity - filled);
    for (std::size_t cell = 0; cell < model::cells_max; ++cell) losses_[cell] -= before[cell];
}

// Only its legs' whole charges would spare it the slope.
void ScenarioCheck::begin(AccountId account, const Netted& spread) {
    account_ = account;
    spread_ = &spread;
    line_ = board_.scenario_lines[raw(account_)].gaps.load(std::memory_order_acquire);
    rounding_ = spread.unproved;
    for (const model::Way way : model::ways) slope_[way] = to_double(spread.slope[way]);
    losses_[model::worst_cell] = float_above(to_double(spread.charges));
}

inline model::RoughLosses ScenarioCheck::by_scenario() const {
    model::RoughLosses losses{};
    if (spread_ != nullptr) [[unlikely]] {
        losses = spread_->losses;
    } else {
        model::add(losses, losses_, *cells_);
    }
    return losses;
}

std::optional<double> ScenarioCheck::cost(bool only_where_stocked) {
    if (losses_[model::worst_cell] <= 0) {
        line_ = nullptr;
        return -HUGE_VAL;
    }
    if (line_ == nullptr) return std::nullopt;
    read_gaps();
    const model::RoughLosses losses = by_scenario();
    const float barred = only_where_stocked ? HUGE_VALF : 0;
    const double cost = model::most_of([this, barred, &losses](std::size_t scenario) {
        const float gap = gaps_[scenario];
        const float over =
            losses[scenario] - std::abs(gap) + (std::copysign(1.0F, gap) < 0 ? barred : 0);
        return losses[scenario] > 0 ? over : -HUGE_VALF;
    });
    if (cost == HUGE_VAL) return std::nullopt;
    // Orders whose slope is not held are paid for in full, and nothing may net with them. An order
    // that pays in full needs no slope itself.
    double for_slope = -HUGE_VAL;
    for (const model::Way way : model::ways) {
        if (slope_[way] > 0 || gaps_.slopes[way] < 0)
            for_slope = std::max(for_slope, slope_[way] - gaps_.slopes[way]);
    }
    return std::max(cost, std::min<double>(for_slope, losses_[model::worst_cell]));
}

void ScenarioCheck::read_gaps() {
    if (line_ == nullptr) gaps_ = {};
    if (line_ != nullptr) version_ = line_->read(gaps_);
}

ByScenario ScenarioCheck::lack(Own own) {
    read_gaps();
    const model::RoughLosses losses = by_scenario();
    double slope = 0;
    for (const model::Way way : model::ways) {
        const double held = std::max(gaps_.slopes[way] + own.money, 0.0);
        slope = std::max(slope, slope_[way] * (1 + asked_margin) - held);
    }
    const auto lacking = [this, own, money = float_below(own.money), &losses](std::size_t s) {
        return losses[s] * (1 + asked_margin) - own_in(gaps_[s], money, own.only_where_stocked);
    };
    return model::rounded(model::Rounding::up, lacking, slope);
}

ScenarioCheck::WithLoan ScenarioCheck::with_loan(Own own, const ByScenario& loan,
                                                 float lender_spare) {
    read_gaps();
    const model::RoughLosses losses = by_scenario();
    const auto over = [&, own, lender_spare, money = float_below(own.money)](std::size_t s) {
        const float left = own_in(gaps_[s], money, own.only_where_stocked) + loan[s] - losses[s];
        const float elsewhere = std::min(left, loan[s]) > 0 ? lender_spare : 0;
        return losses[s] > 0 ? -left - elsewhere : -HUGE_VALF;
    };
    WithLoan result{-model::most_of(over),
                    model::most_of([&](std::size_t s) { return losses[s] - loan[s]; })};
    for (const model::Way way : model::ways) {
        const double beside = slope_[way] - loan.slope;
        result.of_own = std::max(result.of_own, beside);
        if (beside > std::max(gaps_.slopes[way] + own.money, 0.0)) result.spare = -HUGE_VAL;
    }
    return result;
}

bool ScenarioCheck::is_beyond_advice() const {
    const ScenarioLine& line = board_.scenario_lines[raw(account_)];
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double loss = proved_in(board_.model.probes[probe]);
        if (loss > line.room[probe].load(std::memory_order_relaxed)) return true;
    }
    if (line_ == nullptr) return false;
    const ScenarioRoom other = line_->other_room.load(std::memory_order_relaxed);
    return proved_in(other.scenario % scenarios_max) > other.room;
}

}  // namespace headroom::gateway
