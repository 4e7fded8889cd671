#include "ledger/allocation/leveller.h"

#include "base/invariant.h"
#include "ledger/tuning.h"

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

void set_use(Allocation& allocation, Seat seat, const Stake& stake, Money used) {
    SeatState& seated = allocation.seats[seat];
    const Money free = std::max(stake.budget() - used, Money{});
    allocation.free += (free - std::exchange(seated.free, free)).micros;
    seated.used = static_cast<float>(to_double(used));
    allocation.has_debts = allocation.has_debts || stake.debt > Money{};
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
    const bool are_quick = allotments_.are_quick(now);
    if (seats != seats_ || expected != expected_ || are_quick != loans_are_quick_) ++roster_;
    loans_are_quick_ = are_quick;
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

void Leveller::on_session(Seat seat, AccountId id, Allocation& allocation) {
    allocation.seats.resize(sessions_.all().size());
    allocation.split.settled = false;
    allocation.weighed_at = {};
    SeatState& seated = allocation.seats[seat];
    seated.keep = -1;
    seated.recalling = false;
    if (seat < allocation.scenario_seats.size()) note_scenario_use(seat, {}, true, allocation);
    if (seated.reported) return;
    seated.reported = true;
    set_use(allocation, seat, office_.books.account(id).stake_of(seat), {});
}

void Leveller::on_reclaimed(Seat seat, Allocation& allocation) {
    if (seat < allocation.seats.size()) {
        allocation.free -= std::exchange(allocation.seats[seat], {}).free.micros;
    }
    if (seat >= allocation.scenario_seats.size()) return;
    const Probes open = std::exchange(allocation.scenario_seats[seat], {}).open;
    for (std::size_t probe = 0; probe < probe_count; ++probe) allocation.open[probe] -= open[probe];
    allocation.weighed_at = {};
}

// What has filled is no longer in the seat's use, but was not released either.
void Leveller::on_fills(Seat seat, const FillUsage& fills, Allocation& allocation) {
    const AccountBook& book = office_.books.account(fills.account);
    const Money amount = fills.filled - book.fills_reported(seat, fills.exchange);
    if (amount == Money{}) return;
    office_.commit(records::FillsReported{fills.account, seat, fills.exchange, amount});
    allocation.seats[seat].used -= static_cast<float>(to_double(amount));
}

void Leveller::on_usage(Instant now, Seat seat, const Usage& usage, bool is_first,
                        Allocation& allocation) {
    const AccountBook& book = office_.books.account(usage.account);
    SeatState& seated = allocation.seats[seat];
    const Stake before = book.stake_of(seat);
    const Money used = std::clamp(usage.used, Money{}, cash_max);
    const records::Reported reported{
        .account = usage.account,
        .seat = seat,
        .returned = usage.returned - before.returned,
        .debt = std::max(used - (before.granted - usage.returned), Money{})};
    if (reported.returned != Money{} || reported.debt != before.debt) {
        office_.commit(reported);
    }
    const double spent = to_double(used) - seated.used;
    allocation.wants.on_spent(seat, spent);
    if (spent < -0.1 * allocation.flow.mean) allocation.advice.released_at = now;
    set_use(allocation, seat, book.stake_of(seat), used);
    note_scenario_use(seat, usage, is_first, allocation);
    if (usage.recalled != 0) seated.recalling = seated.keep >= 0;
    if (to_double(seated.free) < seated.low) allocation.split.settled = false;
    if (usage.orders > 0 && seated.orders < 0.5 && seat < visits_.size()) ++visits_[seat];
    seated.orders += static_cast<float>(usage.orders);
    allocation.flow.gather(allocation.unlearned, usage.orders, usage.demand, usage.demand_squares);
}

void Leveller::on_shortage(Instant now, Seat seat, const Shortage& shortage, AccountState& state) {
    Allocation& allocation = state.allocation;
    allocation.split.settled = false;
    allocation.refused_at = now;
    const Duration hold = std::max<Duration>(wanted_round_trips * sessions_.round_trip(),
                                             2ms * shortage.retry_after_ms);
    // With slack, an order may fit that costs more than all the money there is.
    const double largest = std::ranges::max(shortage.losses);
    const double spare = state.safety.fit.capacity - allocation.used_of(state.safety.fit.claimed);
    Want want{.seat = seat, .cost = shortage.cost, .losses = shortage.losses};
    weigh_want(want, state.safety, allocation);
    allocation.wants.on_refusal(now, want, shortage.waiting != 0, allocation.flow,
                                std::max(spare, 0.0), hold);
    // The ceiling must make way for it in the next review, which comes before learn_flow().
    allocation.unlearned.largest = std::max(allocation.unlearned.largest, largest);
    allocation.flow.large = std::max(allocation.flow.large, allocation.unlearned.largest);
}

void Leveller::learn_flow(Instant now, Allocation& allocation) {
    Flow& flow = allocation.flow;
    const bool was_blind = flow.mean <= 0;
    const double elapsed_s = seconds_in(now - std::exchange(allocation.flow_at, now));
    const auto kept =
        static_cast<float>(flow.learn(std::exchange(allocation.unlearned, {}), elapsed_s));

    // A new leader has seen no orders, but what gateways use shows where they came.
    if (was_blind && flow.mean > 0) {
        for (SeatState& seated : allocation.seats) {
            const double orders = std::min(seated.used / flow.mean, inherited_orders_max);
            seated.orders = std::max(seated.orders, static_cast<float>(orders));
        }
    }
    // Denormal floats are slow.
    for (SeatState& seated : allocation.seats) {
        seated.orders = seated.orders > 1e-3 ? seated.orders * kept : 0;
    }
}

// Most reports are from accounts with room, and end here, before any pass over the gateways.
bool Leveller::split_stands(Instant now, const Allocation& allocation, double pool) const {
    const LastSplit& last = allocation.split;
    return last.settled && last.roster == roster_ && now - allocation.flow_at < stale_after &&
           pool >= 0 &&
           std::abs(pool + to_double(allocation.free) - last.spare) <= stale_part * last.spare &&
           pool - last.pool <= stale_part / 4 * last.spare &&
           allocation.unlearned.orders <= 2 * stale_part * allocation.flow.orders_seen;
}

// Returns the shares' free budget.
double Leveller::fill_shares(const Allocation& allocation) {
    shares_ = blank_shares_;
    double all_free = 0;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const SeatState& seated = allocation.seats[seats_[place]];
        Share& share = shares_[place];
        share.spent = seated.used;
        share.weight = seated.orders;
        all_free += share.free = to_double(seated.free);
    }
    for (const Want& want : allocation.wants.all()) {
        const auto found = std::lower_bound(seats_.begin(), seats_.end(), want.seat);
        if (want.served && found != seats_.end() && *found == want.seat) {
            shares_[found - seats_.begin()].wanted = want.charge;
        }
    }
    return all_free;
}

