#include "ledger/budgets.h"

#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

Budgets::Budgets(Office& office, Sessions& sessions, const Policies& policies,
                 Understudy&& understudy, prices::Client& market, Lender* lender, Instant now)
    : office_(office),
      sessions_(sessions),
      market_(market),
      marks_(std::move(understudy.marks)),
      allotments_(office, sessions, lender),
      blind_spots_(office, sessions, marks_, escrow_),
      limits_(office, sessions, marks_, blind_spots_, allotments_, escrow_),
      leveller_(office, sessions, allotments_, escrow_, policies, marks_.model),
      closings_(office, sessions, marks_),
      states_(std::move(understudy.states)),
      holders_({office, sessions, policies, marks_, states_, audience_, allotments_, escrow_,
                leveller_, lookout_}),
      reopening_({office, sessions, audience_, holders_, leveller_, policies}),
      reviews_max_(std::min(reviews_per_call, policies.slice_max)),
      price_turn_(
          {office.books, marks_, blind_spots_, lookout_, states_, holders_, effort_, ahead(),
           [this](Instant time, auto places) { return review_for_prices(time, places); }},
          policies),
      bulletins_({office, sessions, marks_, doubt_watch_, allotments_, limits_, leveller_, states_,
                  audience_, holders_, ahead()},
                 reviews_max_),
      turn_due_(now) {
    on_standing_changed(now);
    std::vector places(states_.places().begin(), states_.places().end());
    understudy.activity.sort(places);
    reopening_.begin(now, std::move(places));
    for (const std::uint32_t place : states_.places()) {
        if (reopening_.waits(office.books.account_at(place)))
            lookout_.vacate(states_.slot_of(place));
    }
}

void Budgets::watch_doubts(Instant now) {
    if (!doubt_watch_.on_tick(now)) return;
    for (const std::uint32_t place : states_.places())
        Limits::on_book_changed(states_.edit(place).safety);
    on_standing_changed(now);
}

// Whatever the lender has woken by an old card is in the sweep.
void Budgets::on_standing_changed(Instant now, bool has_rooms) {
    const Books& books = office_.books;
    if (CardWriter* cards = holders_.cards(); cards != nullptr && has_rooms) {
        cards->void_all(states_.awake());
        hear_lender(now);
    }
    marks_.take_in(books.reference(), market_);
    restless_.resize(books.size());
    holders_.on_reference(now);
    swept_ = books.size() == 0 ? 0 : swept_ % books.size();
    unswept_ = books.size();
    bulletins_.set_rules_changed(true);
}

// New contracts must reach no gateway ahead of the stops that go with them, and neither must a
// session's first update.
void Budgets::sweep(Instant now) {
    const meter::Job job("sweep");
    const Books& books = office_.books;
    std::ptrdiff_t holdings_left = holdings_swept_per_call;
    for (std::size_t left = reviews_max_; left > 0 && unswept_ > 0 && holdings_left > 0; --left) {
        const std::size_t first = swept_ % books.size();
        const std::size_t place = first_of(states_.awake(), first);
        swept_ = std::min(place + 1, books.size());
        unswept_ -= std::min(swept_ - first, unswept_);
        if (place == books.size()) continue;
        const AccountId id = books.account_at(place);
        if (reopening_.may_wait(id)) {
            ++left;
            --holdings_left;
            continue;
        }
        if (books.is_outdated(id)) {
            Limits::on_book_changed(edit(id).safety);
            closings_.on_position_changed(id);
        }
        holdings_left -= std::ssize(books.account(id).holdings);
        review(now, id);
        finish_review(now, id);
    }
    sessions_.hold_version(unswept_ > 0);
    if (swept_edition_ != books.reference().edition()) bulletins_.set_rules_changed(false);
    if (unswept_ == 0) {
        swept_edition_ = books.reference().edition();
        bulletins_.set_rules_changed(true);  // Gateways confirm the version with them.
    }
}

