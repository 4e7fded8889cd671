#include "audit/findings.h"

namespace headroom::audit {
namespace {

template <class List>
void add_each(List& sums, const List& more) {
    for (std::size_t i = 0; i < more.size(); ++i) sums[i] += more[i];
}

}  // namespace

std::string_view name_of(Violation violation) {
    constexpr std::array<std::string_view, violation_kinds> names{
        "overspend",        "stale_approval", "lost_approval", "unacknowledged",
        "double_charge",    "leaked_budget",  "fill_count",    "fill_late",
        "unanswered",       "wrong_limit",    "undercharge",   "over_credit_margin",
        "over_daily_value", "beyond_terms",   "late_reaction", "broken_spread",
        "off_tick"};
    return names[static_cast<std::size_t>(violation)];
}

Flow& Flow::operator+=(const Flow& other) {
    orders += other.orders;
    late += other.late;
    had_room += other.had_room;
    denied_valid += other.denied_valid;
    late_valid += other.late_valid;
    approved += other.approved;
    ideal += other.ideal;
    floor_had_room += other.floor_had_room;
    floor_denied += other.floor_denied;
    had_room_charge += other.had_room_charge;
    missed_charge += other.missed_charge;
    approved_charge += other.approved_charge;
    ideal_charge += other.ideal_charge;
    return *this;
}

std::optional<double> Flow::yield() const {
    if (ideal == 0) return std::nullopt;
    const double by_count = static_cast<double>(approved) / static_cast<double>(ideal);
    return ideal_charge > 0 ? std::min(by_count, approved_charge / ideal_charge) : by_count;
}

Flow Findings::total() const {
    Flow sum = hot;
    return sum += cold;
}

void Findings::merge(const Findings& other) {
    for (const std::string& example : other.examples) {
        const std::string_view kind = std::string_view(example).substr(0, example.find(' '));
        const std::uint64_t kept = std::count_if(
            examples.begin(), examples.end(), [&](const auto& e) { return e.starts_with(kind); });
        if (kept < examples_max) examples.push_back(example);
    }
    add_each(violations, other.violations);
    add_each(counts, other.counts);
    add_each(answers, other.answers);
    add_each(denied_valid, other.denied_valid);
    add_each(causes, other.causes);
    add_each(timeline, other.timeline);
    for (const auto& [denial, count] : other.denials) denials[denial] += count;
    add_each(by_scarcity, other.by_scarcity);
    if (other.reaction_ns.max() > reaction_ns.max()) slowest_reaction = other.slowest_reaction;
    hot += other.hot;
    cold += other.cold;
    busiest += other.busiest;
    first_orders += other.first_orders;
    option_traders += other.option_traders;
    shock_second += other.shock_second;
    linear_charge += other.linear_charge;
    linear_product += other.linear_product;
    for (const auto histogram :
         {&Findings::check_ns, &Findings::local_check_ns, &Findings::answer_ns,
          &Findings::asked_answer_ns, &Findings::saved_ns, &Findings::fill_lag_ns,
          &Findings::run_age_ns, &Findings::run_cpu_ns, &Findings::reaction_ns,
          &Findings::recomputed_ns}) {
        (this->*histogram).merge(other.*histogram);
    }
}

}  // namespace headroom::audit