// A debt counts among the claims already, so paying it takes nothing from the pool.
void Leveller::cover_debts(AccountId id, Allocation& allocation) {
    const AccountBook& book = office_.books.account(id);
    for (const Seat seat : seats_) {
        const Money debt = book.stake_of(seat).debt;
        if (debt == Money{}) continue;
        office_.commit(records::Granted{id, seat, debt});
        mark_changed(seat, id, allocation);
    }
    allocation.has_debts = false;
}

void Leveller::level(Instant now, AccountId id, const Safety& safety, Allocation& allocation) {
    const Fit& fit = safety.fit;
    if (fit.is_sure && allocation.has_debts) cover_debts(id, allocation);

    // A refused order may have the cushion too, and half of it is left to absorb small slides.
    allocation.wants.expire(now);
    const WideMicros claimed = office_.books.account(id).claimed;
    const double leased = fit.claimed - to_double(allocation.allotted);
    double pool = fit.ceiling - leased;
    for (Want& want : allocation.wants.all()) {
        weigh_want(want, safety, allocation);
        const double needed = want.charge * (1 + float_error) - to_double(allocation.free);
        if (want.served && needed <= fit.capacity - leased) pool = std::max(pool, needed);
    }
    if (pool < 0) pool = std::min(pool + fit.cushion / 2, 0.0) < 0 ? pool : 0;

    if (!split_stands(now, allocation, pool)) split(now, id, fit, allocation, pool);
    restock(now, id, fit, allocation,
            fit.claimed + to_double(office_.books.account(id).claimed - claimed));
    level_weights(now, id, safety, allocation);
    advise_plainly(id, safety, allocation);
    advise_sharply(now, id, safety, allocation);

    // Budget that was gathered in vain must go back before the next order needs it.
    if (const auto end = allocation.wants.next_end()) level_again(*end, id);
}