void Budgets::revalue(Instant now, AccountId id) {
    Limits::on_book_changed(edit(id).safety);
    review(now, id);
    finish_review(now, id);
    touch(now, id);
}

void Budgets::on_account_changed(Instant now, AccountId id) {
    credit_bookings_.on_account_changed(id);
    revalue(now, id);
    closings_.on_position_changed(id);
    bulletins_.set_rules_changed(
        true);  // The command waits for a new version, even if no terms have changed.
}

void Budgets::on_terms_changed(Instant now, std::span<const AccountId> unvalued) {
    bulletins_.set_rules_changed(true);
    for (const AccountId id : unvalued) {
        if (is_awake(id)) Limits::on_book_changed(edit(id).safety);
    }
    if (!unvalued.empty()) on_standing_changed(now);
}

void Budgets::on_session(Instant now, Seat seat, AccountId id) {
    if (is_awake(id) && !reopening_.waits(id)) reopening_.greet(now, seat, id);
}

std::vector<AccountId> Budgets::begin_session(Seat seat) {
    std::vector<AccountId> held = audience_.begin_session(seat);
    // Only an earlier session with this leader can have left it anything in a pool.
    const bool is_new = sessions_.all()[seat].number == 0;
    std::erase_if(held, [&](AccountId id) {
        return reopening_.waits(id) && (is_new || escrow_.pool(id) == nullptr);
    });
    return held;
}

void Budgets::book_loans(Instant now) {
    escrow_.book_loans();
    for (const auto& [seat, id] : escrow_.borrowed) {
        if (audience_.has_begun(seat)) holders_.join(now, seat, id, /*is_active=*/true);
    }
    escrow_.borrowed.clear();
    while (const std::optional<Loan> loan = allotments_.next_loan()) {
        if (const std::optional<Seat> seat = office_.books.seat_of(loan->incarnation))
            holders_.join(now, *seat, loan->account, /*is_active=*/true);
        if (leveller_.on_loan(*loan, edit(loan->account).allocation)) hasten(now, loan->account);
        office_.append_if_large(now);
    }
}

// Afterwards, whoever has borrowed on older figures or terms than the lender now has is a holder.
void Budgets::hear_lender(Instant now) {
    const meter::Job job("loans");
    if (holders_.cards() != nullptr) allotments_.till()->fence();
    book_loans(now);
}

// It comes before the same Usage's money. True if the account's ceiling has become steeper.
bool Budgets::take_scenario_usage(Instant now, Seat seat, const Usage& usage,
                                  const BudgetReport& report) {
    const AccountId id = usage.account;
    const bool is_first = report.sequence == 0;
    if (usage.by_scenario == 0 || usage.by_scenario > report.by_scenario.size() ||
        report.by_scenario[usage.by_scenario - 1].account != id) {
        if (is_first) escrow_.on_nothing_held(seat, id);
        return false;
    }
    const ScenarioUsage& by_scenario = report.by_scenario[usage.by_scenario - 1];
    if (!reopening_.waits(id))
        leveller_.on_scenario_usage(now, seat, by_scenario, edit(id).allocation);
    const Money returned = usage.returned - office_.books.account(id).stake_of(seat).returned;
    escrow_.on_settled(seat, report.loans_settled, id);
    return escrow_.on_usage(seat, by_scenario, returned, is_first);
}

void Budgets::hold_returns(Seat seat, std::span<const FillUsage> fills,
                           std::span<const Usage> usages) {
    for (const Usage& usage : usages) {
        std::size_t own = 0;
        while (own < fills.size() && fills[own].account == usage.account) ++own;
        if (office_.books.owns(usage.account)) {
            const Money held = allotments_.hold_returns(seat, usage, fills.first(own));
            if (held != Money{} && !reopening_.waits(usage.account))
                price_turn_.on_new_debt(usage.account, to_double(held));
        }
        fills = fills.subspan(own);
    }
}

