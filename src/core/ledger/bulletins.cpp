#include "ledger/bulletins.h"

#include "base/meter.h"
#include "ledger/traders.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// A session gets all spans once, in slices, and each change besides.
void Bulletins::add_spans(Session& session, BudgetUpdate& update) const {
    constexpr std::size_t spans_per_update = 32'768;
    const Doubts& doubts = with_.marks.doubts;
    update.spans = with_.doubt_watch.changed_spans;
    if (session.owes_everything) doubts.list_spans(0, SIZE_MAX, Grade::jump, update.spans);
    session.spans_sent =
        doubts.list_spans(session.spans_sent, spans_per_update, Grade::none, update.spans);
}

Rules Bulletins::take_rules(Session& session) const {
    const Standing& standing = with_.office.books.standing();
    Rules rules{.controls = standing.controls,
                .restricted = with_.office.books.restricted(),
                .closable = with_.office.books.closable(),
                .terms_version = with_.office.books.terms().book.version(),
                .additions = with_.office.books.reference().since(session.told),
                .edition = with_.office.books.reference().packed_since(session.edition),
                .restated = with_.office.books.reference().restated_since(session.edition)};
    session.edition = std::max(session.edition, rules.edition.number);
    // A gateway drops the spans of instruments that it has yet to hear of.
    if (std::exchange(session.told, rules.additions.end()) != rules.additions.end())
        session.spans_sent = 0;
    rules.corrections = standing.corrections;
    const CreditTree& tree = with_.office.books.credit().tree;
    if (std::exchange(session.credit_edition, tree.edition) != tree.edition ||
        session.owes_everything)
        rules.credit = {tree};
    if (session.owes_everything) rules.lore = with_.office.books.noted_figures().lore();
    rules.traders = trader_rules(standing);
    rules.retired_exchanges = standing.retired_exchanges;
    rules.venues = standing.venues;
    rules.venues.killed |= with_.office.books.moves().new_exchanges();
    const auto halt = standing.gateways.find(gateway_of(session.incarnation));
    rules.gateway_killed = halt != standing.gateways.end() && halt->second != Halt::none;
    return rules;
}

// True if the seat is a new holder, which gets the terms too.
bool Bulletins::add_budget(Seat seat, AccountId id, BudgetUpdate& update) {
    AccountState& state = with_.holders.wake(id);
    with_.leveller.add_budget(seat, id, state, update);
    if (!with_.audience.greets(seat, id, state.allocation)) return false;
    update.terms.push_back({.account = id, .terms = state.safety.told});
    return true;
}

// It is drafted in slices, and goes once it has every account that the gateway holds.
void Bulletins::send_first_update(Instant now, Seat seat) {
    Session& session = with_.sessions.all()[seat];
    BudgetUpdate& draft = session.draft;
    for (const ClosingGrant& grant : std::exchange(session.closings, {})) {
        if (state(grant.key.account).allocation.seats[seat].telling != Telling::to_greet)
            draft.closings.push_back(grant);
    }
    std::vector<AccountId>& due = session.changed_budgets;
    const auto is_new = [&](AccountId id) {
        return state(id).allocation.seats[seat].telling == Telling::to_greet;
    };
    // Those that have changed again are mostly at the end, and must not hold up the rest.
    const std::size_t end = due.rend() - std::find_if(due.rbegin(), due.rend(), is_new);
    const std::size_t first = end - std::min(end, drafts_per_review * reviews_max_);
    with_.ahead.each(std::span(due).subspan(first), seat, std::identity{}, [&](AccountId id) {
        if (!add_budget(seat, id, draft)) return;
        for (const ClosingStake& stake : with_.office.books.account(id).closings) {
            if (stake.incarnation == session.incarnation && stake.held() != 0)
                draft.closings.push_back({stake.key, stake.granted});
        }
    });
    due.resize(first);
    if (!due.empty()) return;
    for (AccountTerms& each : draft.terms) each.terms = state(each.account).safety.told;
    session.worded = vouched_;
    BudgetUpdate update = std::exchange(draft, {});
    update.vouched = vouched_;
    update.confirm = 1;
    update.lends = with_.allotments.has_lender();
    update.rules = {take_rules(session)};
    terms_teller_.catch_up(session);
    terms_teller_.add_slice(session, update);
    session.spans_sent = 0;
    add_spans(session, update);
    with_.sessions.send(now, session, update);
}

