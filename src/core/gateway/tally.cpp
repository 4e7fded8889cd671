#include "gateway/tally.h"

namespace headroom::gateway {

void Tally::set_counting(bool counts) {
    counts_ = counts;
    loose_ = HUGE_VAL;
    clear();
}

void Tally::clear() {
    overheld_ = 0;
    slopes_ = {};
    if (std::exchange(error_, 0.0F) == 0) return;
    size_ = 0;
    use_.fill(0);
    loose_ = HUGE_VAL;
}

void Tally::add(const model::RoughCells& losses, const model::CellMap& cells) {
    model::add(use_, losses, cells);
    const auto [least, most] = model::range_of(losses);
    growth_ += std::max(most, 0.0F);
    loose_ += std::max(most, 0.0F) - std::min(least, 0.0F);
    size_ += losses[model::worst_cell];
    error_ +=
        static_cast<float>(0x1p-24 * (std::abs(size_) + 2 * (std::abs(most) + std::abs(least))));
}

// A scenario in which no order loses has had only zeros added, and must show no debt.
float Tally::most_over_slack(const model::RoughLosses& use) const {
    const float step = lent_step();
    const float error = 2 * error_;
    const Earmark& own = earmark();
    return model::most_of([this, step, error, &use, &own](std::size_t scenario) {
        const float lost = use[scenario];
        return lost + (lost != 0 ? error : 0) - own[scenario] - step * slack_.steps[scenario];
    });
}

Money Tally::used(Money charges) const {
    if (!counts_ || charges == Money{}) return charges;
    const double most = std::clamp<double>(most_over_slack(use_), 0, 2 * to_double(money_max));
    return std::min(Money{static_cast<std::int64_t>(std::ceil(most * 1e6))}, charges);
}

model::ByWay<double> Tally::bare_slopes() const {
    const double earmarked = has_earmark_ ? std::ranges::max(*earmark_) : 0;
    const double slack = double{lent_step()} * steps_max_ + earmarked;
    model::ByWay<double> bare{};
    for (const model::Way way : model::ways)
        bare[way] = static_cast<double>(slopes_[way]) / 1e6 - slack;
    return bare;
}

// Slopes make no debt: the report that frees slack or money also asks for the note.
Money Tally::work_out(Money charges, Money paid) {
    const Money netted = used(charges);
    const double steepest = std::ranges::max(bare_slopes());
    note_.on_need(steepest - to_double(netted));
    const double unnoted = steepest - note_.amount();
    growth_ = loose_ = 0;
    if (unnoted <= to_double(netted)) return netted;
    loose_ = HUGE_VAL;
    return std::max(netted, std::min({money_above(unnoted), charges, paid}));
}

void Tally::on_noted(Total noted) {
    if (note_.on_noted(noted)) loose_ = HUGE_VAL;
}

void Tally::on_wish(const Prospect& order, const model::CellMap& cells, Money used) {
    const double netted = std::max(used_with(order.losses, cells, used), 0.0);
    const model::ByWay<double> bare = bare_slopes();
    for (const model::Way way : model::ways) {
        const double slope = bare[way] + order.slope[way] + (counts_ ? 0 : to_double(used));
        if (slope - netted > float_error * (netted + order.slope[way]))
            note_.on_wish(slope - netted);
    }
}

bool Tally::trim_note() {
    if (!note_.trim()) return false;
    loose_ = HUGE_VAL;
    return true;
}

Weight Tally::shed_weight(Weight keep) {
    if (keep >= weight_) return 0;
    double needed = 0;
    if (counts_ && !slack_.empty()) {
        const double used = to_double(this->used(cash_max));
        const float error = 2 * error_;
        const Earmark& own = earmark();
        const double per_step = model::most_of([this, used, error, &own](std::size_t scenario) {
            const double steps = slack_.steps[scenario];
            return (use_[scenario] + (use_[scenario] != 0 ? error : 0) - own[scenario] - used) /
                   (steps > 1 ? steps : 1);
        });
        needed = per_step > 1e-6 ? std::ceil(per_step / slack_.step * whole_weight) : 0;
    }
    const auto kept = static_cast<Weight>(std::clamp<double>(needed, keep, weight_));
    loose_ = HUGE_VAL;
    return std::exchange(weight_, kept) - kept;
}

void Tally::trade_weight_for_earmark(Arena& arena) {
    if (earmark_ == nullptr) earmark_ = arena.make<Earmark>();
    const float step = lent_step();
    for (std::size_t scenario = 0; scenario < scenarios_max; ++scenario) {
        float& own = (*earmark_)[scenario];
        const float lent = step * static_cast<float>(slack_.steps[scenario]);
        own = std::min(own + lent, worth_earmarking(scenario));
    }
    has_earmark_ = *earmark_ != no_earmark;
    weight_ = 0;
    loose_ = HUGE_VAL;
}

bool Tally::trim_earmark() {
    if (!has_earmark_) return false;
    bool is_trimmed = false;
    for (std::size_t scenario = 0; scenario < scenarios_max; ++scenario) {
        const float needed = worth_earmarking(scenario);
        if ((*earmark_)[scenario] <= needed * earmark_margin) continue;
        (*earmark_)[scenario] = needed;
        is_trimmed = true;
    }
    if (!is_trimmed) return false;
    has_earmark_ = *earmark_ != no_earmark;
    loose_ = HUGE_VAL;
    return true;
}

double Tally::used_with(const model::RoughCells& losses, const model::CellMap& cells,
                        Money used) const {
    model::RoughLosses use = use_;
    if (!counts_) use.fill(float_above(to_double(used)));
    model::add(use, losses, cells);
    return most_over_slack(use);
}

double Tally::cost_of(const model::RoughCells& losses, const model::CellMap& cells,
                      Money used) const {
    return std::max(0.0, used_with(losses, cells, used) - to_double(used));
}

Probes Tally::use_in(const model::Model& model) const {
    Probes use{};
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        use[probe] = use_in(model.probes[probe]);
    }
    return use;
}

void Tally::fill_gaps(Money used, Gaps& gaps) const {
    const float step = lent_step();
    const float level = counts_ ? float_below(to_double(used)) - 2 * error_ : 0;
    const Earmark& own = earmark();
    model::for_scenarios([this, step, level, &gaps, &own](std::size_t scenario) {
        const float lent = step * slack_.steps[scenario] + own[scenario];
        const float gap = (level + lent) * (1 - 0x1p-21F) - use_[scenario];
        gaps[scenario] = std::copysign(gap > 0 ? gap : 0.0F, lent > 0 ? 1.0F : -1.0F);
    });
    const double held = (counts_ ? to_double(used) : 0) + note_.amount();
    const model::ByWay<double> bare = bare_slopes();
    for (const model::Way way : model::ways) gaps.slopes[way] = float_below(held - bare[way]);
}

}  // namespace headroom::gateway