void Budgets::on_usage(Instant now, Seat seat, std::span<const FillUsage> fills,
                       std::span<const Usage> usages, const BudgetReport& report) {
    const bool is_first = report.sequence == 0;
    const Books& books = office_.books;
    book_loans(now);
    bars_.on_usage(seat, is_first);
    if (allotments_.may_have_relent(seat)) hold_returns(seat, fills, usages);
    ahead().each(fills, seat, &FillUsage::account, [&](const FillUsage& filled) {
        if (reopening_.waits(filled.account)) {
            leveller_.book_fills(seat, filled);
        } else {
            AccountState& state = holders_.join(now, seat, filled.account, /*is_active=*/false);
            leveller_.on_fills(seat, filled, state.allocation);
        }
        limits_.on_fills(seat, filled);
        awaited_fills_.on_reported(now, {filled.account, {seat, filled.exchange, filled.filled}});
    });
    ahead().each(usages, seat, &Usage::account, [&](const Usage& usage) {
        if (&usage != &usages.back() && (&usage)[1].by_scenario != 0)
            ahead().ask_scenarios((&usage)[1].account, seat);
        if (reopening_.waits(usage.account)) {
            take_scenario_usage(now, seat, usage, report);
            leveller_.book_usage(seat, usage);
            return reopening_.keep(seat, usage);
        }
        if (!holders_.heeds(seat, usage)) return;
        AccountState& state = holders_.join(now, seat, usage.account, usage.orders != 0);
        const WideMicros claimed = books.account(usage.account).claimed;
        const Money debt = books.account(usage.account).stake_of(seat).debt;
        const bool is_steeper = take_scenario_usage(now, seat, usage, report);
        leveller_.on_usage(now, seat, usage, is_first, state);
        // A debt that is held by scenario adds to no claim.
        const AccountBook& book = books.account(usage.account);
        const double added =
            std::max(to_double(book.claimed - claimed),
                     usage.by_scenario != 0 ? to_double(book.stake_of(seat).debt - debt) : 0);
        price_turn_.on_new_debt(usage.account, added, is_steeper);
        if (!is_first) nudge(now, usage.account);
    });
}

void Budgets::on_report_end(Instant now, Seat seat, const BudgetReport& report) {
    const Books& books = office_.books;
    Session& session = sessions_.all()[seat];
    session.marked = report.marked;
    ages_.meter_age("word_reported", now, report.marked);
    meter::count("usages", report.usage.size());
    escrow_.on_settled(seat, report.loans_settled);
    if (std::exchange(session.joined_now, false) && audience_.is_everyone()) {
        session.seeded_at_review = hurry_until_review_ = reviews_ + books.size();
    }
    // A flood of refused first orders must not hold up heartbeats. The rest are served on a retry.
    for (const Shortage& shortage : report.shortages) {
        const model::Underlyings& names = marks_.underlyings();
        if (!books.owns(shortage.account) || !is_awake(shortage.account) ||
            index_of(shortage.instrument) >= names.instruments())
            continue;
        if (reopening_.waits(shortage.account)) {
            reopening_.ask_for(shortage.account);
            continue;
        }
        if (edit(shortage.account).safety.valued_at == Instant{}) {
            touch(now, shortage.account);
            if (--valuations_left_ < 0) continue;
            revalue(now, shortage.account);
        }
        leveller_.on_shortage(now, seat, shortage, names.cells(names.slot_of(shortage.instrument)),
                              report.short_spreads, edit(shortage.account));
        level_by(now, books.place_of(shortage.account));
        hasten(now, shortage.account);
    }
    for (const ClosingUsage& usage : report.closings) {
        if (books.owns(usage.key.account) &&
            (usage.wanted > 0 || usage.resting > 0 ||
             books.account(usage.key.account).stake_of(usage.key, session.incarnation).held() !=
                 0)) {
            if (reopening_.waits(usage.key.account)) revalue(now, usage.key.account);
            holders_.join(now, seat, usage.key.account, /*is_active=*/true);
        }
    }
    closings_.on_report(now, seat, report.closings);
    covers_.on_report(seat, report.closings);
    credit_home_.on_report(now, seat, report);
}

