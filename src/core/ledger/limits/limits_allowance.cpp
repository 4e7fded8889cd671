// What gateways are told so that they can guard an account by themselves, and how long that holds.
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
        if (safety.pledge.version <= sessions_.confirmed_version()) safety.pledge = {};
        safety.pledge.include(before);
        safety.pledge.version = sessions_.next_version();
        has_new_stops = true;
    }
    // What is at stake grows by little at a time, and can wait for the journal.
    bound.gross = before.gross;
    bound.vega = before.vega;
    bound.unlisted = before.unlisted;
    if (stricter_of(before, bound) != before) early_bounds.push_back({each.id, 0, bound});
}

Pledge Limits::kindest_terms(const Safety& safety) const {
    Pledge pledge =
        safety.pledge.version > sessions_.confirmed_version() ? safety.pledge : Pledge{};
    if (safety.told.lets_trade()) pledge.include(safety.told);
    return pledge;
}

// A gateway that hears no shard takes the allowance to be unleased, and all that it doesn't know of
// to be within `unlisted`. So both stay true until every gateway has confirmed other terms.
double Limits::pledged(const Case& each) const {
    const Safety& safety = each.safety;
    const Pledge pledge = kindest_terms(safety);
    const double claims_max = pledge.unlisted - beside_claims(each.id) - safety.listing.off;
    return std::max(pledge.allowance, safety.fit.capacity - safety.fit.with_lender - claims_max);
}

// Each change costs every gateway, so an amount is eased only after a rest or with a new stop.
void Limits::set_amounts(const Case& each, double left) {
    Safety& safety = each.safety;
    Terms& told = safety.terms;
    const double gross = safety.room.gross();
    const bool gives_all = std::exchange(safety.wants_pledge, false);
    const double unlisted = (gives_all ? left : 0) + std::max(each.claimed, safety.fit.leasable) +
                            beside_claims(each.id) + safety.listing.off;
    if (safety.fit.is_open) left = std::min(left, left + each.claimed - safety.fit.leasable);
    if (gives_all) {
        left = 0;
        safety.terms_set_at = each.now;
    }
    const double allowance = std::max(left, 0.0) / terms_spare;
    const double least = std::max(allowance_stretch_min * (gross + unlisted),
                                  allowance_orders_min * each.allocation.flow.large);
    const Terms fresh{
        Coarse::below(allowance >= least ? allowance : 0), Coarse::above(gross * gross_spare),
        Coarse::above(safety.room.vega() * terms_spare), Coarse::above(unlisted * unlisted_spare)};
    const bool is_far_off = fresh.allowance.value() > terms_spare * told.allowance.value() ||
                            2 * fresh.gross.value() < told.gross.value() ||
                            2 * fresh.vega.value() < told.vega.value() ||
                            2 * fresh.unlisted.value() < told.unlisted.value();
    Terms next = told;
    if (is_far_off && (safety.terms_changed || each.now - safety.terms_set_at > terms_rest)) {
        next.allowance = std::max(told.allowance, fresh.allowance);
        next.gross = std::min(told.gross, fresh.gross);
        next.vega = std::min(told.vega, fresh.vega);
        next.unlisted = std::min(told.unlisted, fresh.unlisted);
    }
    if (told.allowance.value() * allowance_spare_min > std::max(left, 0.0))
        next.allowance = fresh.allowance;
    if (told.gross.value() < gross) next.gross = fresh.gross;
    if (told.vega.value() < safety.room.vega()) next.vega = fresh.vega;
    if (told.unlisted.value() < unlisted) next.unlisted = fresh.unlisted;
    if (next == told) return;
    told = next;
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
    sheets_.follow(now, id, {office_.books.reference(), book}, safety.room,
                   sheet_off_part * (open + left), safety.listing);
    if (trades) set_amounts(each, left);
    tell(each);
    const double drift = safety.room.drift();
    Leeway leeway{stretch_between_looks_stopped, HUGE_VAL};
    if (!is_open) leeway.drift_min = drift + std::min(0.0, each.left());
    safety.leeway_class = 0;
    leeway.is_stopped_unseen = !is_open && unseen.rise > 0;
    if (!trades) return leeway;
    const double unlooked = std::max(0.0, left - safety.terms.allowance.value());
    leeway.stretch = (1 - leeway_for_fills - leeway_for_drift - leeway_for_blindness) * unlooked /
                     (growth_between_looks * gross + 1e-9);
    leeway.drift_max = drift + unseen.rise + leeway_for_drift * unlooked;
    // A gain shrinks the account's own deficit, and with it what can't deepen that.
    if (safety.own_deficit() > 0) {
        leeway.drift_min =
            std::max(leeway.drift_min, drift - safety.room.doubt() - leeway_for_drift * unlooked);
    }
    safety.leeway_class = Marks::class_for(leeway.stretch);
    leeway.unseen = unseen.held;
    leeway.blindness = leeway_for_blindness * unlooked;
    leeway.stake = each.claimed + beside;
    leeway.fills = leeway_for_fills * unlooked;
    return leeway;
}

}  // namespace headroom::ledger
