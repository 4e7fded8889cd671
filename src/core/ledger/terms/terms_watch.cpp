#include "ledger/terms/terms_watch.h"

namespace headroom::ledger {
namespace {

using records::Watch;

constexpr std::size_t valuations_per_call = 16;
constexpr std::size_t rows_per_view = 16'384;
constexpr Duration loss_pass_interval = 50ms;
constexpr std::size_t loss_work_per_call = 512;

bool is_latched(const TermsBook& book, AccountId id) {
    return std::ranges::any_of(book.rows_of(Scope::account, raw(id)),
                               [](const TermsRow& row) { return row.key.layer == Layer::by_loss; });
}

}  // namespace

TermsWatch::TermsWatch(Office& office, const Sessions& sessions, Budgets& budgets)
    : office_(office),
      sessions_(sessions),
      budgets_(budgets),
      version_(office.books.terms().book.version()),
      day_(office.books.standing().day) {
    std::ignore = office.take_rebacked();
}

// A withdrawal at night may go by stale prices only if they are that day's.
void TermsWatch::watch_prices(Instant now) {
    const Books& books = office_.books;
    const bool is_new_day = std::exchange(day_, books.standing().day) != books.standing().day;
    const bool was_unpriced = books.watches().of({}, Watch::unpriced_day) != 0;
    const bool is_unpriced = (is_new_day || was_unpriced) && !budgets_.marks().are_fresh(now);
    if (is_unpriced != was_unpriced)
        office_.commit(records::WatchNoted{{}, Watch::unpriced_day, is_unpriced ? 1U : 0U});
}

void TermsWatch::on_tick(Instant now) {
    watch_prices(now);
    const TermsBook& book = office_.books.terms().book;
    if (book.version() == 0) return;
    if (book.first_end() < Until::close) {
        if (const Until present{office_.host.wall_ns()}; book.first_end() <= present)
            office_.commit(records::TermsLapsed{present});
    }
    watch_losses(now);
    lift_unlimited();
    on_changed(now);
    if (const std::uint64_t version = terms_in_force(now, office_.books, sessions_);
        version > in_force_) {
        in_force_ = version;
        office_.trace(make_trace(TraceKind::terms_in_force, office_.shard, version));
    }
}

void TermsWatch::on_changed(Instant now) {
    if (std::exchange(version_, office_.books.terms().book.version()) !=
        office_.books.terms().book.version()) {
        const std::vector<AccountId> rebacked = office_.take_rebacked();
        unvalued_.insert(unvalued_.end(), rebacked.begin(), rebacked.end());
        budgets_.on_terms_changed(
            now, rebacked.size() > valuations_per_call ? rebacked : std::span<const AccountId>{});
        pass_due_ = now;
    }
    for (std::size_t left = valuations_per_call; left > 0 && !unvalued_.empty(); --left) {
        budgets_.on_account_changed(now, unvalued_.back());
        unvalued_.pop_back();
    }
}

void TermsWatch::on_booked(std::span<const DropEvent> events) {
    if (held_.empty() || !budgets_.marks().doubts.has_any(Grade::sudden)) return;
    for (const DropEvent& event : events) {
        const auto held = held_.find(event.account);
        if (event.kind == DropKind::fill && held != held_.end() && office_.books.can_book(event))
            add_fill(held->second, event, office_.books.reference(), budgets_.marks());
    }
}

void TermsWatch::on_outcome(const Revision& revision) {
    if (!revision.is_correction() || !budgets_.marks().doubts.has_any(Grade::sudden)) return;
    for (const Adjustment& each : revision.adjustments) {
        if (const auto held = held_.find(each.account); held != held_.end())
            add_delivery(held->second, each, office_.books.reference(), budgets_.marks());
    }
}

// Nothing judges the doubt of a loss any more once its limit has been taken away.
void TermsWatch::lift_unlimited() {
    const Books& books = office_.books;
    if (std::exchange(lifted_at_, books.terms().book.version()) == books.terms().book.version())
        return;
    for (const AccountId id : books.watches().accounts(Watch::doubted_loss)) {
        if (books.client_terms_of(id)[Term::daily_loss_max] == term::unlimited)
            office_.commit(records::LossLifted{id});
    }
}

bool TermsWatch::are_in_force(std::optional<AccountId> id) const {
    const TermsBook& book = office_.books.terms().book;
    if (id) return in_force_ >= book.version_of(*id);
    return in_force_ >= book.version() && unvalued_.empty();
}

void TermsWatch::watch_losses(Instant now) {
    const Books& books = office_.books;
    if (books.standing().day_closed ||
        !books.terms().book.has_any(term::bit(Term::daily_loss_max)) ||
        !budgets_.marks().are_fresh(now))
        return;
    if (next_place_ == books.size()) {
        if (now < pass_due_) return;
        pass_due_ = now + loss_pass_interval;
        next_place_ = 0;
    }
    records::DaysStarted starts;
    records::LossesReached reached;
    for (std::size_t work = 0; work < loss_work_per_call && next_place_ < books.size(); ++work)
        work += watch_loss(books.account_at(next_place_++), starts, reached);
    if (!starts.equities.empty()) office_.commit(starts);
    if (!reached.accounts.empty()) office_.commit(reached);
}

std::size_t TermsWatch::watch_loss(AccountId id, records::DaysStarted& starts,
                                   records::LossesReached& reached) {
    const Books& books = office_.books;
    const AccountBook& book = books.account(id);
    const Money limit{books.client_terms_of(id)[Term::daily_loss_max]};
    if (limit.micros == term::unlimited || book.opened == 0) return 0;
    const auto known = books.terms().day_starts.find(id);
    const bool is_new = known == books.terms().day_starts.end();
    records::StartingEquity start = is_new ? start_of_day(book) : known->second;
    const std::size_t work = book.holdings.size() + start.unpriced.size();
    const bool has_priced = price_start(start, books, budgets_.marks());
    const HeldThrough& held = held_[id] = held_by(id, start);
    if (note_held(start, held, books, budgets_.marks(), id) || has_priced || is_new)
        starts.equities.emplace_back(id, start);
    if (!books.awaits_price(id))
        judge_loss(id, loss_since(start, held, books, budgets_.marks(), id), limit, reached);
    return work;
}

HeldThrough TermsWatch::held_by(AccountId id, const records::StartingEquity& start) const {
    const auto before = held_.find(id);
    return held_through(before != held_.end() ? &before->second : nullptr, start, office_.books,
                        budgets_.marks(), id);
}

// Only a loss that is sure lasts for the day.
void TermsWatch::judge_loss(AccountId id, DailyLoss loss, Money limit,
                            records::LossesReached& reached) {
    const Books& books = office_.books;
    const std::string_view name = books.reference().account_name(id);
    const bool is_sure = loss.sure >= limit;
    const Money feared = std::max(loss.believed, loss.shown);
    if (is_latched(books.terms().book, id)) {
        if (books.watches().of(id, Watch::doubted_loss) == 0) return;
        if (!is_sure && feared < limit) {
            office_.host.log(Severity::warning,
                             fmt::format("account {} is within its daily loss again", name));
            return office_.commit(records::LossLifted{id});
        }
        if (!is_sure) return;
    } else if (is_sure || feared >= limit) {
        reached.accounts.push_back(id);
    } else {
        return;
    }
    office_.commit(records::WatchNoted{id, Watch::doubted_loss, is_sure ? 0U : 1U});
    office_.host.log(
        Severity::alert,
        fmt::format("account {} has lost {:.2f} today, with a limit of {:.2f}, and may only close "
                    "until {}the day ends",
                    name, to_double(is_sure ? loss.sure : feared), to_double(limit),
                    is_sure                  ? ""
                    : loss.believed >= limit ? "a gain that is in doubt proves true, or "
                                             : "a loss that is in doubt proves false, or "));
}

TermsView TermsWatch::view_of(const TermsQuery& query) const {
    const TermsBook& book = office_.books.terms().book;
    const auto is_wanted = [&](const TermsKey& key) {
        return std::ranges::all_of(query.alike, [&](const TermsKey& other) {
            return key.scope == other.scope &&
                   (key.scope == Scope::desk || key.owner == other.owner);
        });
    };
    TermsView view{query, {book.desks()}};
    view.next_page = book.list(query.first_page, rows_per_view, is_wanted, view.list.rows);
    return view;
}

Buffer TermsWatch::view_of(AccountId id) const {
    const Books& books = office_.books;
    const auto own = books.terms().book.rows_of(Scope::account, raw(id));
    AccountTermsView view{.general = books.client_terms_of(id), .own = {own.begin(), own.end()}};
    if (own.empty() && view.general.values == ClientTerms{}.values) return {};
    const auto start = books.terms().day_starts.find(id);
    if (start != books.terms().day_starts.end() && !books.standing().day_closed &&
        view.general[Term::daily_loss_max] != term::unlimited)
        view.loss_today =
            loss_since(start->second, held_by(id, start->second), books, budgets_.marks(), id)
                .believed;
    if (view.general.has_buying_power()) {
        if (const auto excess = budgets_.closings().excess_of(id))
            view.excess = money_below(*excess);
    }
    return wire::encode(view);
}

}  // namespace headroom::ledger
