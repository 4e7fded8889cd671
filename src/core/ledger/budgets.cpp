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
      blind_spots_(office, sessions, marks_),
      allotments_(office, sessions, lender),
      limits_(office, sessions, marks_, blind_spots_, allotments_),
      leveller_(office, sessions, allotments_, policies, marks_.model),
      closings_(office, sessions),
      states_(std::move(understudy.states)),
      turn_due_(now) {
    on_standing_changed(now);
}

void Budgets::on_standing_changed(Instant now) {
    const Books& books = office_.books;
    marks_.take_in(books.reference(), market_);
    lookout_.resize(books.size());
    closings_.on_rules_changed();
    while (states_.size() < books.size()) {
        const AccountId id = books.account_at(states_.size());
        Allocation& added = states_.emplace_back().allocation;
        for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
            if (sessions_.all()[seat].number != 0) leveller_.on_session(seat, id, added);
        }
    }
    for (std::size_t place = 0; place < books.size(); ++place) {
        if (books.is_outdated(books.account_at(place))) {
            Limits::on_book_changed(states_[place].safety);
            closings_.on_position_changed(books.account_at(place));
        }
        review(now, books.account_at(place));
        finish_review(now, books.account_at(place));
    }
    rules_changed_ = true;
}

void Budgets::revalue(Instant now, AccountId id) {
    Limits::on_book_changed(edit(id).safety);
    review(now, id);
    finish_review(now, id);
    touch(now, id);
}

void Budgets::on_account_changed(Instant now, AccountId id) {
    revalue(now, id);
    closings_.on_position_changed(id);
    rules_changed_ = true;  // The command waits for a new version, even if no terms have changed.
}

void Budgets::book_loans(Instant now) {
    while (const std::optional<Loan> loan = allotments_.next_loan()) {
        leveller_.on_loan(now, *loan, edit(loan->account).allocation);
        office_.append_if_large(now);
    }
}

void Budgets::on_report(Instant now, Seat seat, const BudgetReport& report) {
    const Books& books = office_.books;
    Session& session = sessions_.all()[seat];
    const bool is_first = report.sequence == 0;
    book_loans(now);
    if (is_first) {
        ahead().all(seat,
                    [&](AccountId id) { leveller_.on_session(seat, id, edit(id).allocation); });
        if (std::exchange(session.joined_now, false)) {
            session.seeded_at_review = hurry_until_review_ = reviews_ + books.size();
        }
    }
    ahead().each(report.fills, seat, &FillUsage::account, [&](const FillUsage& fills) {
        leveller_.on_fills(seat, fills, edit(fills.account).allocation);
    });
    ahead().each(report.usage, seat, &Usage::account, [&](const Usage& usage) {
        AccountState& state = edit(usage.account);
        const WideMicros claimed = books.account(usage.account).claimed;
        leveller_.on_usage(now, seat, usage, is_first, state.allocation);
        limits_.on_usage(usage, state.safety);
        if (books.account(usage.account).claimed > claimed)
            lookout_.make_due(books.place_of(usage.account));
        if (!is_first) touch(now, usage.account);
    });
    for (const Shortage& shortage : report.shortages) {
        if (!books.owns(shortage.account)) continue;
        leveller_.on_shortage(now, seat, shortage, edit(shortage.account));
        agenda_.add(now, books.place_of(shortage.account));
    }
    closings_.on_report(now, seat, report.closings);
}

void Budgets::on_run(Instant now, records::RunCompleted run) {
    const AccountId id = run.account;
    Limits::on_run(std::move(run), edit(id).safety);
    revalue(now, id);
}

// A fill uses up some of the time until the next look: its charge, and as much again for a move.
void Budgets::on_booked(Instant now, const DropEvent& event) {
    Safety& safety = edit(event.account).safety;
    limits_.on_booked(now, event, safety);
    if (event.kind == DropKind::fill) closings_.on_position_changed(event.account);
    const double charge = to_double(event.token.unit_charge) * event.quantity;
    lookout_.on_fill(office_.books.place_of(event.account), safety.room.gauge(), 2 * charge);
    const bool is_reported = office_.books.seat_of(event.token.incarnation).has_value();
    if (!is_reported) touch(now, event.account);
}

void Budgets::touch(Instant now, AccountId id) {
    const double wait_s = 1 / std::max(state(id).allocation.flow.orders_per_s, 1 / wait_s_max);
    agenda_.add(now + std::chrono::round<Duration>(1s * wait_s), office_.books.place_of(id));
}

// The seat's resting orders have just left its claim, and are not in any room yet.
void Budgets::on_reclaimed(Seat seat) {
    sessions_.all()[seat] = {};
    for (std::size_t place = 0; place < states_.size(); ++place) {
        Leveller::on_reclaimed(seat, states_[place].allocation);
        if (!office_.books.account(office_.books.account_at(place)).resting.empty()) {
            Limits::on_book_changed(states_[place].safety);
        }
    }
    hurry_until_review_ = reviews_ + states_.size();
}

