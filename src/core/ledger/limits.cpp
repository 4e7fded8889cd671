#include "ledger/limits.h"

namespace headroom::ledger {
namespace {

// How many round trips a recall of free budget gets before the account is frozen.
constexpr int recall_round_trips = 8;
constexpr Duration cancel_again_after = 100ms;
// An account is reviewed well before its reach is used up, so that reviews can wait their turn.
constexpr double reach_used_at_review = 0.4;
constexpr double spread_lead = 0.015;
// A deficit from a run that prices have already left may be a bad print's. It stops the account at
// once, but cancels nothing unless it lasts.
constexpr Duration doubtful_deficit_wait = 5s;

// The spread at which to look for a wider cover: ahead of need, but not at every step.
double next_spread(double spread, double cover) {
    if (spread == 0) return 0;
    if (cover < spread + 2 * step_move) return spread + spread_lead;
    return std::clamp(spread + spread_lead, cover - spread_lead, cover - step_move);
}

// A run that gave the least limit may have meant any lower one, so no deposit can lift it.
Money limit_after(const model::Outcome& outcome, Money transfers, Money cap) {
    const Money least = Money{} - money_max;
    if (outcome.limit <= least) return least;
    return std::max(least, std::min(outcome.limit + transfers, room_under(cap, outcome)));
}

bool closings_fit(const AccountBook& book, const model::Outcome& outcome) {
    return std::all_of(book.closings.begin(), book.closings.end(), [&](const ClosingStake& stake) {
        return uncertified(book, outcome, stake, true) == 0;
    });
}

}  // namespace

std::uint64_t price_groups_of(const model::Outcome& outcome) {
    std::uint64_t groups = 0;
    for (const model::Sensitivity& held : outcome.sensitivities) {
        groups |= std::uint64_t{1} << price_group_of(held.underlying, held.sector);
    }
    return groups;
}

Money Limits::ceiling(const AccountState& state) {
    return std::min(
        {state.choice.aim, state.capacity_in_force, state.pending_ceiling.value_or(money_max)});
}

void Limits::review(Instant now, AccountId id, AccountState& state) {
    if (office_.books.account(id).run_completed == 0 && !state.pending_run) return;
    settle_limit(now, id, state);
    choose_terms(now, id, state);
    watch_deficit(now, id, state);
}

void Limits::settle_limit(Instant now, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    auto& run = state.pending_run;
    const Money limit = run ? limit_after(run->outcome, book.transfers_since_snapshot, book.cap)
                            : limit_after(book.outcome, book.transfers_since_run, book.cap);
    if (run || limit != book.limit) {
        const Money ceiling = limit + (run ? book.unabsorbed_in_snapshot : Money{});
        const bool closings_certified = !run || closings_fit(book, run->outcome);
        const bool fits = closings_certified && (book.held() <= ceiling || book.stakes.empty());
        const bool frozen_everywhere =
            state.frozen && state.terms_version <= sessions_.confirmed_version();
        if (!fits && !frozen_everywhere) {
            if (!state.pending_ceiling) state.pending_since = now;
            state.pending_ceiling = ceiling;
            state.frozen = state.frozen || !closings_certified || state.exposure(book) > ceiling ||
                           now - state.pending_since > recall_round_trips * sessions_.round_trip();
            return;
        }
        if (run) {
            run->limit = limit;
            office_.commit(*run);
            run.reset();
            state.cache = {};
            state.groups = price_groups_of(book.outcome);
        } else {
            office_.commit(records::LimitChanged{.account = id, .limit = limit});
        }
    }
    state.pending_ceiling.reset();
    state.frozen = false;
}

void Limits::choose_terms(Instant now, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    const Settings& settings = office_.settings;
    const Money exposure = state.exposure(book);
    Bounds bounds(book, prices_, settings.price_threshold, state.cache, exposure, marks_.of(id));
    const double spread = prices_.spread(state.groups);
    CoverChoice& choice = state.choice;
    choice = policies_.choose_cover({.bounds = bounds,
                                     .exposure = exposure,
                                     .held = book.held(),
                                     .flow = state.flow,
                                     .gateways = settings.topology.gateways,
                                     .pace = prices_.pace(now),
                                     .spread = spread});
    choice.capacity = std::min(choice.capacity, book.limit);
    choice.most = std::clamp(choice.most, choice.capacity, book.limit);
    state.good_until = prices_.odometer() + choice.reach;
    state.review_at = prices_.odometer() + reach_used_at_review * choice.reach;
    state.leans = prices_.lean() != Lean::none;
    state.shocked = bounds.shocked();
    state.prospect = bounds.prospect();

    if (state.terms_version == 0) {
        // The last leader's terms are unknown. They allowed at least this much.
        state.capacity_in_force = std::max(book.held(), bounds.at_rung(rungs.size() - 1).capacity);
    }
    Terms terms{.stop = stop_of(id, state)};
    terms.groups = state.groups;
    terms.cover = cover_for(choice.reach, spread > 0 ? cover_steps_max : state.terms.cover);
    state.review_at_spread = next_spread(spread, terms.cover * cover_step);
    set_terms(id, state, terms);
    raise_capacity(state);
}

void Limits::narrow_cover(AccountId id, AccountState& state) {
    Terms terms = state.terms;
    terms.cover = std::min<std::uint32_t>(
        terms.cover, cover_for(state.good_until - prices_.odometer(), terms.cover));
    if (terms != state.terms) set_terms(id, state, terms);
}

void Limits::set_terms(AccountId id, AccountState& state, Terms terms) {
    const bool first = state.terms_version == 0;
    if (terms == state.terms && !first) return;
    if (terms.cover < state.terms.cover || first) state.awaited_version = sessions_.next_version();
    state.terms = terms;
    state.terms_version = sessions_.next_version();
    changed_terms.push_back({.account = id, .terms = terms});
}

// More may be leased under a narrower cover, but only once no connected gateway relies on the wider
// one. One that is cut off has until the end of its lease to follow prices.
void Limits::raise_capacity(AccountState& state) {
    const Money capacity = state.choice.capacity;
    if (state.awaited_version <= sessions_.confirmed_by_connected()) state.awaited_version = 0;
    state.capacity_in_force =
        state.awaited_version == 0 ? capacity : std::min(state.capacity_in_force, capacity);
}

Reason Limits::stop_of(AccountId id, const AccountState& state) const {
    const AccountBook& book = office_.books.account(id);
    if (office_.books.halt_of(id) != Halt::none) return Reason::kill_switch;
    if (state.frozen) return Reason::recalled;
    // Nothing tells how much room a fill in an unknown instrument takes.
    if (office_.books.held_counts().contains(id)) return Reason::no_headroom;
    if (book.held() <= state.choice.capacity) return Reason::none;
    const Money exposure = state.exposure(book);
    if (exposure > book.limit && state.known_exposure(book) > book.limit) return Reason::deficit;
    if (exposure > state.choice.capacity && exposure <= book.limit) return Reason::no_headroom;
    return state.shocked ? Reason::price_move : Reason::recalled;
}

void Limits::watch_deficit(Instant now, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    const Money excess =
        state.exposure(book) > book.limit ? state.known_exposure(book) - book.limit : Money{};
    if (excess <= Money{}) {
        state.deficit_since = {};
        return;
    }
    const Account& account = office_.books.reference().account(id);
    if (state.deficit_since == Instant{}) {
        state.deficit_since = now;
        if (now - std::exchange(state.alerted_at, now) > 1s) {
            office_.host.log(Severity::alert, fmt::format("account {} is in deficit by {:.2f}",
                                                          account.name, to_double(excess)));
        }
    }
    const bool has_open_orders = state.exposure(book) > book.unabsorbed;
    if (!account.cancel_on_deficit || !has_open_orders ||
        now - state.cancelled_at < cancel_again_after) {
        return;
    }
    if (state.shocked && now - state.deficit_since < doubtful_deficit_wait) return;
    state.cancelled_at = now;
    cancels.push_back({.account = id, .charge = std::min(excess, money_max - Money{1})});
}

}  // namespace headroom::ledger
