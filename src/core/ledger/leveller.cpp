#include "ledger/leveller.h"

namespace headroom::ledger {
namespace {

// A refused order's budget is kept at its gateway for at least so many round trips.
constexpr int wanted_round_trips = 8;
// A split stands until the spare, or the number of orders that it rests on, changes by this part.
constexpr double stale_part = 0.1;
constexpr Duration stale_after = 1s;
// A move of less than this part of a target is not worth its messages.
constexpr double move_part_min = 0.1;
// For each gateway.
constexpr double inherited_orders_max = 32;
constexpr double visits_prior = 4;
constexpr double visits_remembered = 1000;

bool is_low(const Share& share) { return share.free < share.low_mark(); }

// The split has room for its wanted order, which can't pass yet.
bool awaits_budget(const Share& share) {
    return share.target >= share.wanted * (1 - float_error) &&
           share.free < std::min(share.target, share.wanted * (1 + float_error));
}

Stake stake_of(const AccountBook& book, Seat seat) {
    return seat < book.stakes.size() ? book.stakes[seat] : Stake{};
}

void set_use(AccountState& state, Seat seat, const Stake& stake, Total used) {
    SeatState& seated = state.seats[seat];
    const Money free = free_of(stake.granted, stake.returned, used);
    state.free += free - std::exchange(seated.free, free);
    seated.spent = static_cast<float>(to_double(stake.held - free));
}

}  // namespace

void Leveller::begin_round(Instant now) {
    std::vector<Seat> seats;
    std::size_t seated = 0;
    visits_.resize(sessions_.all().size());
    double visits = 0;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (office_.books.holders()[seat].stage == Stage::live) ++seated;
        if (!sessions_.is_responsive(now, sessions_.all()[seat])) continue;
        seats.push_back(seat);
        visits += visits_[seat];
    }
    const std::size_t expected =
        std::max<std::size_t>(office_.settings.topology.gateways, seated) - seated;
    if (seats != seats_ || expected != expected_) ++roster_;
    seats_.swap(seats);
    expected_ = expected;

    const std::size_t places = seats_.size() + expected_;
    const double all_visits = visits + visits_prior * static_cast<double>(places);
    blank_shares_.assign(places, {.popularity = visits_prior / all_visits});
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        blank_shares_[place].popularity += visits_[seats_[place]] / all_visits;
    }
    if (visits < visits_remembered * static_cast<double>(places)) return;
    for (double& each : visits_) each /= 2;
}

void Leveller::on_session(Seat seat, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    state.seats.resize(sessions_.all().size());
    state.split.settled = false;
    SeatState& seated = state.seats[seat];
    seated.keep = -1;
    seated.recalling = false;
    if (seated.reported) return;
    seated.reported = true;
    if (book.run_completed != 0) seated.room = plain_room(book.limit);
    set_use(state, seat, stake_of(book, seat), {});
}

void Leveller::on_usage(Instant now, Seat seat, const Usage& usage, AccountState& state) {
    const AccountBook& book = office_.books.account(usage.account);
    SeatState& seated = state.seats[seat];
    const Stake before = stake_of(book, seat);
    const Money returned = usage.returned - before.returned;
    if (returned > Money{}) office_.commit(records::Returned{usage.account, seat, returned});
    state.wants.on_spent(
        seat, to_double(seated.free - free_of(before.granted, before.returned, usage.used)));
    set_use(state, seat, stake_of(book, seat), usage.used);
    if (usage.recalled != 0) seated.recalling = seated.keep >= 0;
    if (to_double(seated.free) < seated.low || usage.wanted > 0) state.split.settled = false;

    if (usage.orders > 0 && seated.weight < 0.5 && seat < visits_.size()) ++visits_[seat];
    seated.weight += static_cast<float>(usage.orders);
    state.flow.gather(state.unlearned, usage.orders, usage.demand, usage.demand_squares);
    if (!(usage.wanted > 0)) return;
    const Duration hold =
        std::max<Duration>(wanted_round_trips * sessions_.round_trip(), 2ms * usage.retry_after_ms);
    state.wants.on_refusal(now, {seat, usage.wanted, usage.waiting != 0}, state.flow,
                           to_double(state.choice.most - state.exposure(book)), hold);
    // The cover must make way for it in the next review, which comes before learn_flow().
    state.unlearned.largest = std::max<double>(state.unlearned.largest, usage.wanted);
    state.flow.large = std::max(state.flow.large, state.unlearned.largest);
}