void Leveller::split(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                     double pool) {
    learn_flow(now, allocation);
    if (seats_.empty()) return;

    // The last leader's split knew more than a blind one would.
    const bool inherited = allocation.flow.mean <= 0 && allocation.used_of(fit.claimed) > 1e-3;
    if (inherited && pool >= 0 && (loans_are_quick_ || pool <= to_double(allocation.free)) &&
        allocation.wants.all().empty()) {
        return;
    }
    double spare = std::max(pool + fill_shares(allocation), 0.0);
    // An account that holds a hair too much must not be left so by rounding.
    if (pool < 0) spare *= 1 - 100 * float_error;
    const double kept = lenders_share(now, allocation, spare);
    policies_.split({spare - kept, seconds_in(sessions_.round_trip()), allocation.flow}, shares_);

    double reserve = spare;
    for (const Share& share : shares_) reserve -= share.target;
    double urgent = 0;
    double needed = 0;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const Share& share = shares_[place];
        SeatState& seated = allocation.seats[seats_[place]];
        seated.low = static_cast<float>(share.low_mark());
        seated.free_max =
            loans_are_quick_ ? static_cast<float>(tuning::free_max_targets * share.target) : -1;
        if (!is_low(share)) continue;
        urgent += share.low_mark() - share.free;
        needed += share.target - share.free;
    }
    // Once the pool can't do, the whole reserve is recalled too, which keeps recalls rare.
    const bool short_of_budget =
        urgent + (allocation.flow.mean > 0 ? tuning::lender_low_part * kept : 0) > pool;
    if (short_of_budget) recall(id, allocation, needed + reserve - pool, pool < 0);
    // An old loan that is not confirmed away yet may keep a part of the pool back.
    const double unleased = fit.capacity - fit.claimed + to_double(allocation.allotted);
    const bool is_held_back = pool > unleased + move_part_min * spare;
    if (is_held_back && fit.is_open) level_again(now + sessions_.round_trip(), id);
    const Money grantable = money_below(std::min(pool, unleased));
    if (grantable > Money{} && fit.is_open) {
        const WideMicros claimed = office_.books.account(id).claimed;
        const Money unclaimed = money_below(fit.capacity - fit.claimed);
        pool -= to_double(grantable - grant(id, allocation, grantable, unclaimed, reserve));
        INVARIANT(fit.claimed + to_double(office_.books.account(id).claimed - claimed) <=
                  fit.capacity + 1e-15 * fit.capacity);
    }
    allocation.split = {.settled = !short_of_budget && !is_held_back && fit.is_open &&
                                   allocation.wants.all().empty(),
                        .roster = roster_,
                        .spare = pool + to_double(allocation.free),
                        .pool = pool};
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
void Leveller::recall(AccountId id, Allocation& allocation, double amount, bool overdrawn) {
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
        const double least = pressing
                                 ? float_error * share.free
                                 : move_part_min * std::max(share.target, allocation.flow.mean);
        if (surplus <= least) continue;
        if (allocation.seats[seats_[place]].recalling) {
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
        SeatState& seated = allocation.seats[seats_[gap.place]];
        seated.keep = static_cast<float>(shares_[gap.place].target * (1 - 10 * float_error));
        seated.recalling = true;
        mark_changed(seats_[gap.place], id, allocation);
    }
}

// Serves wanted orders, then the low shares, then the others while the pool is well over its
// reserve. The lender has all of the pool that is not `unclaimed`. Returns what is left of it.
Money Leveller::grant(AccountId id, Allocation& allocation, Money pool, Money unclaimed,
                      double reserve) {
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
        unclaimed += allotments_.take_back(id, allocation, std::min(due, pool) - unclaimed);
        const Money amount = std::min({due, pool, unclaimed});
        const bool crumb = amount < due && to_double(amount) < move_part_min * share.target;
        if (amount <= Money{} || (crumb && urgency < 2)) break;
        office_.commit(records::Granted{id, seats_[place], amount});
        pool -= amount;
        unclaimed -= amount;
        allocation.free += amount.micros;
        allocation.seats[seats_[place]].free += amount;
        share.free += to_double(amount);
        mark_changed(seats_[place], id, allocation);
    }
    return pool;
}

void Leveller::mark_changed(Seat seat, AccountId id, Allocation& allocation) {
    SeatState& seated = allocation.seats[seat];
    if (!seated.changed) sessions_.all()[seat].changed_budgets.push_back(id);
    seated.changed = true;
}

void Leveller::add_budget(Seat seat, AccountId id, AccountState& state,
                          BudgetUpdate& update) const {
    Allocation& allocation = state.allocation;
    SeatState& seated = allocation.seats[seat];
    seated.changed = false;
    constexpr float any = std::numeric_limits<float>::max();
    const Advice& advice = allocation.advice;
    Budget& budget = update.budgets.emplace_back(
        Budget{.account = id,
               .keep = std::exchange(seated.keep, -1.0F),
               .granted = office_.books.account(id).stake_of(seat).granted,
               .room = seated.knows_room ? advice.sharp
                                         : advice.plain.value_or(Probes{any, any, any, any}),
               .watched = seated.watched,
               .free_max = seated.free_max});
    if (seat >= allocation.scenario_seats.size()) return;
    ScenarioSeat& counted = allocation.scenario_seats[seat];
    budget.weight_granted = counted.granted;
    budget.weight_keep = std::exchange(counted.keep, whole_weight);
    if (counted.weight != 0 && !std::exchange(counted.has_slack, true)) {
        update.slacks.push_back({id, state.safety.loan ? state.safety.loan->lent() : Slack{}});
    }
}

}  // namespace headroom::ledger