void Budgets::on_run(Instant now, records::RunCompleted run) {
    const AccountId id = run.account;
    if (office_.books.is_outdated(id)) closings_.on_position_changed(id);
    if (holders_.keep_dormant(id)) {
        const AccountBook& book = office_.books.account(id);
        run.limit = limit_of(run.outcome, book.added_since_snapshot(), book.cap);
        office_.commit(run);
        return office_.append_if_large(now);
    }
    Limits::on_run(std::move(run), edit(id).safety);
    revalue(now, id);
}

// A fill uses up some of the time until the next look: its charge, and as much again for a move.
void Budgets::on_booked(Instant now, const DropEvent& event) {
    meter::count("fills");
    Safety& safety = edit(event.account).safety;
    limits_.on_booked(now, event, safety);
    credit_bookings_.on_booked(event);
    if (event.kind == DropKind::fill) closings_.on_position_changed(event.account);
    const double charge = to_double(event.token.unit_charge) * event.quantity;
    lookout_.on_fill(slot_of(event.account), safety.room.gauge(), 2 * charge);
    const bool is_reported = office_.books.seat_of(event.token.incarnation).has_value();
    // Otherwise its gateway's report is still to come, and does this.
    if (!is_reported || office_.books.account(event.account).counted_twice == 0)
        nudge(now, event.account);
}

// Only a levelling learns that an account has become busy.
void Budgets::level_by(Instant due, std::size_t place) {
    const auto& [safety, allocation] = states_[place];
    const bool has_woken =
        safety.fit.pace == Pace::slow && allocation.unlearned.orders > woken_by_orders;
    agenda_.add(due, place, safety.fit.pace == Pace::busy || has_woken);
}

void Budgets::hasten(Instant now, AccountId id) {
    const auto& [safety, allocation] = state(id);
    touch(now, id);
    if (!leveller_.are_loans_quick() || safety.fit.pace == Pace::one_of_few || !safety.fit.is_open)
        return;
    const double orders_per_s =
        std::max(allocation.flow.orders_per_s, allocation.unlearned.orders / unlearned_for_s);
    agenda_.add_needy(now, office_.books.place_of(id), orders_per_s);
}

void Budgets::touch(Instant now, AccountId id) {
    const Allocation& allocation = state(id).allocation;
    const double most = allocation.habit == Habit::casual ? casual_wait_s_max : wait_s_max;
    const double wait_s = 1 / std::max(allocation.flow.orders_per_s, 1 / most);
    level_by(now + std::chrono::round<Duration>(1s * wait_s), office_.books.place_of(id));
}

void Budgets::nudge(Instant now, AccountId id) {
    if (!leveller_.puts_off(now, id, state(id))) touch(now, id);
}

void Budgets::before_login_closes(Instant now, Seat seat, std::uint32_t exchange) {
    const auto closed = office_.books.holders()[seat].logins_closed | 1U << exchange;
    if (std::cmp_equal(std::popcount(closed), office_.books.exchanges()) &&
        allotments_.may_have_relent(seat)) {
        allotments_.hold_budgets(now, seat);
    }
}

// The seat's resting orders have just left its claim, and are not in any room yet.
void Budgets::on_reclaimed(Seat seat) {
    sessions_.all()[seat] = {};
    escrow_.on_reclaimed(seat);
    audience_.on_reclaimed(seat);
    for (std::size_t place = 0; place < states_.size(); ++place) {
        const AccountId id = office_.books.account_at(place);
        if (states_.has(place)) Leveller::on_reclaimed(seat, edit(id).allocation);
        if (office_.books.account(id).resting.empty()) continue;
        Limits::on_book_changed(edit(id).safety);
        credit_bookings_.on_account_changed(id);
    }
    hurry_until_review_ = reviews_ + states_.size();
}