// Neither stops nor the look can wait for a sync. But the look rests on books that are not saved,
// so a stalled journal ends the words too. On a slow network they come late however often they go,
// and an idle gateway has little use for them.
void Bulletins::send_word(Instant now, Session& session) {
    const Duration grace = with_.office.settings.price_grace;
    const bool is_saved = with_.office.is_saved(with_.office.appended());
    word_.after = session.updates_with_stops;
    if (!word_.bounds.empty()) session.updates_with_stops = session.updates;
    if (is_saved && session.sent_at == now) {
        session.worded = vouched_;
        return;
    }
    const bool vouches = is_saved || Sessions::held_for(now, session) < 2 * grace;
    const bool is_idle = now - session.traded_at > with_.office.settings.lease_term;
    const Duration pace = session.asks_late || is_idle ? grace / words_per_grace : Duration{};
    const bool owes_look = vouches && session.worded != vouched_ && now - session.word_at >= pace;
    if (word_.bounds.empty() && !owes_look) return;
    if (vouches) session.worded = vouched_;
    session.word_at = now;
    word_.shard = with_.office.shard;
    word_.incarnation = session.incarnation;
    word_.session = session.number;
    word_.updates = session.updates;
    word_.vouched = session.worded;
    meter::count("sent_bounds", word_.bounds.size());
    with_.office.host.send(session.gateway, word_);
}

void Bulletins::send_update(Instant now, Seat seat, bool has_stops, std::ptrdiff_t rows_left) {
    Session& session = with_.sessions.all()[seat];
    const Audience::News& news = with_.audience.news_for(seat);
    update_.terms = news.terms;
    update_.sheets = news.sheets;
    word_.bounds = news.bounds;
    update_.budgets.clear();
    update_.stocks.clear();
    with_.ahead.each(session.changed_budgets, seat, std::identity{},
                     [&](AccountId id) { add_budget(seat, id, update_); });
    session.changed_budgets.clear();
    const bool has_news = !update_.terms.empty() || !update_.sheets.empty();
    with_.audience.take_dismissals(seat, update_.dismissed);
    with_.audience.add_first_sheets(seat, update_.sheets, rows_left);
    if (!rules_changed_ && !has_news && update_.sheets.empty() && update_.dismissed.empty() &&
        !session.owes_answer && !terms_teller_.has_slice_for(session) && update_.budgets.empty() &&
        session.closings.empty() && session.credit.empty() &&
        with_.doubt_watch.changed_spans.empty() &&
        session.spans_sent >= with_.marks.ticks().size()) {
        return;
    }
    update_.rules.assign(rules_changed_ ? 1 : 0, rules_changed_ ? take_rules(session) : Rules{});
    add_spans(session, update_);
    update_.repayments = session.repayments;
    update_.closings = std::exchange(session.closings, {});
    update_.credit = std::exchange(session.credit, {});
    // A renewal's confirmation keeps the round trip measured.
    update_.confirm =
        rules_changed_ || (has_stops && has_news) || !update_.stocks.empty() || session.owes_answer;
    if (rules_changed_) terms_teller_.catch_up(session);
    terms_teller_.add_slice(session, update_);
    meter::count("sent_terms", update_.terms.size());
    meter::count("sent_budgets", update_.budgets.size());
    meter::count("sent_sheet_bytes", update_.sheets.size());
    with_.sessions.send(now, session, update_);
}

// A first update voids the last leader's word, so it waits for this one's first look.
bool Bulletins::may_greet(const Session& session, const Progress& progress) {
    return progress.is_swept && (session.resumes ? progress.has_looked : progress.is_reopened);
}

void Bulletins::send(Instant now, const Progress& progress) {
    const meter::Job job("updates");
    vouched_ = progress.vouched;
    with_.audience.share_out(with_.limits.changed_terms, with_.limits.early_bounds,
                             with_.limits.sheets().changed);
    update_.vouched = vouched_;
    const bool has_stops = std::exchange(with_.limits.has_new_stops, false);
    with_.sessions.publish_version();
    with_.allotments.on_appended();
    terms_teller_.begin_round();

    const std::size_t drafts_max = drafts_per_review * reviews_max_;
    std::size_t first_budgets = 0;
    const std::ptrdiff_t rows_each =
        std::max(first_rows_each_min,
                 first_rows_per_call / std::max<std::ptrdiff_t>(with_.audience.owed_sheets(), 1));
    for (Seat seat = 0; seat < with_.sessions.all().size(); ++seat) {
        Session& session = with_.sessions.all()[seat];
        if (!session.open || progress.reviews < session.seeded_at_review) continue;
        if (!session.owes_everything) {
            send_update(now, seat, has_stops, rows_each);
            send_word(now, session);
        } else if (may_greet(session, progress) &&
                   (first_budgets += std::min(session.changed_budgets.size(), drafts_max)) <=
                       first_updates_per_call * drafts_max) {
            send_first_update(now, seat);
        }
        session.repayments.clear();
    }
    with_.doubt_watch.changed_spans.clear();
    rules_changed_ = false;
}

}  // namespace headroom::ledger
