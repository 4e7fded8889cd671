#include "ledger/budgets.h"

namespace headroom::ledger {
namespace {

// The work of one call is bounded, so that renewals and fills never wait long behind it.
constexpr std::size_t levels_per_call = 192;
constexpr std::size_t turns_per_call = 64;
constexpr std::size_t first_updates_per_call = 4;
constexpr Duration turn_interval = 500ms;
// However quiet an account is, it waits no longer than this behind busier ones.
constexpr double wait_s_max = 0.05;

}  // namespace

Budgets::Budgets(Office& office, Sessions& sessions, const Policies& policies,
                 prices::Client& market, Instant now)
    : office_(office),
      sessions_(sessions),
      market_(market),
      marks_(office.books),
      limits_(office, sessions, prices_, marks_, policies),
      leveller_(office, sessions, policies),
      repricer_(office.books, states_, limits_, prices_, marks_),
      turn_due_(now) {
    on_standing_changed(now);
}

void Budgets::on_standing_changed(Instant now) {
    const Books& books = office_.books;
    const auto& instruments = books.reference().instruments();
    for (std::size_t id = prices_.all().size(); id < instruments.size(); ++id) {
        market_.set_opening(static_cast<InstrumentId>(id), instruments[id].contract.opening_price);
    }
    prices_.extend(books.reference(), market_.prices(), moved_prices_);
    while (states_.size() < books.size()) {
        const AccountId id = books.account_at(states_.size());
        AccountState& added = states_.emplace_back();
        added.groups = price_groups_of(books.account(id).outcome);
        for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
            if (sessions_.all()[seat].number != 0) leveller_.on_session(seat, id, added);
        }
    }
    for (std::size_t place = 0; place < books.size(); ++place) review(now, books.account_at(place));
    rules_changed_ = true;
}

void Budgets::on_account_changed(Instant now, AccountId id) {
    review(now, id);
    touch(now, id);
    rules_changed_ = true;  // The command waits for a new version, even if no terms have changed.
}

void Budgets::on_report(Instant now, Seat seat, const BudgetReport& report) {
    const Books& books = office_.books;
    Session& session = sessions_.all()[seat];
    if (report.sequence == 0) {
        for (std::size_t place = 0; place < books.size(); ++place) {
            leveller_.on_session(seat, books.account_at(place), states_[place]);
        }
        if (std::exchange(session.joined_now, false)) {
            marks_.on_sweep(now, seat, prices_.odometer(), {});
            session.seeded_at_review = hurry_until_review_ = reviews_ + books.size();
        }
    }
    for (const Usage& usage : report.usage) {
        if (!books.owns(usage.account)) continue;
        AccountState& account = state(usage.account);
        leveller_.on_usage(now, seat, usage, account);
        if (usage.wanted > 0) agenda_.add(now, books.place_of(usage.account));
        if (report.sequence != 0) touch(now, usage.account);
    }
    for (const ClosingUsage& usage : report.closings) {
        if (books.owns(usage.key.account)) {
            leveller_.on_closing_usage(seat, usage, state(usage.key.account));
        }
    }
    if (report.remarked_at >= 0) marks_.on_sweep(now, seat, report.remarked_at, report.rises);
}

void Budgets::on_run(Instant now, records::RunCompleted run) {
    const AccountId id = run.account;
    state(id).pending_run = std::move(run);
    review(now, id);
    touch(now, id);
}

void Budgets::touch(Instant now, AccountId id) {
    const double wait_s = 1 / std::max(state(id).flow.orders_per_s, 1 / wait_s_max);
    agenda_.add(now + std::chrono::round<Duration>(1s * wait_s), office_.books.place_of(id));
}

void Budgets::on_reclaimed(Seat seat) {
    marks_.on_reclaimed(seat);
    sessions_.all()[seat] = {};
    for (AccountState& account : states_) {
        if (seat < account.seats.size())
            account.free -= std::exchange(account.seats[seat], {}).free;
    }
    hurry_until_review_ = reviews_ + states_.size();
}

void Budgets::review(Instant now, AccountId id) {
    AccountState& account = state(id);
    limits_.review(now, id, account);
    office_.append_if_large(now);  // A review may complete a run, whose record is large.
    repricer_.on_reviewed(id, account);
    if (Limits::is_waiting(account) && !std::exchange(account.waiting, true)) {
        waiting_.push_back(id);
    }
}

void Budgets::level(Instant now, AccountId id) {
    AccountState& account = state(id);
    review(now, id);
    if (office_.books.account(id).run_completed != 0) {
        leveller_.level(now, id, account, Limits::ceiling(account));
    }
    office_.append_if_large(now);
}