// A first review pledges all that is left, for the last leader's terms. Those never rested on the
// lender's money, so that is freed only afterwards.
void Budgets::review(Instant now, AccountId id, Limits::Occasion occasion) {
    reopening_.open(now, id);
    AccountState& state = edit(id);
    if (state.safety.stop_version != 0 || occasion == Limits::Occasion::levelling)
        allotments_.settle_inheritance(id, state.allocation);
    Allocation& allocation = state.allocation;
    allocation.unheard = {};
    for (const Seat seat : overdue_) {
        const Probes& open = std::as_const(allocation).scenario_seats[seat].open;
        std::ranges::transform(allocation.unheard, open, allocation.unheard.begin(), std::plus{});
    }
    limits_.review(now, id, state, occasion);
    effort_.add(effort_per_review + limits_.take_holdings_valued());
}

void Budgets::finish_review(Instant now, AccountId id) {
    const Safety& safety = state(id).safety;
    price_turn_.set_lane(office_.books.place_of(id));
    const Limits::Leeway leeway = limits_.set_allowance(now, id, edit(id));
    restless_[office_.books.place_of(id)] = state(id).allocation.habit != Habit::casual ||
                                            safety.terms.stop != Reason::none ||
                                            escrow_.pool(id) != nullptr;
    lookout_.on_reviewed(slot_of(id), safety.room.gauge(), leeway);
    if (Limits::is_waiting(safety) || escrow_.is_held_back(id))
        waiting_.add(now + std::max(look_interval, beat_), office_.books.place_of(id));
    if (leeway.may_open_unseen) waiting_.add(now + reopening_wait, office_.books.place_of(id));
    office_.append_if_large(now);
}

// A newcomer has no lease yet, and gets one once all accounts have had a turn with it.
void Budgets::reopen_more(Instant now) {
    const meter::Job job("reopening");
    std::ptrdiff_t holdings_left = holdings_swept_per_call;
    for (std::size_t left = std::min(reopened_per_call, reviews_max_);
         left > 0 && holdings_left > 0; --left) {
        const std::optional<AccountId> id = reopening_.next(now);
        if (!id) break;
        holdings_left -= std::ssize(office_.books.account(*id).holdings);
        review(now, *id);
        level(now, *id);
    }
    for (Session& session : sessions_.all()) {
        if (session.owes_everything && session.seeded_at_review != 0)
            session.seeded_at_review = hurry_until_review_ = reviews_ + states_.size();
    }
}

void Budgets::level(Instant now, AccountId id) {
    if (!is_awake(id) || reopening_.waits(id)) return;
    AccountState& state = edit(id);
    leveller_.write_off_stranded(state.allocation);
    review(now, id, Limits::Occasion::levelling);
    if (office_.books.account(id).run_completed != 0) {
        if (leveller_.level_stocks(now, id, state)) review(now, id, Limits::Occasion::levelling);
        leveller_.level(now, id, state.safety, state.allocation);
    }
    finish_review(now, id);
    holders_.on_levelled(now, id);
}

// True if it has stopped the account.
bool Budgets::review_for_prices(Instant now, std::uint32_t place) {
    if (!states_.has(place)) return false;
    const AccountId id = office_.books.account_at(place);
    if (reopening_.waits(id)) {
        lookout_.vacate(states_.slot_of(place));
        return false;
    }
    const auto& [safety, allocation] = states_[place];
    const Fit before = safety.fit;
    review(now, id, Limits::Occasion::look);
    leveller_.refill(id, safety.fit, edit(id).allocation);
    finish_review(now, id);
    const Fit& fit = safety.fit;
    const bool holds_too_much =
        fit.claimed - to_double(allocation.allotted) > fit.ceiling + fit.cushion / 2;
    const bool is_unpledged = before.awaits_pledge && (fit.pledged < before.pledged ||
                                                       (fit.keeps_pledge && !before.keeps_pledge));
    const bool may_grant =
        fit.is_sure && (!before.is_sure || fit.is_open != before.is_open || is_unpledged);
    const bool has_gained = fit.capacity > before.capacity + fit.cushion;
    const bool is_wanted = allocation.advice.watching || !allocation.wants.all().empty();
    const bool has_closed = before.is_open && !fit.is_open;
    const bool holds_stocks =
        before.is_sure && !fit.is_sure && safety.capacity.where_stocked != HUGE_VAL;
    if ((holds_too_much && allocation.free > 0) || may_grant || has_closed || holds_stocks ||
        (has_gained && is_wanted) ||
        (allocation.habit == Habit::casual && allocation.seats.count() == 0)) {
        touch(now, id);
    }
    return has_closed;
}