void Leveller::learn_flow(Instant now, const AccountBook& book, AccountState& state) {
    if (std::exchange(state.split.run, book.run_completed) != book.run_completed) {
        for (Seat seat = 0; seat < state.seats.size(); ++seat) {
            SeatState& seated = state.seats[seat];
            seated.spent = static_cast<float>(to_double(stake_of(book, seat).held - seated.free));
        }
    }
    const bool was_blind = state.flow.mean <= 0;
    const double elapsed_s = seconds_in(now - std::exchange(state.flow_at, now));
    const auto kept =
        static_cast<float>(state.flow.learn(std::exchange(state.unlearned, {}), elapsed_s));
    // A new leader has seen no orders, but what gateways have spent shows where they came.
    if (was_blind && state.flow.mean > 0) {
        for (SeatState& seated : state.seats) {
            const double orders = std::min(seated.spent / state.flow.mean, inherited_orders_max);
            seated.weight = std::max(seated.weight, static_cast<float>(orders));
        }
    }
    // Denormal floats are slow.
    for (SeatState& seated : state.seats) {
        seated.weight = seated.weight > 1e-3 ? seated.weight * kept : 0;
    }
}

// Most reports are from accounts with room, and end here, before any pass over the gateways.
bool Leveller::split_stands(Instant now, const AccountBook& book, const AccountState& state,
                            Money pool) const {
    const LastSplit& last = state.split;
    return last.settled && last.roster == roster_ && last.limit == book.limit &&
           now - state.flow_at < stale_after && pool >= Money{} &&
           std::abs(to_double(pool + state.free) - last.spare) <= stale_part * last.spare &&
           to_double(pool - last.pool) <= stale_part / 4 * last.spare &&
           state.unlearned.orders <= 2 * stale_part * state.flow.orders_seen;
}

// Returns the shares' free budget.
double Leveller::fill_shares(const AccountState& state) {
    shares_ = blank_shares_;
    double all_free = 0;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const SeatState& seated = state.seats[seats_[place]];
        Share& share = shares_[place];
        share.weight = seated.weight;
        share.spent = seated.spent;
        all_free += share.free = to_double(seated.free);
    }
    for (const Want& want : state.wants.all()) {
        const auto found = std::lower_bound(seats_.begin(), seats_.end(), want.seat);
        if (want.served && found != seats_.end() && *found == want.seat) {
            shares_[found - seats_.begin()].wanted = want.charge;
        }
    }
    return all_free;
}

void Leveller::level(Instant now, AccountId id, AccountState& state, Money ceiling) {
    const AccountBook& book = office_.books.account(id);
    Money pool = ceiling - book.held();
    if (split_stands(now, book, state, pool)) return;
    learn_flow(now, book, state);
    if (seats_.empty()) return;
    state.wants.expire(now);
    // The last leader's split knew more than a blind one would.
    const bool inherited = state.flow.mean <= 0 && state.exposure(book) > Money{};
    if (inherited && pool >= Money{} && pool <= state.free && state.wants.all().empty()) {
        return advise_of_room(now, id, state);
    }
    double spare = std::max(to_double(pool) + fill_shares(state), 0.0);
    // An account that holds a hair too much must not be left so by rounding.
    if (pool < Money{}) spare *= 1 - 100 * float_error;
    const Pot pot{spare, seconds_in(sessions_.round_trip()), state.flow};
    policies_.split(pot, shares_);

    double reserve = pot.spare;
    for (const Share& share : shares_) reserve -= share.target;
    double urgent = 0;
    double needed = 0;
    for (const Share& share : std::span(shares_).first(seats_.size())) {
        if (!is_low(share)) continue;
        urgent += share.low_mark() - share.free;
        needed += share.target - share.free;
    }
    // Once the pool can't do, the whole reserve is recalled too, which keeps recalls rare.
    const bool short_of_budget = urgent > to_double(pool);
    if (short_of_budget) recall(id, state, needed + reserve - to_double(pool), pool < Money{});
    const bool may_grant = state.terms.stop == Reason::none;
    if (pool > Money{} && may_grant) pool = grant(id, state, pool, reserve);
    advise_of_room(now, id, state);
    set_watches(id, state);

    LastSplit& split = state.split;
    split.settled = !short_of_budget && may_grant && state.wants.all().empty() && !state.watch.on;
    split.roster = roster_;
    split.spare = to_double(pool + state.free);
    split.pool = pool;
    split.limit = book.limit;
    // Budget that was gathered in vain must go back before the next order needs it.
    if (const auto end = state.wants.next_end()) level_again(*end, id);
}

