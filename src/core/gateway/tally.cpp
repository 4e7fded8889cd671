#include "gateway/tally.h"

#include "model/rounded.h"

namespace headroom::gateway {
namespace {

// Unless it is pressed, a trim leaves open orders this part more than they lose, so that rounding
// makes no debt.
constexpr float trim_margin = 1.0005F;
// Each trim is a long report. One is worth that for this part of what open orders lose, or of
// `gap_max`. Prices change the money in use all the time, so it takes more to convert that.
constexpr double trimmed_part_min = 0.003;
constexpr double gap_part_min = 0.5;
constexpr double converted_part_min = 0.03;
// Each change of an owed slope may be new terms for every gateway.
constexpr double owed_slope_lead = 1.25;
// The ledger refills a stock, so it hears once this part of what was unused may have gone.
constexpr float stock_report_part = 0.25;

}  // namespace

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
    if (holds_any_) tell(News::little);
    loose_ = HUGE_VAL;
}

inline void Tally::note(Change change) {
    const double growth = std::max<double>(change.up, change.steeper);
    growth_ += growth;
    loose_ += growth + change.down;
    unreported_max_ -= static_cast<float>(change.worst);
    if (holds_any_) tell(unreported_max_ < 0 ? News::much : News::little);
    size_ += change.worst;
    error_ += static_cast<float>(0x1p-24 * (std::abs(size_) + 2 * (change.up + change.down)));
}

void Tally::replace(const Share& before, const Share& after, model::Way way,
                    const model::CellMap& cells) {
    model::RoughCells change;
    const auto [up, down] = model::vectorised([&] {
        for (std::size_t cell = 0; cell < model::cells_max; ++cell)
            change[cell] = after.losses[cell] - before.losses[cell];
        return std::pair(
            model::largest_of(model::cells_max, [&](std::size_t cell) { return change[cell]; }),
            model::largest_of(model::cells_max, [&](std::size_t cell) { return -change[cell]; }));
    });
    model::add(use_, change, cells);

    const auto change_of = [&](Money Share::*each) {
        return WideMicros{(after.*each).micros} * after.lots -
               WideMicros{(before.*each).micros} * before.lots;
    };
    slopes_[way] += change_of(&Share::slope);
    slopes_[model::swing] += change_of(&Share::swing);
    overheld_ += double{after.overheld} - before.overheld;

    // The old gaps must hold for slopes too. An order that is paid for in full needs none.
    const double steeper = to_double(after.slope) * static_cast<double>(after.lots) -
                           to_double(before.slope) * static_cast<double>(before.lots);
    const double worst = after.losses[model::worst_cell];
    note({up, down, worst - before.losses[model::worst_cell], std::min(steeper, worst)});
}

void Tally::replace(const Netted& before, const Netted& after) {
    const auto change = [&](std::size_t s) { return after.losses[s] - before.losses[s]; };
    const float up = model::largest_of(scenarios_max, change);
    const float down = model::largest_of(scenarios_max, [&](std::size_t s) { return -change(s); });
    model::for_scenarios([this, change](std::size_t s) { use_[s] += change(s); });
    double steeper = 0;
    for (const model::Way way : model::ways) {
        slopes_[way] += (after.slope[way] - before.slope[way]).micros;
        steeper = std::max(steeper, to_double(after.slope[way] - before.slope[way]));
    }
    overheld_ += double{after.unproved} - before.unproved;
    note({up, down, double{after.worst} - before.worst,
          std::min(steeper, to_double(after.charges))});
}

// A scenario in which no order loses has had only zeros added, and must show no debt.
float Tally::most_over_held(const model::RoughLosses& use) const {
    const float error = 2 * error_;
    return model::most_of([this, error, &use](std::size_t scenario) {
        const float lost = use[scenario];
        return lost + (lost != 0 ? error : 0) - held_[scenario];
    });
}

Money Tally::used(Money charges) const {
    if (!counts_ || charges == Money{}) return charges;
    const double most = std::clamp<double>(most_over_held(use_), 0, 2 * to_double(money_max));
    return std::min(Money{static_cast<std::int64_t>(std::ceil(most * 1e6))}, charges);
}

double Tally::steepest() const { return static_cast<double>(std::ranges::max(slopes_)) / 1e6; }

void Tally::follow_slope(double needed) {
    const bool is_beyond = needed > std::max(held_slope_, owed_slope_);
    if (!is_beyond && (owed_slope_ == 0 || 2 * needed > owed_slope_)) return;
    owed_slope_ = needed > held_slope_ ? float_above(owed_slope_lead * needed) : 0;
    holds_any_ = true;
    tell(News::much);
}

// Slopes make no debt. The ledger is told of those that are not held, and nothing nets with them.
Money Tally::work_out(Money charges, Money paid) {
    Money in_use = used(charges);
    const double bare = steepest() - held_slope_;
    growth_ = loose_ = 0;
    if (bare > to_double(in_use)) {
        loose_ = HUGE_VAL;
        in_use = std::max(in_use, std::min({money_above(bare), charges, paid}));
    }
    follow_slope(steepest() * (1 - 10 * float_error) - to_double(in_use));
    return in_use;
}

void Tally::set_stock(const ByScenario& stock) {
    stock_ = stock;
    unreported_max_ = stock.step == 0 ? HUGE_VALF : 0;
    model::for_scenarios([this](std::size_t s) { held_[s] = std::max(held_[s], stock_[s]); });
    held_slope_ = std::max(held_slope_, stock.slope);
    holds_any_ = true;
    tell(News::answer);
    press();
}

void Tally::add_loan(const ByScenario& loan) {
    model::for_scenarios([this, &loan](std::size_t s) { held_[s] += loan[s]; });
    held_slope_ += loan.slope;
    holds_any_ = true;
    loose_ = HUGE_VAL;
    tell(News::much);
}

