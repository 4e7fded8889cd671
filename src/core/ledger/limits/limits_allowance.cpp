// What gateways are told so that they can guard an account by themselves, and how long that holds.
#include "base/invariant.h"
#include "ledger/limits/limits.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// A bound never blocks, as the proof of a block may not be saved yet.
void Limits::tell(const Case& each) {
    Safety& safety = each.safety;
    Terms bound = safety.terms;
    if (bound.stop != Reason::none && bound.stop != Reason::price_move)
        bound.stop = Reason::recalled;
    if (!std::exchange(safety.terms_changed, false)) return;
    changed_terms.push_back({.account = each.id, .terms = safety.terms});
    const Terms before = std::exchange(safety.told, safety.terms);
    if (before.lets_trade() &&
        (!safety.told.lets_trade() || safety.told.allowance < before.allowance ||
         safety.told.unlisted > before.unlisted)) {
        keep_pledge(safety, Pledge::of(before));
    }
    // New holdings are unlisted until a sheet has them, and what is yet to go out waits for these.
    bound.gross = before.gross;
    bound.vega = before.vega;
    if (slope_out(each) <= before.unlisted.value()) bound.unlisted = before.unlisted;
    if (stricter_of(before, bound) != before) early_bounds.push_back({each.id, 0, bound});
}

void Limits::keep_pledge(Safety& safety, Pledge pledge) {
    safety.pledges.add(pledge, {safety.confirmed, sessions_.next_version()});
    has_new_stops = true;
}

// The last leader's terms may have allowed for no more than is out, and stated all that is left.
// So this takes the kindest view of the claims: what first reports may yet free was never out.
void Limits::inherit_pledge(const Case& each) {
    const double slope = slope_out(each);
    if (slope <= 0) return;
    const AccountBook& book = each.book;
    double debts = 0;
    for (const auto& [seat, stake] : book.stakes) debts += to_double(stake.debt);
    const double fills_twice = to_double(book.counted_twice);
    const double loans_twice = std::min(debts, to_double(book.allotted));
    const double unseen_rise = std::max(0.0, each.claimed - to_double(book.claimed));
    const double left = each.left() + fills_twice + loans_twice + unseen_rise;
    keep_pledge(each.safety, {std::max(0.0, left), slope - debts - fills_twice});
}

Pledge Limits::binding_pledge(const Safety& safety) {
    return safety.pledges.binding(safety.confirmed).with(Pledge::of(safety.told));
}

double Limits::slope_out(const Case& each) const {
    return to_double(each.book.claimed) + beside_claims(each.id) + each.safety.listing.off;
}

void Limits::fit_to_pledge(const Case& each) const {
    Fit& fit = each.safety.fit;
    const Pledge pledge = binding_pledge(each.safety);
    const double unclaimed = fit.capacity - fit.with_lender;
    const double claims_max = pledge.unlisted - beside_claims(each.id) - each.safety.listing.off;
    fit.pledged = std::max({pledge.allowance, unclaimed - claims_max, fit.unleasable});
    // The run that waits may have no room for more.
    if (each.safety.run_leaves) fit.pledged = std::max(fit.pledged, unclaimed);
    fit.keeps_pledge = slope_out(each) <= pledge.unlisted &&
                       (fit.is_open ? each.left() : each.left_where_stocked()) >= pledge.allowance;
    const double unpledged = std::max(fit.claimed, unclaimed - fit.pledged);
    const bool wants_more = fit.ceiling > unpledged * (1 + 1e-9) || each.safety.wants_pledge;
    fit.awaits_pledge = (fit.is_open && fit.pledged > 0 && wants_more) ||
                        (fit.is_sure && each.allocation.has_debts && !fit.keeps_pledge);
    if (fit.pledged > 0) fit.ceiling = std::min(fit.ceiling, unpledged);
}

// New terms cost every gateway, so a loss first takes what the lender has too much. True if it has.
bool Limits::spare_allowance(Case& each, Allocation& allocation) {
    const Fit& fit = each.safety.fit;
    const double left = each.left() - std::max(fit.with_lender, fit.by_scenario);
    if (!fit.is_open || left >= room_to_keep(each.safety.terms, fit.pace)) return false;
    const double excess = std::max(each.claimed - fit.leasable, 0.0);
    const Money taken = allotments_.take_back(each.id, allocation, money_below(excess));
    each.claimed -= to_double(taken);
    return taken != Money{};
}

