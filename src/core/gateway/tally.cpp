#include "gateway/tally.h"

namespace headroom::gateway {

void Tally::set_counting(bool counts) {
    counts_ = counts;
    loose_ = HUGE_VAL;
    clear();
}

void Tally::clear() {
    if (std::exchange(turnover_, 0) == 0) return;
    use_.fill(0);
    loose_ = HUGE_VAL;
}

void Tally::add(const model::CellLosses& losses, const model::CellMap& cells) {
    model::add(use_, losses, cells);
    const auto [least, most] = model::range_of(losses);
    growth_ += std::max(most, 0.0);
    loose_ += std::max(most, 0.0) - std::min(least, 0.0);
    turnover_ += most - least + std::abs(most);
}

Money Tally::used(Money charges) const {
    if (!counts_ || charges == Money{}) return charges;
    const double step = lent_step();
    const double most = model::most_of(
        [&](std::size_t scenario) { return use_[scenario] - step * slack_.steps[scenario]; });
    // Rounding is below a millionth for all but huge orders, and must not show as a debt.
    const Money rounded{std::llround(std::clamp(most + 1e-14 * turnover_, 0.0, 2e12) * 1e6)};
    return std::min(rounded, charges);
}

Weight Tally::shed_weight(Weight keep) {
    if (keep >= weight_) return 0;
    double needed = 0;
    if (counts_ && !slack_.empty()) {
        const double used = to_double(this->used(cash_max));
        const double per_step = model::most_of([&](std::size_t scenario) {
            const double steps = slack_.steps[scenario];
            return (use_[scenario] - used) / (steps > 1 ? steps : 1);
        });
        needed = per_step > 1e-6 ? std::ceil(per_step / slack_.step * whole_weight) : 0;
    }
    const auto kept = static_cast<Weight>(std::clamp<double>(needed, keep, weight_));
    loose_ = HUGE_VAL;
    return std::exchange(weight_, kept) - kept;
}

double Tally::cost_of(const model::CellLosses& losses, const model::CellMap& cells,
                      Money used) const {
    model::Losses use = use_;
    if (!counts_) use.fill(to_double(used));
    model::add(use, losses, cells);
    const double step = lent_step();
    const double most = model::most_of(
        [&](std::size_t scenario) { return use[scenario] - step * slack_.steps[scenario]; });
    return std::max(0.0, most - to_double(used));
}

Probes Tally::use_in(const model::Model& model) const {
    Probes use{};
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        use[probe] = float_below(std::max(0.0, use_[model.probes[probe]]));
    }
    return use;
}

void Tally::fill_gaps(Money used, Gaps& gaps) const {
    const double step = lent_step();
    const double level = counts_ ? to_double(used) : 0;
    model::for_scenarios([&](std::size_t scenario) {
        const double lent = step * slack_.steps[scenario];
        const auto gap = static_cast<float>((level + lent - use_[scenario]) * (1 - 0x1p-23));
        gaps[scenario] = std::copysign(gap > 0 ? gap : 0.0F, lent > 0 ? 1.0F : -1.0F);
    });
}

}  // namespace headroom::gateway