// Only the earliest time is kept. The levelling at that time asks again for any later one.
void Leveller::level_again(Instant at, AccountId id) {
    alarms_.add(at, office_.books.place_of(id));
}

std::optional<AccountId> Leveller::take_due(Instant now) {
    const auto place = alarms_.take(now);
    return place ? std::optional(office_.books.account_at(*place)) : std::nullopt;
}

// The largest surpluses go first, so that few gateways are troubled.
void Leveller::recall(AccountId id, AccountState& state, double amount, bool overdrawn) {
    const bool pressing =
        overdrawn || std::any_of(shares_.begin(), shares_.end(), [](const Share& share) {
            return share.wanted > 0 && awaits_budget(share);
        });
    // Orders spend some of what is recalled on its way, and a second recall would come too late.
    if (pressing) amount *= 1.25;
    gaps_.clear();
    double surpluses = 0;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const Share& share = shares_[place];
        const double surplus = share.free - share.target;
        const double least = pressing ? float_error * share.free
                                      : move_part_min * std::max(share.target, state.flow.mean);
        if (surplus <= least) continue;
        if (state.seats[seats_[place]].recalling) {
            amount -= surplus;
        } else {
            gaps_.push_back({.amount = surplus, .place = place});
            surpluses += surplus;
        }
    }
    if (amount <= 0) return;
    if (surpluses > amount) std::sort(gaps_.begin(), gaps_.end(), std::greater<>());
    for (const Gap& gap : gaps_) {
        if (amount <= 0) break;
        amount -= gap.amount;
        SeatState& seated = state.seats[seats_[gap.place]];
        seated.keep = static_cast<float>(shares_[gap.place].target * (1 - 10 * float_error));
        seated.recalling = true;
        mark_changed(seats_[gap.place], id, seated);
    }
}

// Serves wanted orders, then the low shares, then the others while the pool is well over its
// reserve. Returns what is left of the pool.
Money Leveller::grant(AccountId id, AccountState& state, Money pool, double reserve) {
    gaps_.clear();
    double needed = 0;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const Share& share = shares_[place];
        const double gap = share.target - share.free;
        if (is_low(share)) {
            needed += gap;
            gaps_.push_back({share.wanted > 0 && awaits_budget(share) ? 2 : 1, gap, place});
        } else if (gap > 2 * move_part_min * share.target) {
            gaps_.push_back({0, gap, place});
        }
    }
    std::sort(gaps_.begin(), gaps_.end(), std::greater<>());
    for (const auto& [urgency, gap, place] : gaps_) {
        Share& share = shares_[place];
        if (urgency == 0 && to_double(pool) - gap < 2 * reserve) break;
        // When the pool can't meet every need, each gets to its low mark or a like part of its gap.
        const double part = needed > to_double(pool) ? to_double(pool) / needed : 1;
        needed -= gap;
        const Money due = money_above(std::max(share.low_mark() - share.free, gap * part));
        const Money amount = std::min(due, pool);
        const bool crumb = amount < due && to_double(amount) < move_part_min * share.target;
        if (amount <= Money{} || (crumb && urgency < 2)) break;
        office_.commit(records::Granted{id, seats_[place], amount});
        pool -= amount;
        state.free += amount;
        state.seats[seats_[place]].free += amount;
        share.free += to_double(amount);
        mark_changed(seats_[place], id, state.seats[seats_[place]]);
    }
    return pool;
}

void Leveller::mark_changed(Seat seat, AccountId id, SeatState& state) {
    if (!state.changed) sessions_.all()[seat].changed_budgets.push_back(id);
    state.changed = true;
}

Budget Leveller::take_budget(Seat seat, AccountId id, AccountState& state) const {
    const AccountBook& book = office_.books.account(id);
    SeatState& seated = state.seats[seat];
    seated.changed = false;
    return {.account = id,
            .keep = std::exchange(seated.keep, -1.0F),
            .granted = seat < book.stakes.size() ? book.stakes[seat].granted : Total{},
            .room = seated.room < 0 ? std::numeric_limits<float>::max() : seated.room,
            .watched = seated.watched};
}

}  // namespace headroom::ledger