void Budgets::review(Instant now, AccountId id, bool must_look) {
    AccountState& state = edit(id);
    limits_.review(now, id, state, must_look);
    if (std::exchange(limits_.has_new_slack, false)) leveller_.on_new_slack(id, state.allocation);
}

void Budgets::finish_review(Instant now, AccountId id) {
    Safety& safety = edit(id).safety;
    const Limits::Leeway leeway = limits_.set_allowance(now, id, edit(id));
    lookout_.on_reviewed(office_.books.place_of(id), safety.room.gauge(), leeway);
    if (Limits::is_waiting(now, safety)) lookout_.make_due(office_.books.place_of(id));
    office_.append_if_large(now);
}

void Budgets::level(Instant now, AccountId id) {
    AccountState& state = edit(id);
    review(now, id, /*must_look=*/false);
    if (office_.books.account(id).run_completed != 0) {
        leveller_.level(now, id, state.safety, state.allocation);
    }
    finish_review(now, id);
}

// Every account that is due gets its look in one call, since gateways are then told that all have.
void Budgets::follow_prices(Instant now) {
    if (now < look_due_) return;
    look_due_ = now + look_interval;
    std::size_t stopped = 0;
    const auto id_at = [&](std::uint32_t place) { return office_.books.account_at(place); };
    const auto due = lookout_.look(marks_, blind_spots_.stretch_max());
    ahead().each(due, Lookahead::every_seat, id_at, [&](std::uint32_t place) {
        const AccountId id = id_at(place);
        const auto& [safety, allocation] = states_[place];
        const Fit before = safety.fit;
        review(now, id);
        finish_review(now, id);
        const Fit& fit = safety.fit;
        stopped += before.is_open && !fit.is_open ? 1 : 0;
        const bool holds_too_much =
            fit.claimed - to_double(allocation.allotted) > fit.ceiling + fit.cushion / 2;
        const bool may_grant = fit.is_sure && (!before.is_sure || fit.is_open != before.is_open);
        const bool has_gained = fit.capacity > before.capacity + fit.cushion;
        const bool is_wanted = allocation.advice.watching || !allocation.wants.all().empty();
        if ((holds_too_much && allocation.free > 0) || may_grant || (has_gained && is_wanted)) {
            touch(now, id);
        }
    });
    if (stopped * stormy_one_in > states_.size()) stormy_until_ = now + 1s;
    guarded_ = marks_.place();
}

bool Budgets::work(Instant now, bool exchanges_heard) {
    book_loans(now);
    if (allotments_.settle_inheritance(now)) hurry_until_review_ = reviews_ + states_.size();
    leveller_.begin_round(now);
    limits_.begin_round();
    if (blind_spots_.on_tick(now, exchanges_heard)) lookout_.make_all_due();
    follow_prices(now);
    closings_.trim(now);
    while (const auto id = leveller_.take_due(now)) touch(now, *id);
    batch_.clear();
    for (std::size_t left = levels_per_call; left > 0; --left) {
        const auto place = agenda_.take();
        if (!place) break;
        batch_.push_back(office_.books.account_at(*place));
    }
    const bool hurries = add_turns(now);
    ahead().each(batch_, Lookahead::every_seat, std::identity{},
                 [&](AccountId id) { level(now, id); });
    return hurries || !agenda_.empty();
}

bool Budgets::add_turns(Instant now) {
    if (states_.empty()) return false;
    turn_due_ = std::max(turn_due_, now - turn_interval);
    for (std::size_t left = turns_per_call; left > 0; --left) {
        if (reviews_ >= hurry_until_review_) {
            if (now < turn_due_) break;
            turn_due_ += Duration{turn_interval} / states_.size();
        }
        const std::size_t place = reviews_++ % states_.size();
        batch_.push_back(office_.books.account_at(place));
    }
    return reviews_ < hurry_until_review_;
}

Rules Budgets::take_rules(Session& session) const {
    const Standing& standing = office_.books.standing();
    Rules rules{.controls = standing.controls,
                .restricted = office_.books.restricted(),
                .closable = office_.books.closable(),
                .own_controls = standing.own_controls,
                .additions = office_.books.reference().since(session.told),
                .edition = office_.books.reference().revised_since(session.edition)};
    session.edition = std::max(session.edition, rules.edition.number);
    session.told = rules.additions.end();
    const auto halt = standing.gateways.find(gateway_of(session.incarnation));
    rules.gateway_killed = halt != standing.gateways.end() && halt->second != Halt::none;
    return rules;
}

