// When slack is lent, and how much.
#include "ledger/limits/leaning.h"
#include "ledger/limits/limits.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

static bool was_refused(Instant now, const Allocation& allocation) {
    return allocation.refused_at != Instant{} && now - allocation.refused_at < slack_after_refusal;
}

// A gateway that this leader has never heard from may hold all the weight that the others don't.
double Limits::lagging_weight(const Case& each) const {
    const std::uint64_t settled = each.safety.loan->settled_version();
    if (settled <= sessions_.confirmed_by_all()) return 0;
    const Allocation& allocation = each.allocation;
    double lagging = 0;
    double known = 0;
    bool any_unknown = false;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (office_.books.holders()[seat].stage == Stage::vacant) continue;
        any_unknown =
            any_unknown || seat >= allocation.seats.size() || !allocation.seats[seat].reported;
        if (seat >= allocation.scenario_seats.size()) continue;
        const double weight = part_of(allocation.scenario_seats[seat].weight);
        known += weight;
        if (sessions_.all()[seat].confirmed_version < settled) lagging += weight;
    }
    return std::min(1.0, lagging + (any_unknown ? 1 - known : 0));
}

bool Limits::on_earmark(Seat seat, const Usage& usage, std::span<const AccountEarmark> reported,
                        Safety& safety) const {
    const Earmark* booked = office_.books.earmarks().find(usage.account, seat);
    if (booked == nullptr && usage.has_earmark == 0) return false;
    const auto found = std::ranges::find(reported, usage.account, &AccountEarmark::account);
    const Earmark& earmark = found != reported.end() ? found->earmark : no_earmark;
    if (earmark == (booked != nullptr ? *booked : no_earmark)) return false;
    office_.commit(records::SlackEarmarked{usage.account, seat, earmark});
    safety.needs_summing = true;
    return true;
}

model::Losses Limits::earmarked_in(AccountId id) const {
    model::Losses sum{};
    office_.books.earmarks().for_each(id, [&](const Earmark& earmark) {
        model::for_scenarios([&](std::size_t scenario) { sum[scenario] += earmark[scenario]; });
    });
    return sum;
}

void Limits::book_loan(const Case& each) {
    const Slack slack = each.safety.loan->to_book(each.book.slack_lent, each.safety.lagging == 0);
    if (slack != each.book.slack_lent) office_.commit(records::SlackLent{each.id, slack});
}

void Limits::follow_loan(Case& each) {
    Safety& safety = each.safety;
    if (!safety.loan) {
        if (each.book.slack_lent.empty() && !office_.books.earmarks().has_any(each.id)) return;
        safety.loan = std::make_unique<SlackLoan>(each.book.slack_lent);
        safety.needs_summing = true;
    }
    const bool confirmed = safety.loan->confirm(sessions_.confirmed_by_connected());
    if (!confirmed && safety.lagging == 0) return;
    const double lagging = lagging_weight(each);
    if (std::exchange(safety.lagging, lagging) == lagging && !confirmed) return;
    book_loan(each);
    safety.needs_summing = true;
}

bool Limits::needs_slack(const Case& each, double within_orders) const {
    const Allocation& allocation = each.allocation;
    const std::size_t stakes = office_.books.size() * office_.settings.topology.gateways;
    return stakes <= slack_blind_stakes_max || was_refused(each.now, allocation) ||
           (allocation.flow.orders_per_s > 0.1 &&
            each.spare() < within_orders * allocation.flow.large);
}

bool Limits::is_worth_lending(const Case& each) const {
    if (!needs_slack(each, slack_within_orders)) return false;
    const model::Losses& room = each.safety.room.by_scenario();
    const double slack = model::most_of([&](std::size_t s) { return room[s]; }) - each.safety.least;
    return slack > 1e-3 &&
           (was_refused(each.now, each.allocation) || slack > slack_part_min * each.spare());
}

// It has all the weight and is not known to lack room, but lacks less than a loan of `slack` hides.
bool Limits::is_hidden(const Case& each, const Want& want, double slack) const {
    const double kept = std::max(each.safety.slack_kept, slack_kept_min);
    return want.is_pressing() && want.weight >= small_order_weight_min &&
           want.cost <= slack * (kept + 2 / Slack::steps_max) &&
           each.safety.may_have_room(each.allocation, want, marks_.model);
}