std::size_t Budgets::review_for_prices(Instant now, std::span<const std::uint32_t> places) {
    const auto id_at = [&](std::uint32_t place) { return office_.books.account_at(place); };
    std::size_t stopped = 0;
    ahead().each(places, Lookahead::to_review, id_at,
                 [&](std::uint32_t place) { stopped += review_for_prices(now, place) ? 1 : 0; });
    return stopped;
}

void Budgets::follow_hearing(Instant now) {
    const bool are_fresh = marks_.are_fresh(now);
    if (const std::pair hearing{are_fresh, is_deaf()};
        std::exchange(hearing_, hearing) != hearing) {
        hurry_until_review_ = reviews_ + states_.size();
        holds_word_ = price_turn_.vouched().of(Lane::common).guarded == FeedPlace{};
        reopened_by_.reset();
    }
    if (!holds_word_ || !are_fresh) return;
    if (!reopened_by_ && reviews_ >= hurry_until_review_) reopened_by_ = office_.appended();
    holds_word_ = !reopened_by_ || !office_.is_saved(*reopened_by_);
}

// A report that has not been renewed on time proves no account full.
void Budgets::find_overdue(Instant now) {
    const auto is_overdue = [&](Seat seat) {
        const Session& session = sessions_.all()[seat];
        return session.incarnation != Incarnation{} &&
               now - session.heard_at > office_.settings.lease_renewal * 3 / 2;
    };
    std::erase_if(overdue_, std::not_fn(is_overdue));
    const std::size_t known = overdue_.size();
    for (std::size_t each = 0; each < sessions_.all().size(); ++each) {
        const auto seat = static_cast<Seat>(each);
        if (is_overdue(seat) && std::ranges::count(overdue_, seat) == 0) overdue_.push_back(seat);
    }
    if (overdue_.size() == known) return;
    for (const std::uint32_t place : states_.places()) {
        const AccountState& state = states_[place];
        const auto has_orders = [&](Seat seat) {
            return state.allocation.scenario_seats.has(seat);
        };
        if ((state.allocation.advice.watching ||
             verdict_of(state.safety.terms.stop) == Verdict::block) &&
            std::ranges::any_of(std::span(overdue_).subspan(known), has_orders))
            level_by(now, place);
    }
}

// No look is vouched for, and no terms are replaced, until the lender goes by them.
bool Budgets::work(Instant now, Instant fills_booked_until, Rhythm::Round round, Duration beat) {
    beat_ = beat;
    if (round.reads && !price_turn_.has_express_debtors()) return true;
    const meter::Job job("round");
    effort_.begin_round(/*is_short=*/!round.is_whole());
    ages_.on_prices(now, marks_.place());
    meter::wait("prices", now - market_.complete_at());
    watch_doubts(now);
    if (CardWriter* cards = holders_.cards())
        cards->on_tick(doubt_watch_.changed_spans, marks_.are_fresh(now));
    bars_.tell_lender(now, blind_spots_);
    hear_lender(now);
    bars_.note();
    valuations_left_ = refusals_valued_per_call;
    // Gateways whose reports are unread would pass for late.
    if (!round.reads) follow_market(now, fills_booked_until);
    // No update may go ahead of a sweep's slice.
    if (round.reads && !is_pressed()) price_turn_.review_express_debtors(now);
    const bool is_behind = round.reads || do_work(now, round);
    credit_bookings_.on_tick(now);
    credit_home_.on_tick(now);
    audience_.warn_lender(limits_.changed_terms);
    hear_lender(now);
    return is_behind || !reopening_.is_over();
}