void Budgets::send_first_update(Instant now, Seat seat) {
    Session& session = sessions_.all()[seat];
    session.sheets_sent = 0;
    BudgetUpdate update{.guarded = guarded_,
                        .confirm = 1,
                        .lends = allotments_.has_lender(),
                        .rules = {take_rules(session)}};
    ahead().all(seat, [&](AccountId id) {
        update.terms.push_back({.account = id, .terms = state(id).safety.terms});
        leveller_.add_budget(seat, id, edit(id), update);
        for (const ClosingStake& stake : office_.books.account(id).closings) {
            if (stake.incarnation == session.incarnation) {
                update.closings.push_back({stake.key, stake.granted});
            }
        }
    });
    sessions_.send(now, session, update);
}

// The look rests on books that are not saved, so a stalled journal ends the words too.
bool Budgets::can_speak_ahead(Instant now, const Session& session) const {
    return !office_.is_saved(office_.appended()) &&
           Sessions::held_for(now, session) < office_.settings.price_grace;
}

// A sync takes about as long as `price_grace`, so neither stops nor the look can wait for it.
void Budgets::send_word(Instant now, Session& session) {
    const bool has_bounds = !word_.bounds.empty();
    word_.after = session.updates_with_stops;
    if (has_bounds) session.updates_with_stops = session.updates;
    if (office_.is_saved(office_.appended())) return;
    const bool vouches = can_speak_ahead(now, session);
    const bool owes_look = vouches && session.worded != guarded_ &&
                           now - session.word_at >= office_.settings.price_grace / words_per_grace;
    if (!has_bounds && !owes_look) return;
    if (vouches) session.worded = guarded_;
    session.word_at = now;
    word_.shard = office_.shard;
    word_.incarnation = session.incarnation;
    word_.session = session.number;
    word_.updates = session.updates;
    word_.guarded = session.worded;
    office_.host.send(session.gateway, word_);
}

// They would make a new leader's first updates several times larger, so they follow those.
void Budgets::add_first_sheets(Session& session, std::ptrdiff_t& rows_left) {
    for (; session.sheets_sent < states_.size() && rows_left > 0; ++session.sheets_sent) {
        const Listing& listing = states_[session.sheets_sent].safety.listing;
        if (!listing.is_sent) continue;
        update_.sheets.push_back(listing.sheet);
        rows_left -= std::ssize(listing.sheet.rows) + 1;
    }
}

void Budgets::send_update(Instant now, Seat seat, bool has_stops) {
    Session& session = sessions_.all()[seat];
    const bool owes_look = session.guarded != guarded_ && !can_speak_ahead(now, session) &&
                           now - session.sent_at >= office_.settings.price_grace / words_per_grace;
    if (!rules_changed_ && update_.terms.empty() && update_.sheets.empty() &&
        !session.owes_answer && !owes_look && session.changed_budgets.empty() &&
        session.closings.empty()) {
        return;
    }
    update_.rules.assign(rules_changed_ ? 1 : 0, rules_changed_ ? take_rules(session) : Rules{});
    update_.budgets.clear();
    update_.slacks.clear();
    ahead().each(session.changed_budgets, seat, std::identity{},
                 [&](AccountId id) { leveller_.add_budget(seat, id, edit(id), update_); });
    update_.repayments = session.repayments;
    update_.closings = session.closings;
    // A renewal's confirmation keeps the round trip measured.
    update_.confirm = rules_changed_ || has_stops || !update_.slacks.empty() || session.owes_answer;
    sessions_.send(now, session, update_);
}

void Budgets::send_updates(Instant now) {
    update_.terms.swap(limits_.changed_terms);
    update_.sheets.swap(limits_.sheets().changed);
    const std::size_t changed_sheets = update_.sheets.size();
    word_.bounds.swap(limits_.early_bounds);
    update_.guarded = guarded_;
    const bool has_stops = std::exchange(limits_.has_new_stops, false);
    sessions_.publish_version();
    allotments_.on_appended();

    std::size_t first_updates = 0;
    std::ptrdiff_t rows_left = first_rows_per_call;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        Session& session = sessions_.all()[seat];
        if (!session.open || reviews_ < session.seeded_at_review) continue;
        if (!session.owes_everything) {
            add_first_sheets(session, rows_left);
            send_update(now, seat, has_stops);
            update_.sheets.resize(changed_sheets);
            send_word(now, session);
        } else if (++first_updates <= first_updates_per_call) {
            send_first_update(now, seat);
        } else {
            continue;
        }
        session.changed_budgets.clear();
        session.repayments.clear();
        session.closings.clear();
    }
    update_.terms.clear();
    update_.sheets.clear();
    word_.bounds.clear();
    rules_changed_ = false;

    for (const DeficitCancel& cancel : limits_.cancels) office_.send_to_exchanges(cancel);
    limits_.cancels.clear();
}

}  // namespace headroom::ledger
