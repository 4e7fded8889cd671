#include "gateway/scenario_check.h"

namespace headroom::gateway {

const model::Reliefs& ScenarioCheck::reliefs_of(InstrumentId instrument, Side side,
                                                Price quoted_at) {
    Known& known = known_[(2 * raw(instrument) + raw(side)) % known_.size()];
    const std::uint32_t version = board_.values.version();
    if (known.instrument != instrument || known.version != version ||
        !known.reliefs.go_with(quoted_at)) {
        known = {instrument, version,
                 model::reliefs_for(board_.values.copy_of(instrument), quoted_at, side)};
    }
    return known.reliefs;
}

// A pending amend holds the larger quantity at the larger unit charge, as either may fill.
void ScenarioCheck::begin(const Order& order, Money unit_charge, Money replaced, Price quoted_at) {
    account_ = order.account;
    line_ = board_.scenario_lines[raw(account_)].gaps.load(std::memory_order_acquire);
    if (line_ != nullptr) line_->prefetch();
    cells_ = &board_.values.cells(order.instrument);
    const model::Reliefs& reliefs = reliefs_of(order.instrument, order.side, quoted_at);
    const Replaced& old = order.replaces;
    if (old.token.serial == 0) {
        return reliefs.losses(unit_charge, static_cast<double>(order.quantity), losses_);
    }
    model::CellLosses before;
    reliefs.losses(replaced, static_cast<double>(old.quantity), before);
    reliefs.losses(std::max(unit_charge, replaced),
                   static_cast<double>(std::max(order.quantity, old.quantity)), losses_);
    for (std::size_t cell = 0; cell < model::cells_max; ++cell) losses_[cell] -= before[cell];
}

std::optional<double> ScenarioCheck::cost(bool only_where_lent) {
    if (losses_[model::worst_cell] <= 0) {
        line_ = nullptr;
        return -HUGE_VAL;
    }
    if (line_ == nullptr) return std::nullopt;
    version_ = line_->read(gaps_);
    model::Losses losses{};
    model::add(losses, losses_, *cells_);
    const double barred = only_where_lent ? HUGE_VAL : 0;
    const double cost = model::most_of([&](std::size_t scenario) {
        const double gap = gaps_[scenario];
        const double over =
            losses[scenario] - std::abs(gap) + (std::copysign(1.0, gap) < 0 ? barred : 0);
        return losses[scenario] > 0 ? over : -HUGE_VAL;
    });
    return cost < HUGE_VAL ? std::optional(cost) : std::nullopt;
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
        const double loss = losses_[(*cells_)[board_.model.probes[probe]]];
        if (loss > line.room[probe].load(std::memory_order_relaxed)) return true;
    }
    return false;
}

}  // namespace headroom::gateway