void Budgets::send_updates(Instant now) {
    const Vouched& vouched = price_turn_.vouched();
    ages_.meter_age("word_guarded", now, vouched.of(Lane::express).guarded);
    ages_.meter_age("word_settled", now, vouched.of(Lane::express).settled);
    ages_.meter_age("common_word", now, vouched.of(Lane::common).settled);
    bulletins_.send(
        now, {vouched, reviews_, unswept_ == 0, price_turn_.has_looked(), reopening_.is_over()});
}

void Budgets::follow_market(Instant now, Instant fills_booked_until) {
    const bool has_heard_all = allotments_.hear_heirs();
    if (has_heard_all) escrow_.end_inheritance();
    const bool is_bounded = escrow_.bound_inheritance();
    if (allotments_.hear_borrowers() || has_heard_all || is_bounded) {
        lookout_.on_blind_spots({.has_eased = true});
        hurry_until_review_ = reviews_ + states_.size();
    }
    for (const AccountId id : escrow_.changed) nudge(now, id);
    escrow_.changed.clear();
    leveller_.begin_round(now);
    limits_.begin_round(now, market_.swings(), price_turn_.is_behind());
    for (const AccountId id : covers_.work(now)) revalue(now, id);
    const Instant fills_known = std::min(fills_booked_until, awaited_fills_.booked_until(now));
    lookout_.on_blind_spots(blind_spots_.on_tick(now, fills_known, market_.swings()));
    follow_hearing(now);
    find_overdue(now);
    if (marks_.are_fresh(now)) {
        const records::GuessesNoted record =
            marks_.guesses.follow(now, office_.books.reference(), marks_.underlyings(),
                                  marks_.ticks(), office_.books.noted_figures(), marks_.doubts);
        if (!record.guesses.empty()) office_.commit(record);
        const records::AnchorsNoted anchors = marks_.guesses.take_anchors(
            now, office_.books.reference(), marks_.ticks(), office_.books.noted_figures());
        if (!anchors.anchors.empty()) office_.commit(anchors);
    }
}

bool Budgets::do_work(Instant now, Rhythm::Round round) {
    if (unswept_ > 0) sweep(now);
    // No gateway has an update from this leader before its first sweep is done.
    if (!swept_edition_ && unswept_ > 0) return true;
    if (round.levels && !round.looks) {
        price_turn_.review_express_debtors(now);
    } else {
        price_turn_.work(now, round.looks, holds_word_);
    }
    closings_.trim(now);
    if (!round.levels || reopening_.awaits_first_updates(now)) return false;
    // Every gateway is waiting for the word on this look.
    if (round.looks && price_turn_.is_awaited()) return true;
    if (!reopening_.is_over()) reopen_more(now);
    power_calls_.on_tick(now);
    if (const auto over = limits_.inquests().work(now)) {
        const auto& [id, evidence] = *over;
        review(now, id);
        power_calls_.on_evidence(now, id, evidence);
        limits_.on_evidence(now, id, edit(id), evidence);
        revalue(now, id);
    }
    review_waiting(now);
    const bool is_behind = level_some(now, round);
    const meter::Job job("sleep_and_cards");
    holders_.retire(now, retirements_per_call);
    return holders_.write_cards(now, std::min(cards_per_call, reviews_max_)) || is_behind;
}

