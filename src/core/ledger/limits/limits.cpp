#include "ledger/limits/limits.h"

#include <numeric>

#include "ledger/tuning.h"
#include "ledger/valuation/unknown_room.h"

namespace headroom::ledger {

using namespace tuning;

double Limits::Case::left() const {
    return std::min(safety.capacity.all - safety.room.drift(), to_double(money_max)) - claimed;
}

// A move that all scenarios share changes nothing about the account's own deficit, but the drift
// can't tell which part is shared.
double Limits::Case::taken_in_stop() const {
    const Room& room = safety.room;
    const double depth = safety.own_deficit();
    return (depth > 0 ? std::max(room.drift(), room.doubt()) : room.drift()) + claimed - depth;
}

double Limits::Case::left_where_stocked() const {
    return safety.capacity.where_stocked - taken_in_stop();
}

double Limits::Case::spare() const { return left() + claimed - allocation.used_of(claimed); }

void Limits::begin_round(Instant now, const prices::Swings& swings, bool is_word_late) {
    is_word_late_ = is_word_late;
    lag_.on_tick(now, sessions_.round_trip(), swings);
    holdings_left_ = holdings_valued_per_call;
    loans_are_quick_ = allotments_.are_quick(now);
}

void Limits::on_run(records::RunCompleted run, Safety& safety) {
    safety.pending_run = std::move(run);
    safety.run_leaves.reset();
}

void Limits::on_booked(Instant now, const DropEvent& event, Safety& safety) {
    const Books& books = office_.books;
    const double charge = to_double(event.token.unit_charge) * event.quantity;
    const bool has_resting = !books.account(event.account).resting.empty();
    const Incarnation incarnation = event.token.incarnation;
    const bool was_adopted = incarnation != Incarnation{} && !books.seat_of(incarnation);
    if (has_resting) safety.room.add_doubt(charge);
    // Orders may use the depth of a deficit, so one that rested on this order must go with it.
    if (was_adopted && (!has_resting || safety.least < 0)) safety.needs_valuing = true;
    if (event.kind != DropKind::fill) return;
    inquests_.on_fill(event);
    safety.listing.on_fill(books.reference(), event, marks_);
    safety.needs_valuing =
        safety.needs_valuing || !safety.room.add_fill(books.reference(), event, marks_);
    safety.needs_summing = true;
    if (!books.seat_of(event.token.incarnation)) {
        if (event.token.incarnation == Incarnation{}) safety.reckoned_at = now;
        return;
    }
    if (now >= safety.just_booked_until) {
        safety.just_booked = 0;
        safety.just_booked_until = now + fill_report_round_trips * sessions_.round_trip();
    }
    safety.just_booked += charge;
}

void Limits::on_fills(Seat seat, const FillUsage& fills) const {
    const AccountBook& book = office_.books.account(fills.account);
    const Money amount = fills.risen - book.fills_of(seat, fills.exchange).risen;
    if (amount <= Money{}) return;
    office_.commit(records::FillsRisen{fills.account, seat, fills.exchange, amount});
}

bool Limits::is_waiting(const Safety& safety) {
    const bool is_unsure = !safety.fit.is_open && safety.terms.stop == Reason::none;
    return safety.step != Step::in_force || is_unsure || safety.fit.awaits_pledge;
}

double Limits::claimed_of(AccountId id, const AccountState& state) const {
    return to_double(office_.books.account(id).claimed) +
           blind_spots_.of(id, state.allocation).rise;
}

// Any gateway may have the last leader's terms, until all have confirmed some of this one's.
void Limits::note_confirmed(const Case& each) const {
    std::uint64_t confirmed = sessions_.confirmed_version();
    if (each.allocation.habit != Habit::everywhere && sessions_.has_confirmed_any()) {
        confirmed = sessions_.next_version() - 1;
        for (const auto& [seat, seated] : each.allocation.seats)
            confirmed = std::min(confirmed, sessions_.confirmed_by(each.now, seat));
    }
    each.safety.confirmed = std::max(each.safety.confirmed, confirmed);
}

void Limits::look(Case& each) const {
    Safety& safety = each.safety;
    if (!each.must_look &&
        each.now - safety.looked_at < look_rest_per_holding * safety.room.holdings())
        return;
    const double before = safety.room.drift();
    if (std::exchange(safety.looked_at_version, marks_.version()) != marks_.version()) {
        safety.room.look(marks_);
    } else if (safety.slide_max == 0) {
        return;
    }
    const double elapsed_s = seconds_in(each.now - std::exchange(safety.looked_at, each.now));
    const double slides = elapsed_s / seconds_in(slide_time);
    safety.slide =
        safety.slide / (1 + slides) + (safety.room.drift() - before) / std::max(1.0, slides);
    safety.slide_max /= 1 + elapsed_s / seconds_in(cushion_memory);
    safety.slide_max = std::max(safety.slide, safety.slide_max > 1e-3 ? safety.slide_max : 0);
}

void Limits::value(Case& each) {
    Safety& safety = each.safety;
    safety.value(each.now,
                 {office_.books.reference(), each.book, safety.tried_run(),
                  office_.settings.price_threshold, false, adopted_spreads_.of(each.id, each.book)},
                 marks_);
    const std::size_t holdings = safety.room.holdings() + 8;
    holdings_valued_ += holdings;
    holdings_left_ -= static_cast<std::ptrdiff_t>(holdings);
}

bool Limits::is_worth_valuing(const Case& each) const {
    const Safety& safety = each.safety;
    const Room& room = safety.room;
    if ((room.doubt() == 0 && !room.has_new_fills()) || holdings_left_ <= 0) return false;
    if (each.is_for_look && is_word_late_ && each.allocation.flow.orders_per_s < quiet_orders_per_s)
        return false;
    const double left = each.left() + each.excused;
    const bool would_stop = safety.terms.stop == Reason::none
                                ? left < 0
                                : safety.terms.reduces != 0 && each.left_where_stocked() < 0;
    // Gateways are waiting for the word on a look, and the account has a turn soon anyway.
    if (would_stop || each.is_for_look) return would_stop;
    const Duration age = each.now - safety.valued_at;
    if (age < valuation_rest + valuation_rest_per_holding * room.holdings()) return false;
    return age > valuation_age_max || room.is_cluttered() || (left < 0 && room.has_new_fills()) ||
           room.doubt() > doubt_part_max * std::abs(each.spare());
}

void Limits::sum_up(Case& each) const {
    Safety& safety = each.safety;
    const model::Losses& room = safety.room.by_scenario();
    const bool is_new = std::exchange(safety.needs_summing, false);
    if (is_new) {
        safety.least = model::least(room);
        safety.most = model::most_of([&](std::size_t s) { return room[s]; });
        escrow_.on_new_room(each.id);
    }
    const Pool* pool = escrow_.pool(each.id);
    if (pool == nullptr) {
        safety.capacity = {safety.least};
        return;
    }
    escrow_.tighten(each.id, room, each.taken_in_stop() + binding_pledge(safety).allowance);
    if (escrow_.take_change(each.id) || is_new) safety.capacity = pool->capacity(room);
}

void Limits::review(Instant now, AccountId id, AccountState& state, Occasion occasion) {
    const AccountBook& book = office_.books.account(id);
    Safety& safety = state.safety;
    if (safety.pending_run && safety.pending_run->run < book.first_valid_run) {
        safety.pending_run.reset();
        safety.run_leaves.reset();
        on_book_changed(safety);
    }
    if (book.run_completed == 0 && !safety.pending_run) return;
    Case each{now, id, book, safety, state.allocation, claimed_of(id, state)};
    each.is_for_look = occasion == Occasion::look;
    each.must_look = occasion != Occasion::levelling || !safety.is_roomy;
    if (now < safety.just_booked_until) {
        each.excused = std::min(safety.just_booked, to_double(book.counted_twice));
    }
    if (safety.stop_version == 0) safety.reckoned_at = now;
    note_confirmed(each);
    if (safety.run_leaves && binding_pledge(safety).allowance <= *safety.run_leaves) {
        safety.run_leaves.reset();
        on_book_changed(safety);
    }
    look(each);
    if (safety.needs_valuing || (safety.room.has_doubted_fills() && !each.is_for_look) ||
        (occasion == Occasion::levelling && safety.room.has_new_guesses(marks_))) {
        value(each);
    }
    sum_up(each);
    make_way(each, state.allocation);
    if ((safety.least < 0 && safety.room.has_new_fills()) || is_worth_valuing(each)) {
        value(each);
        sum_up(each);
        make_way(each, state.allocation);
    }
    if (safety.stop_version == 0 && !sessions_.has_confirmed_any()) inherit_pledge(each);
    settle_limit(each);
    if (safety.step == Step::pledged && safety.tried_run()) put_run_off(each, state.allocation);
    watch_deficit(each);
    if (!model::has_groups(marks_.model.source)) adopted_spreads_.watch(now, id, book, inquests_);
    set_stop(each);
    set_ceiling(each);
    offer(each);
    set_fit(each);
    if (spare_allowance(each, state.allocation)) set_fit(each);
}

// What the lender has not lent is the first to go, and needs neither a stop nor a recall.
void Limits::make_way(Case& each, Allocation& allocation) {
    const double left = each.left();
    if (left >= 0) return;
    const Money most = money_above(allotment_band * to_double(allocation.allotted) - left);
    each.claimed -= to_double(allotments_.take_back(each.id, allocation, most));
}

// The room already rests on the new limit, and nothing is granted from it until the books do.
void Limits::settle_limit(Case& each) {
    const AccountBook& book = each.book;
    Safety& safety = each.safety;
    const records::RunCompleted* run = safety.tried_run();
    const Step settled = safety.run_leaves ? Step::pledged : Step::in_force;
    const Money limit = run ? limit_of(run->outcome, book.added_since_snapshot(), book.cap)
                            : limit_of(book.outcome, book.added_since_run(), book.cap);
    if (!run && limit == book.limit) {
        safety.step = settled;
        return;
    }
    const Pool* pool = escrow_.pool(each.id);
    const bool holds_nothing = book.claimed == 0 && (pool == nullptr || pool->empty());
    const bool fits = holds_nothing || (!run && limit > book.limit) || each.left() >= 0;
    const bool is_shut = safety.terms.stop != Reason::none && safety.terms.reduces == 0;
    if (!fits &&
        !(is_shut && safety.stop_version != 0 && safety.stop_version <= safety.confirmed)) {
        safety.step = Step::frozen;
        return;
    }
    const double allowance = binding_pledge(safety).allowance;
    if (!holds_nothing && (run || limit < book.limit) && allowance > std::max(each.left(), 0.0)) {
        safety.step = Step::pledged;
        return;
    }
    if (safety.pending_run && run) {
        safety.pending_run->limit = limit;
        if (run->run > safety.run_before_suspicion) safety.run_at = each.now;
        office_.commit(*safety.pending_run);
        safety.pending_run.reset();
    } else {
        office_.commit(records::LimitChanged{.account = each.id, .limit = limit});
    }
    escrow_.on_new_limit(each.id);
    safety.step = settled;
    safety.reckoned_at = each.now;
}

// The last run binds until this one completes, and in some scenario it may be the lower.
void Limits::put_run_off(Case& each, Allocation& allocation) {
    if (!is_room_known(office_.books, each.id)) return;  // It is stopped anyway.
    each.safety.run_leaves = std::max(each.left(), 0.0) / 2;
    on_book_changed(each.safety);
    value(each);
    sum_up(each);
    make_way(each, allocation);
    settle_limit(each);
}

// A stop comes only once the claims are beyond the room on the kindest view, since a gateway's
// report of a fill is as quick as a stop would be. It ends only on the strictest.
Terms Limits::stop_of(const Case& each) const {
    const Safety& safety = each.safety;
    const Terms& before = safety.terms;
    if (office_.books.halt_of(each.id) != Halt::none) return {.stop = Reason::kill_switch};
    if (safety.step == Step::frozen || !is_room_known(office_.books, each.id)) {
        return {.stop = Reason::recalled};
    }

    const bool was_open = before.stop == Reason::none;
    // Gateways guard an open account against the moves since the last look, but not for ever.
    const bool has_prices = marks_.are_fresh(each.now);
    if (!has_prices && (!was_open || blind_spots_.is_deaf())) return {.stop = Reason::price_move};
    if (was_open ? each.left() + each.excused >= 0 : each.left() >= 0) {
        return {.stop = Reason::none};
    }
    const bool reduces = was_open || before.reduces != 0
                             ? each.left_where_stocked() + each.excused >= 0
                             : each.left_where_stocked() >= 0;
    // Only gateways know whether its open orders are in a name that has jumped.
    const bool moved = safety.room.largest_move() > 0 || safety.room.drift() > 0 ||
                       safety.room.has_doubts() || marks_.doubts.has_any(Grade::jump);
    Terms terms{.stop = moved ? Reason::price_move : Reason::recalled, .reduces = reduces};
    if (const auto full = full_scenario(each); full && has_prices) {
        terms.stop = safety.deficit_since != Instant{} ? Reason::deficit : Reason::no_headroom;
        terms.full_in = *full;
    }
    return terms;
}

void Limits::set_stop(Case& each) {
    Safety& safety = each.safety;
    Terms terms = stop_of(each);
    terms.allowance = safety.terms.allowance;
    terms.gross = safety.terms.gross;
    terms.vega = safety.terms.vega;
    terms.unlisted = safety.terms.unlisted;
    terms.lane = safety.terms.lane;
    if (terms == safety.terms && safety.stop_version != 0) return;
    safety.terms = terms;
    safety.stop_version = sessions_.next_version();
    safety.terms_changed = has_new_stops = true;
}

void Limits::set_ceiling(const Case& each) const {
    Safety& safety = each.safety;
    const Allocation& allocation = each.allocation;
    CeilingWish wish{
        .level = std::max(safety.capacity.all, safety.room.drift()) - safety.own_deficit(),
        .part = allocation.counting == Counting::slack ? slack_lent_part : 0,
        .slope = allocation.wanted_slope};
    if (allocation.counting == Counting::whole) {
        wish.level = safety.room.drift() - safety.own_deficit();
        wish.part = 1;
        wish.slope += steep_orders * allocation.flow.large;
    }
    if (safety.fit.pace == Pace::busy) wish.idle_slope_max = working_amount(allocation.flow);
    if (each.is_for_look || (wish.part == safety.ceiling_part && each.now < safety.ceiling_due &&
                             allocation.wanted_slope == 0))
        return;
    safety.ceiling_part = wish.part;
    safety.ceiling_due = each.now + ceiling_interval;
    escrow_.set_ceiling(each.id, safety.room.by_scenario(), wish);
}

// The last of a nearly full account's room goes to the lender, for just the orders that need it.
void Limits::offer(const Case& each) const {
    Safety& safety = each.safety;
    const Allocation& allocation = each.allocation;
    Fit& fit = safety.fit;
    fit.by_scenario = fit.with_lender = 0;
    const Pool* pool = escrow_.pool(each.id);
    if (pool == nullptr) return;

    const Pledge pledge = binding_pledge(safety);
    fit.bound = {};
    if (safety.terms.lets_trade() && marks_.are_fresh(each.now) && sessions_.has_confirmed_any() &&
        safety.step != Step::pledged) {
        fit.bound = {each.taken_in_stop() + pledge.allowance,
                     pledge.unlisted - to_double(each.book.claimed) - safety.listing.off};
    }
    double last = 0;
    if (allocation.counting == Counting::whole && loans_are_quick_) {
        double spare = each.spare();
        for (const Want& want : allocation.wants.all())
            spare -= want.served && !want.is_by_scenario ? 1.01 * want.charge : 0;
        last = std::clamp(0.3 * spare, 0.0, last_orders * allocation.flow.mean);
    }
    const bool is_open = safety.terms.stop == Reason::none;
    const double kept = is_open ? std::max(fit.bound.kept, safety.capacity.all - last)
                                : fit.bound.kept + safety.slide_max;
    const double kept_before = escrow_.kept(each.id);
    const bool stands =
        kept_before > fit.bound.kept && std::abs(kept - kept_before) <= allocation.flow.mean;
    if (!each.is_for_look || !stands || escrow_.is_held_back(each.id))
        escrow_.offer(each.id, safety.room.by_scenario(), {kept, fit.bound.slope});
    if (escrow_.take_change(each.id)) safety.capacity = pool->capacity(safety.room.by_scenario());
    fit.by_scenario = std::max(last, allocation.wanted_money);
    fit.with_lender = std::max(safety.capacity.all - escrow_.kept(each.id), 0.0);
}

void Limits::set_fit(Case& each) const {
    Safety& safety = each.safety;
    Fit& fit = safety.fit;
    const bool is_stopped = safety.terms.stop != Reason::none;
    fit.claimed = each.claimed;
    fit.capacity = each.left() + each.claimed;
    fit.is_open = !is_stopped && each.left() >= 0;
    fit.has_prices = marks_.are_fresh(each.now);
    const bool may_reduce =
        is_stopped && safety.step == Step::in_force && each.left_where_stocked() >= 0;
    fit.is_sure = fit.has_prices && (fit.is_open || may_reduce);

    const std::uint32_t gateways = office_.settings.topology.gateways;
    fit.pace = pace_of(each.allocation.flow, each.allocation.habit != Habit::everywhere ||
                                                 office_.books.size() * gateways > many_stakes);
    const Use use{.used = each.allocation.used_of(each.claimed),
                  .spare = std::max(0.0, each.spare() - fit.by_scenario),
                  .beside = beside_claims(each.id) + safety.listing.off,
                  .slide = safety.slide_max,
                  .told = safety.terms,
                  .gateways = gateways,
                  .loans_are_quick = loans_are_quick_,
                  .pace = fit.pace};
    fit.is_fragile = fragile_stretch * safety.room.gross() > use.spare;
    const Handout handout = hand_out(use, each.allocation.flow, lag_);
    fit.cushion = handout.cushion;
    fit.unleasable = use.spare - handout.most;
    fit.swing = lag_.swing();
    fit.ceiling = use.used + handout.amount;
    if (use.spare == 0) fit.ceiling = std::min(fit.ceiling, fit.capacity);
    fit.leasable = fit.ceiling;
    fit_to_pledge(each);
}

}  // namespace headroom::ledger