void Budgets::follow_prices(Instant now) {
    const auto step = prices_.rebase(now, market_.prices(), moved_prices_);
    if (marks_.on_tick(now, prices_.odometer())) repricer_.make_all_due();
    if (step) repricer_.on_step(*step);
    for (const AccountId id : repricer_.take_due()) {
        AccountState& account = state(id);
        const bool was_short = account.terms.stop != Reason::none || account.review_at_spread > 0;
        review(now, id);
        const bool holds_too_much = office_.books.account(id).held() > Limits::ceiling(account);
        if (account.terms.stop == Reason::price_move ||
            (holds_too_much ? account.free > Money{} : was_short)) {
            touch(now, id);
        }
    }
    repricer_.narrow_covers();
}

bool Budgets::work(Instant now) {
    leveller_.begin_round(now);
    follow_prices(now);
    std::erase_if(waiting_, [&](AccountId id) {
        AccountState& account = state(id);
        if (account.pending_ceiling ||
            account.awaited_version <= sessions_.confirmed_by_connected()) {
            account.waiting = false;
            if (account.pending_ceiling || account.choice.capacity > account.capacity_in_force) {
                touch(now, id);
            }
        }
        return !account.waiting;
    });
    while (const auto id = leveller_.take_due(now)) touch(now, *id);
    for (std::size_t left = levels_per_call; left > 0; --left) {
        const auto place = agenda_.take();
        if (!place) break;
        level(now, office_.books.account_at(*place));
    }
    return review_in_turn(now) || !agenda_.empty() || repricer_.is_behind();
}

bool Budgets::review_in_turn(Instant now) {
    if (states_.empty()) return false;
    turn_due_ = std::max(turn_due_, now - turn_interval);
    for (std::size_t left = turns_per_call; left > 0; --left) {
        if (reviews_ >= hurry_until_review_) {
            if (now < turn_due_) break;
            turn_due_ += Duration{turn_interval} / states_.size();
        }
        const std::size_t place = reviews_++ % states_.size();
        level(now, office_.books.account_at(place));
    }
    return reviews_ < hurry_until_review_;
}

Rules Budgets::take_rules(Session& session) const {
    const Standing& standing = office_.books.standing();
    Rules rules{.controls = standing.controls,
                .restricted = standing.restricted,
                .additions = office_.books.reference().since(session.told)};
    session.told = rules.additions.end();
    const auto halt = standing.gateways.find(gateway_of(session.incarnation));
    rules.gateway_killed = halt != standing.gateways.end() && halt->second != Halt::none;
    return rules;
}

void Budgets::fill_first_update(Seat seat, BudgetUpdate& update) {
    Session& session = sessions_.all()[seat];
    update.rules = {take_rules(session)};
    prices_.list(update.prices);
    for (std::size_t place = 0; place < states_.size(); ++place) {
        const AccountId id = office_.books.account_at(place);
        const AccountBook& book = office_.books.account(id);
        update.terms.push_back({.account = id, .terms = states_[place].terms});
        update.budgets.push_back(leveller_.take_budget(seat, id, states_[place]));
        for (const ClosingStake& stake : book.closings) {
            if (stake.incarnation == session.incarnation) {
                update.closings.push_back({stake.key, stake.granted});
            }
        }
    }
}

void Budgets::send_updates(Instant now) {
    update_.terms.swap(limits_.changed_terms);
    update_.prices.swap(moved_prices_);
    update_.odometer = prices_.odometer();
    update_.lean = prices_.lean();
    const bool for_all = rules_changed_ || !update_.terms.empty() || !update_.prices.empty();
    if (for_all) sessions_.publish_version();
    std::size_t first_updates = 0;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        Session& session = sessions_.all()[seat];
        if (!session.open || reviews_ < session.seeded_at_review) continue;
        if (session.owes_everything) {
            if (++first_updates > first_updates_per_call) continue;
            BudgetUpdate first{.odometer = prices_.odometer(), .lean = prices_.lean()};
            fill_first_update(seat, first);
            sessions_.send(now, session, first);
        } else if (for_all || session.owes_answer || !session.changed_budgets.empty() ||
                   !session.closings.empty()) {
            update_.rules.assign(rules_changed_ ? 1 : 0,
                                 rules_changed_ ? take_rules(session) : Rules{});
            update_.budgets.clear();
            for (const AccountId id : session.changed_budgets) {
                update_.budgets.push_back(leveller_.take_budget(seat, id, state(id)));
            }
            update_.closings = session.closings;
            sessions_.send(now, session, update_);
        }
        session.changed_budgets.clear();
        session.closings.clear();
    }
    update_.terms.clear();
    update_.prices.clear();
    rules_changed_ = false;

    if (limits_.cancels.empty()) return;
    office_.send_to_exchanges(MassCancel{.accounts = std::exchange(limits_.cancels, {})});
}

}  // namespace headroom::ledger