// A loan's steps, and what is kept back, are parts of its largest amount. Beside a large holding
// they hide all the slack of a small one, so a small order that no weight helps gets a small loan.
// Open orders that rest on a loan of another size would become debts, and so are earmarked first.
// True if the bound has changed.
bool Limits::bound_loan(const Case& each) const {
    Safety& safety = each.safety;
    const Allocation& allocation = each.allocation;
    if (allocation.is_earmarking) return false;
    const model::Losses earmarked = earmarked_in(each.id);
    double open = 0;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        open = std::max(open, allocation.open[probe] - earmarked[marks_.model.probes[probe]]);
    }
    const double slack = std::ranges::max(safety.room.by_scenario()) - safety.least;
    const double size = std::min(slack, safety.slack_max);
    double largest = 0;
    bool has_all_weight = false;
    bool has_hidden = false;
    for (const Want& want : allocation.wants.all()) {
        largest = std::max<double>({largest, want.cost, std::ranges::max(want.losses)});
        has_all_weight = has_all_weight || want.weight >= small_order_weight_min;
        has_hidden = has_hidden || is_hidden(each, want, size);
    }
    const double needed = small_loan_orders * largest + 2 * open;
    // An order that rests on slack may be reported a second late.
    const bool is_idle =
        std::ranges::max(allocation.open) <= 1e-3 && !was_refused(each.now, allocation);
    const bool shrinks = has_hidden && small_loan_orders * largest < small_loan_part_max * size;
    double bound = safety.slack_max;
    if (bound != HUGE_VAL ? needed > 2 * bound : has_all_weight) {
        bound = needed < small_loan_part_max * slack ? needed : HUGE_VAL;
    } else if (shrinks) {
        bound = std::min(bound, needed);
    } else if (is_idle) {
        bound = HUGE_VAL;
    }
    if ((shrinks || bound != safety.slack_max) && !is_idle && safety.fit.is_sure &&
        !safety.loan->lent().empty()) {
        if (safety.earmarks_asked_at > allocation.earmarked_at) return false;
        if (each.now - safety.earmarks_asked_at > slack_rest) {
            safety.earmarks_asked_at = each.now;
            return false;
        }
    }
    if (std::exchange(safety.slack_max, bound) == bound) return false;
    safety.earmarks_asked_at = {};
    return true;
}

model::Losses Limits::lendable(const Case& each) const {
    model::Losses room = earmarked_in(each.id);
    const model::Losses& whole = each.safety.room.by_scenario();
    model::for_scenarios([&](std::size_t s) { room[s] = whole[s] - room[s]; });
    return room;
}

// For an account whose claims are beyond its room. `extra` counts like them.
std::optional<double> Limits::level_under_orders(const Case& each, double least,
                                                 double extra) const {
    const Safety& safety = each.safety;
    if (!safety.loan || !safety.loan->is_confirmed() || safety.lagging != 0 ||
        each.claimed + extra <= least) {
        return std::nullopt;
    }
    const Leaning leaning(each.id, office_.books, each.allocation, safety.loan->lent(),
                          marks_.model);
    return leaning.level_for(lendable(each), least, each.claimed + extra,
                             each.allocation.used_of(each.claimed) + extra);
}

// A cut-off gateway relies on its terms, so they grow first. True if the loan must wait for that.
static bool cut_to_terms(model::Losses& room, double level, double unpledged, Safety& safety) {
    const double size = safety.loan ? safety.loan->lent().step * Slack::steps_max : 0;
    const double growth = std::ranges::max(room) - level - size;
    if (growth <= unpledged) return false;
    safety.slope_wanted = growth;
    for (double& amount : room) amount = std::min(amount, level + size + unpledged);
    return true;
}