// It leaves half of a round for levelling.
void Budgets::review_waiting(Instant now) {
    const meter::Job job("waiting_reviews");
    for (std::size_t left = reviews_max_; left > 0 && !effort_.is_half_spent();) {
        found_.clear();
        for (std::optional<std::size_t> place;
             found_.size() < std::min(accounts_per_step, left) && (place = waiting_.take(now));)
            found_.push_back(*place);
        if (found_.empty()) return;
        left -= found_.size();
        meter::count("waiting_reviews", found_.size());
        review_for_prices(now, found_);
    }
}

void Budgets::level_batch(Instant now) {
    meter::count("levelled", batch_.size());
    effort_.add(effort_per_levelling * batch_.size());
    ahead().each(batch_, Lookahead::to_level, std::identity{},
                 [&](AccountId id) { level(now, id); });
    batch_.clear();
}

// True if it has left some.
bool Budgets::level_some(Instant now, Rhythm::Round round) {
    const meter::Job job("levelling");
    while (const auto id = leveller_.take_due(now)) touch(now, *id);
    std::size_t taken = 0;
    bool has_more = true;
    while (taken < levels_per_call && (taken < accounts_per_step || !effort_.is_spent())) {
        const bool is_early = round.levels_early && taken < early_levels_per_call;
        const auto place = agenda_.take(now, is_early ? Instant::max() : now);
        if (has_more = place.has_value(); !has_more) break;
        batch_.push_back(office_.books.account_at(*place));
        if (++taken % accounts_per_step == 0 && !round.is_whole()) level_batch(now);
    }
    add_discounted();
    const bool hurries = (unswept_ == 0 && add_turns(now)) || undiscounted_ > 0;
    level_batch(now);
    return hurries || (round.looks ? !agenda_.empty() : has_more);
}

// No look and no gateway's guard sees a discount, so its holders can't wait for their turns.
void Budgets::add_discounted() {
    const std::size_t size = states_.size();
    if (std::exchange(discounts_, marks_.discounts.version()) != marks_.discounts.version())
        undiscounted_ = size;
    for (std::ptrdiff_t left = turns_per_call * checks_per_turn; left > 0 && undiscounted_ > 0;
         --left) {
        const std::size_t first = discounted_ % size;
        const std::size_t place = first_of(states_.awake(), first);
        discounted_ = std::min(place + 1, size);
        undiscounted_ -= std::min(discounted_ - first, undiscounted_);
        if (!states_.has(place)) continue;
        Safety& safety = states_.edit(place).safety;
        if (!safety.room.has_new_discounts(marks_)) continue;
        safety.needs_valuing = true;
        batch_.push_back(office_.books.account_at(place));
        left -= checks_per_turn - 1;
    }
}

bool Budgets::add_turns(Instant now) {
    const std::size_t size = states_.size();
    if (size == 0) return false;
    const std::uint64_t guesses = marks_.guesses.version() + marks_.doubts.version();
    if (std::exchange(guesses_, guesses) != guesses) guessing_until_review_ = reviews_ + size;
    turn_due_ = std::max(turn_due_, now - turn_interval);
    for (std::ptrdiff_t left = turns_per_call * checks_per_turn; left > 0; --left) {
        const bool hurries = reviews_ < hurry_until_review_;
        if (!hurries && now < turn_due_) break;
        const bool is_for_all = hurries || reviews_ < guessing_until_review_;
        const std::size_t place =
            first_of(is_for_all ? states_.awake() : restless_, reviews_ % size);
        const std::size_t passed = std::min(place + 1, size) - reviews_ % size;
        reviews_ += passed;
        if (!hurries) turn_due_ += Duration{turn_interval} * passed / size;
        if (!states_.has(place)) continue;
        if (Safety& safety = states_.edit(place).safety; !hurries && !restless_[place]) {
            if (!safety.room.has_new_guesses(marks_)) continue;
            safety.needs_valuing = true;
        }
        batch_.push_back(office_.books.account_at(place));
        left -= checks_per_turn - 1;
    }
    return reviews_ < hurry_until_review_;
}

}  // namespace headroom::ledger
