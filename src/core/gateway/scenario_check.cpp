#include "gateway/scenario_check.h"

namespace headroom::gateway {

// A pending amend holds the larger open quantity at the larger unit charge, as either may fill.
void ScenarioCheck::begin(const Order& order, Quantity filled, Money unit_charge, Money replaced,
                          const model::RiskArray& risks) {
    account_ = order.account;
    line_ = board_.scenario_lines[raw(account_)].gaps.load(std::memory_order_acquire);
    if (line_ != nullptr) line_->prefetch();
    const InstrumentLine& instrument = board_.instruments[index_of(order.instrument)];
    cells_ = instrument.cells.load(std::memory_order_relaxed);
    const auto losses_of = [&](Money charge, Quantity lots) {
        return model::losses_of(risks, instrument.multiplier(), charge, static_cast<double>(lots));
    };
    const model::Mark mark = board_.mark_of(instrument);
    rounding_ = 2 * model::rounding_of(instrument.specification(), mark) * instrument.multiplier() *
                static_cast<double>(order.quantity - filled);
    slope_ = {};
    const auto add_slope = [&](Money charge, Quantity lots) {
        const auto slope = model::slope_of(instrument.specification(), mark, order.side,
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

std::optional<double> ScenarioCheck::cost(bool only_where_lent) {
    if (losses_[model::worst_cell] <= 0) {
        line_ = nullptr;
        return -HUGE_VAL;
    }
    if (line_ == nullptr) return std::nullopt;
    version_ = line_->read(gaps_);
    model::RoughLosses losses{};
    model::add(losses, losses_, *cells_);
    const float barred = only_where_lent ? HUGE_VALF : 0;
    const double cost = model::most_of([this, barred, &losses](std::size_t scenario) {
        const float gap = gaps_[scenario];
        const float over =
            losses[scenario] - std::abs(gap) + (std::copysign(1.0F, gap) < 0 ? barred : 0);
        return losses[scenario] > 0 ? over : -HUGE_VALF;
    });
    if (cost == HUGE_VAL) return std::nullopt;
    // Orders whose slope is not noted yet are paid for in full, and nothing may net with them. An
    // order that pays in full needs no note itself.
    double for_slope = -HUGE_VAL;
    for (const model::Way way : model::ways) {
        if (slope_[way] > 0 || gaps_.slopes[way] < 0)
            for_slope = std::max(for_slope, slope_[way] - gaps_.slopes[way]);
    }
    return std::max(cost, std::min<double>(for_slope, losses_[model::worst_cell]));
}

bool ScenarioCheck::is_vain(AccountId account, Money charge) const {
    const ScenarioLine& line = board_.scenario_lines[raw(account)];
    const auto has_room = [&](const std::atomic<float>& room) {
        return to_double(charge) <= room.load(std::memory_order_relaxed);
    };
    return line.gaps.load(std::memory_order_relaxed) == nullptr &&
           std::ranges::all_of(line.room, has_room);
}

bool ScenarioCheck::is_beyond_advice() const {
    const ScenarioLine& line = board_.scenario_lines[raw(account_)];
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double loss = proved_in(board_.model.probes[probe]);
        if (loss > line.room[probe].load(std::memory_order_relaxed)) return true;
    }
    return false;
}

}  // namespace headroom::gateway