void Limits::lend(Case& each) {
    Safety& safety = each.safety;
    const Room& room = safety.room;
    const SlackLoan::Capacity capacity = safety.capacities.now;
    const Duration age = each.now - safety.lent_at;
    const double least = safety.earmarked != 0 ? model::least(lendable(each)) : safety.least;
    const double unlent = least - room.drift() - each.claimed;

    // The loan is in the way if it takes much of the money's room, or no longer fits by itself.
    const double taken = least - capacity.all;
    const bool in_the_way =
        taken > std::max(each.spare() / 16, 0.0) || (unlent >= 0 && each.left(capacity) < 0);
    const bool must =
        safety.loan && (unlent >= 0 ? in_the_way : each.left_where_lent(capacity) < 0);
    // The claims may not fit until gateways have reported under it.
    if (safety.is_loan_ahead && !safety.loan->is_confirmed()) return;
    const bool is_asked = !each.allocation.wants.all().empty();
    const double unpledged = std::max(slope_unpledged(each.id, safety), 0.0);
    const bool has_waited = safety.slope_wanted > 0 && safety.slope_wanted <= unpledged;
    if (!must && !has_waited &&
        each.now - safety.considered_at < (is_asked ? sessions_.round_trip() : slack_rest)) {
        return;
    }
    safety.considered_at = each.now;
    safety.slope_wanted = 0;
    if (!must && ((safety.loan && !safety.loan->is_confirmed()) || !is_worth_lending(each))) return;

    double kept = std::max(safety.slack_kept, slack_kept_min);
    if (must && age < slack_rest) kept = std::min(4 * kept, slack_kept_max);
    if (age > slack_calm) kept = std::max(kept / 4, slack_kept_min);

    const double drift =
        each.own_deficit() > 0 ? std::max(room.drift(), room.doubt()) : room.drift();
    const double plain = std::max(least, each.claimed + drift - each.own_deficit());
    const std::optional<double> leant_on =
        level_under_orders(each, least, drift - each.own_deficit());
    const double level = leant_on.value_or(plain);
    if (leant_on) kept = slack_kept_under_orders;
    const bool is_rebounded = safety.loan && safety.loan->is_confirmed() && bound_loan(each);
    model::Losses by_scenario = lendable(each);
    for (double& amount : by_scenario) amount = std::min(amount, level + safety.slack_max);
    if (!must && safety.loan && !is_rebounded) {
        const Slack& lent = safety.loan->lent();
        const double margin = SlackLoan::margin_for(by_scenario, level, kept);
        const double gain = model::most_of([&](std::size_t s) {
            const double above = by_scenario[s] - level;
            return above - std::max(1.5 * kept * above, margin) - lent[s];
        });
        const double lent_max = lent.step * Slack::steps_max;
        if (gain <= (leant_on == least ? 0 : is_asked || leant_on ? 0.01 : 0.2) * lent_max) return;
    }

    if (cut_to_terms(by_scenario, level, unpledged, safety) && !must) return;

    // Keeping back what open orders rest on would turn them into debts.
    safety.slack_kept = kept;
    bool is_leant_on = false;
    const model::Losses earmarked = earmarked_in(each.id);
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const std::size_t scenario = marks_.model.probes[probe];
        const double above = by_scenario[scenario] - level;
        const double leant = each.allocation.open[probe] - each.allocation.used_of(each.claimed) -
                             earmarked[scenario];
        if (above <= 0 || leant <= 0) continue;
        is_leant_on = true;
        kept = std::min(kept, std::max(1 - leant / above, 0.0) / 2 + slack_kept_under_orders);
    }
    // A loan that is in the way and no longer needed just ends.
    if (must && !is_leant_on && !leant_on && !needs_slack(each, 2 * slack_within_orders)) kept = 1;
    if (!safety.loan) safety.loan = std::make_unique<SlackLoan>(Slack{});
    if (!safety.loan->lend(by_scenario, level, kept, each.book.slack_lent, safety.lagging,
                           sessions_.next_version())) {
        return;
    }
    safety.lent_at = each.now;
    safety.is_loan_ahead = level < plain;
    book_loan(each);
    safety.needs_summing = safety.has_new_loan = has_new_slack = true;
    sum_up(each);
}

}  // namespace headroom::ledger