void Limits::follow_sheet(const Case& each, double tolerated) {
    const double audience = static_cast<double>(each.allocation.seats.count()) /
                            std::max(office_.settings.topology.gateways, 1U);
    Safety& safety = each.safety;
    double listed =
        sheets_.follow(each.now, each.id, audience, safety.room, tolerated, safety.listing);
    // A new holder has no sheet yet, and goes by the gross in its terms.
    if (safety.told.lets_trade() && each.allocation.habit != Habit::everywhere)
        listed =
            std::max(listed, safety.room.gross() - safety.told.gross.value() - safety.listing.off);
    if (listed == 0) return;
    if (safety.told.lets_trade()) keep_pledge(safety, Pledge::of(safety.told));
    safety.pledges.on_listed(listed);
    const Duration age = each.now - std::exchange(safety.listed_at, each.now);
    safety.listed_lately = (safety.listed_lately + listed) /
                           (1 + seconds_in(age) / seconds_in(office_.settings.lease_term));
}

void Limits::set_amounts(const Case& each, double left) {
    Safety& safety = each.safety;
    const Fit& fit = safety.fit;
    double to_go = std::max(fit.leasable - each.claimed, 0.0);
    if (std::exchange(safety.wants_pledge, false) && left - fit.unleasable > 1.01 * to_go) {
        to_go = left - fit.unleasable;
        safety.terms_set_at = each.now;
    }
    const Amounts amounts{
        .left = std::min(left - (fit.is_open ? to_go : 0), safety.run_leaves.value_or(HUGE_VAL)),
        .gross = safety.room.gross(),
        .vega = safety.room.vega(),
        .unlisted = each.claimed + to_go + beside_claims(each.id) + safety.listing.off,
        .listed_lately = safety.listed_lately,
        .large_order = each.allocation.flow.large,
        .pace = fit.pace,
        .age = safety.terms_changed ? Duration::max() : each.now - safety.terms_set_at};
    const Terms next = restated(safety.terms, amounts, lag_);
    INVARIANT(next.allowance.value() <= left);
    if (std::exchange(safety.terms, next) == next) return;
    safety.terms_changed = true;
    safety.terms_set_at = each.now;
}

// Nobody here knows what open orders are in, so they are on no sheet.
Limits::Leeway Limits::set_allowance(Instant now, AccountId id, AccountState& state) {
    Safety& safety = state.safety;
    const AccountBook& book = office_.books.account(id);
    if (safety.stop_version == 0) return {};
    const Case each{now, id, book, safety, state.allocation, claimed_of(id, state)};
    const bool is_open = safety.terms.stop == Reason::none;
    const double beside = beside_claims(id);
    const bool trades = is_open || (safety.terms.reduces != 0 && beside > 0);
    // The lender may lend all that it has before the next review.
    double unused = each.left() - std::max(safety.fit.with_lender, safety.fit.by_scenario);
    if (!is_open) {
        const double kept = std::min(safety.capacity.where_stocked, escrow_.kept(id));
        const bool is_wanted = state.allocation.wanted_money > 0;
        unused = trades && kept != HUGE_VAL && !is_wanted ? kept - each.taken_in_stop() : 0;
    }
    const double left = std::max(0.0, unused - safety.room.let_pass());
    const BlindSpots::Unseen unseen = blind_spots_.of(id, state.allocation);
    const double gross = safety.room.gross() + safety.room.vega() + unseen.held;
    const double open = state.allocation.used_of(each.claimed) +
                        (is_open ? safety.least - safety.capacity.all : beside);
    follow_sheet(each, sheet_off_part * (open + left) / (1 + sheet_haste_per_swing * lag_.swing()));
    if (trades || safety.step == Step::pledged) set_amounts(each, left);
    tell(each);
    const double drift = safety.room.drift();
    Leeway leeway{.drift_max = HUGE_VAL};
    // A block must end as soon as its proof does.
    leeway.may_open_unseen = !is_open && is_word_late_ && safety.fit.pace == Pace::slow &&
                             verdict_of(safety.terms.stop) != Verdict::block;
    if (!is_open && !leeway.may_open_unseen) leeway.drift_min = drift + std::min(0.0, each.left());
    safety.is_roomy = false;
    leeway.is_stopped_unseen = !is_open && unseen.rise > 0;
    if (!trades) return leeway;
    const double unlooked = std::max(0.0, left - safety.terms.allowance.value());
    leeway.drift_max = drift + unseen.rise + leeway_for_drift * unlooked;
    // A gain shrinks the account's own deficit, and with it what can't deepen that.
    if (safety.own_deficit() > 0) {
        leeway.drift_min =
            std::max(leeway.drift_min, drift - safety.room.doubt() - leeway_for_drift * unlooked);
    }
    safety.is_roomy = unlooked > roomy_stretch * gross;
    leeway.unseen = unseen.held;
    leeway.blindness = leeway_for_blindness * unlooked;
    leeway.stake = each.claimed + beside;
    leeway.fills = leeway_for_fills * unlooked;
    return leeway;
}

}  // namespace headroom::ledger