void Tally::set_gap_max(float gap_max) {
    if (gap_max >= 0 && (!converts() || gap_max < gap_max_ / 2)) press();
    gap_max_ = gap_max;
}

bool Tally::plan_trim(Money used, Leave leave, Trim& trim) {
    const double unseen = leave.unseen;
    const bool is_pressed = std::exchange(is_pressed_, is_pressed_ && unseen > 0);
    if (unseen > 0) loose_ = HUGE_VAL;
    const double gap_max = size_ > 0 ? std::max(gap_max_, 0.0F) : 0;
    // One that doesn't count is not worked out again when its orders end.
    const double pad = counts_ ? leave.pad : 0;
    const double least =
        is_pressed ? 0 : std::max({gap_part_min * gap_max, trimmed_part_min * size_, pad});
    const bool does_convert = converts() && counts_ && used > Money{} &&
                              (is_pressed || to_double(used) > least + converted_part_min * size_);
    if (!holds_any_ && !does_convert) return false;

    trim.converted = does_convert ? used : Money{};
    const float added = does_convert ? float_above(to_double(used)) : 0;
    const float beyond = float_above(gap_max + unseen);
    const float margin = is_pressed ? 1 + float_error : trim_margin;
    model::for_scenarios([this, added, beyond, margin, error = 4 * error_, &trim](std::size_t s) {
        const float needed = (use_[s] != 0 ? use_[s] * margin + error : 0) + beyond;
        trim.held[s] = std::min(held_[s] + added, std::max(needed, stock_[s]));
    });
    const float slope_needed = float_above(steepest() * trim_margin) + beyond;
    trim.slope = std::min(held_slope_ + added, std::max(slope_needed, stock_.slope));
    const float freed = model::most_of([&](std::size_t s) { return held_[s] - trim.held[s]; });
    if (does_convert) {
        const float most = model::most_of([&](std::size_t s) { return trim.held[s]; });
        trim.rounding = money_above(2 * most / ByScenario::steps_max);
    }
    return does_convert || freed > least || held_slope_ - trim.slope > least + trim.slope / 4;
}

void Tally::make(const Trim& trim) {
    converted_ += static_cast<float>(to_double(trim.converted));
    held_ = trim.held;
    held_slope_ = trim.slope;
    holds_any_ = true;
    tell(News::much);
}

ScenarioUsage Tally::take_usage(AccountId account) {
    using model::Rounding;
    ScenarioUsage usage{
        .account = account,
        .has_stock = !stock_.empty(),
        .answers_stock = std::exchange(news_, News::none) == News::answer,
        .converted = std::exchange(converted_, 0.0F),
        .held = model::rounded(Rounding::up, [this](std::size_t s) { return held_[s]; }),
        .open = model::rounded(
            Rounding::down, [this, error = error_](std::size_t s) { return use_[s] - error; },
            steepest())};
    usage.held.slope = std::max(held_slope_, owed_slope_);
    holds_any_ = !usage.held.empty() || !usage.open.empty();
    if (stock_.step == 0) return usage;
    unreported_max_ =
        stock_report_part * model::most_of([this](std::size_t s) { return held_[s] - use_[s]; });
    return usage;
}

model::RoughLosses Tally::use_with(Money used) const {
    model::RoughLosses use = use_;
    if (!counts_) use.fill(float_above(to_double(used)));
    return use;
}

double Tally::cost_of(const Prospect& order, const model::CellMap& cells, Money used) const {
    model::RoughLosses use = use_with(used);
    model::add(use, order.losses, cells);
    return cost_of(use, order.slope, order.losses[model::worst_cell], used);
}

double Tally::cost_of(const Netted& spread, Money used) const {
    model::RoughLosses use = use_with(used);
    model::for_scenarios([&](std::size_t s) { use[s] += spread.losses[s]; });
    model::ByWay<double> slope;
    for (const model::Way way : model::ways) slope[way] = to_double(spread.slope[way]);
    return cost_of(use, slope, to_double(spread.charges), used);
}

// `use` includes the order, which needs no slope if it pays its `whole` charge.
double Tally::cost_of(const model::RoughLosses& use, const model::ByWay<double>& slope,
                      double whole, Money used) const {
    double cost = most_over_held(use) - to_double(used);
    for (const model::Way way : model::ways) {
        const double own = counts_ ? static_cast<double>(slopes_[way]) / 1e6 - to_double(used) : 0;
        cost = std::max(cost, std::min(own + slope[way] - held_slope_, whole));
    }
    return std::max(cost, 0.0);
}

Probes Tally::use_in(const model::Model& model) const {
    Probes use{};
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        use[probe] = use_in(model.probes[probe]);
    }
    return use;
}

void Tally::fill_gaps(Money used, Gaps& gaps, const Trim* trim) const {
    const double money = counts_ ? to_double(used - (trim ? trim->converted : Money{})) : 0;
    const model::RoughLosses& held = trim ? trim->held : held_;
    const float level = float_below(money) - 2 * error_;
    model::for_scenarios([this, level, &gaps, &held](std::size_t scenario) {
        const float gap = (level + held[scenario]) * (1 - 0x1p-21F) - use_[scenario];
        gaps[scenario] =
            std::copysign(gap > 0 ? gap : 0.0F, stock_.steps[scenario] != 0 ? 1.0F : -1.0F);
    });
    const double slope = money + (trim ? trim->slope : held_slope_);
    for (const model::Way way : model::ways)
        gaps.slopes[way] = float_below(slope - static_cast<double>(slopes_[way]) / 1e6);
}

}  // namespace headroom::gateway
