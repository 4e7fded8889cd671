// When the leader moves budget itself.
//
// Gateways refill from the lender, and give back what is beyond their high mark. The leader sets
// the marks, stocks those that have no order to ask with, and recalls only when the pool is dry.
// Each Budget carries its gateway's present marks, so a change in them is no reason for a message.
#include "ledger/allocation/leveller.h"
#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

using namespace tuning;

// A split stands until the spare changes by this part, or twice that of its visits are new.
constexpr double stale_part = 0.2;
constexpr Duration stale_after = 1s;
// The pool is dry below this part of its reserve. Stocks may take it down to the second.
constexpr double dry_part = 0.6;
constexpr double kept_part = 0.4;
// A move of less than this part of a target, or of a mean order, is not worth its messages.
constexpr double move_part_min = 0.3;
// Once the pool will do, a recall goes on only to those that have this part of what is missing.
constexpr double large_surplus_part = 1.0 / 8;
// Idle gateways are many, so each is recalled to this part of its target, and seldom.
constexpr double idle_keep_part = 0.5;
// Orders spend some of what is recalled on its way, and a second recall would come too late.
constexpr double pressing_margin = 1.25;
// Pads take at most this part of what is handed out.
constexpr double pads_part_max = 0.5;

bool is_low(const Share& share) { return share.free < share.low_mark(); }

// The split has room for its wanted order, which can't pass yet.
bool awaits_budget(const Share& share) {
    return share.wanted > 0 && share.target >= share.wanted * (1 - float_error) &&
           share.free < std::min(share.target, share.wanted * (1 + float_error));
}

// What may be claimed without breaking the word that gateways have been given.
double unpledged(const Fit& fit) {
    return std::min(fit.capacity,
                    std::max(fit.claimed, fit.capacity - fit.with_lender - fit.pledged));
}

double keep_of(const Share& share) { return share.target * (share.is_idle ? idle_keep_part : 1); }

}  // namespace

// Half of the cushion absorbs small slides without a recall. A refused order may have all of it.
double Leveller::pool_of(const Fit& fit, const Allocation& allocation) {
    const double leased = fit.claimed - to_double(allocation.allotted);
    const double unleased = fit.capacity - leased;
    double pool = fit.ceiling - leased;
    const bool has_slid = pool < 0 && pool + fit.cushion / 2 >= 0;
    bool is_awaited = false;
    for (const Want& want : allocation.wants.all()) {
        const double charge = want.charge * (1 + float_error);
        const double needed = charge - to_double(allocation.free);
        if (!want.served || want.is_by_scenario || needed > unleased) continue;
        pool = std::max(pool, needed);
        is_awaited = is_awaited || charge > to_double(allocation.seats[want.seat].free);
    }
    // What is recalled for that order would otherwise vanish into the slide, a crumb at a time.
    return has_slid && !is_awaited ? std::max(pool, 0.0) : pool;
}

// Most reports end here, before any pass over the gateways.
bool Leveller::split_stands(Instant now, const Allocation& allocation, double pool) const {
    if (pool <= 0 && allocation.free == 0 && allocation.unlearned.orders == 0) return true;
    const LastSplit& last = allocation.split;
    const double spare = std::max(0.0, pool + to_double(allocation.free));
    return last.settled && last.roster == rosters_ && now - allocation.flow_at < stale_after &&
           pool >= last.pool_min && pool <= last.pool_max &&
           std::abs(spare - last.spare) <= stale_part * last.spare &&
           allocation.unlearned.visits <= 2 * stale_part * allocation.flow.visits_seen;
}

// Returns the shares' free budget.
double Leveller::fill_shares(AccountId id, const Allocation& allocation) {
    shares_.assign(roster_.seats.size() + roster_.expected, {});
    double all_free = 0;
    for (std::size_t place = 0; place < roster_.seats.size(); ++place) {
        const SeatState& seated = allocation.seats[roster_.seats[place]];
        Share& share = shares_[place];
        share.spent = seated.used;
        share.weight = seated.visits;
        share.is_idle = seated.visits < 0.5 && shares_.size() > few_gateways;
        all_free += share.free = to_double(seated.free);
    }
    for (const Want& want : allocation.wants.all()) {
        const auto found = std::lower_bound(roster_.seats.begin(), roster_.seats.end(), want.seat);
        if (want.served && !want.is_by_scenario && found != roster_.seats.end() &&
            *found == want.seat) {
            Share& share = shares_[found - roster_.seats.begin()];
            share.wanted = want.charge;
            share.is_idle = false;
            share.has_right = has_right(id, want.seat, Right::trade) ||
                              has_right(id, want.seat, Right::sell_short);
        }
    }
    return all_free;
}

// Pads are left where they are, unless an order is waiting. Returns their sum.
double Leveller::set_pads(AccountId id, const Allocation& allocation, double spare) {
    if (allocation.pad == Coarse{} || !allocation.wants.all().empty()) return 0;
    double all = 0;
    for (std::size_t place = 0; place < roster_.seats.size(); ++place) {
        Share& share = shares_[place];
        if (share.free == 0) continue;
        const double open = std::max(share.spent, 0.0) + escrow_.slope_of(id, roster_.seats[place]);
        all += share.pad = std::min(share.free, allocation.pad.value() * open);
    }
    const double most = pads_part_max * spare;
    if (all <= most) return all;
    for (Share& share : shares_) share.pad *= most / all;
    return most;
}

Leveller::Needs Leveller::set_marks(Allocation& allocation, double spare) const {
    Needs needs{.reserve = spare};
    for (const Share& share : shares_) needs.reserve -= share.target;
    needs.reserve = std::max(needs.reserve, 0.0);
    for (std::size_t place = 0; place < roster_.seats.size(); ++place) {
        const Share& share = shares_[place];
        SeatState& seated = allocation.seats[roster_.seats[place]];
        seated.low = static_cast<float>(share.low_mark());
        seated.gap_max = Coarse::below(share.target);
        seated.free_max =
            allotments_.has_lender() ? static_cast<float>(free_max_targets * share.target) : -1;
        if (!is_low(share)) continue;
        needs.all += share.target - share.free;
        const bool can_wait = share.wanted == 0 &&
                              (share.is_idle || roster_.loans == Loans::quick) &&
                              share.free >= share.low_mark() / 2;
        if (!can_wait) needs.urgent += share.low_mark() - share.free;
    }
    return needs;
}

void Leveller::split(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                     double pool) {
    learn_flow(now, allocation);
    if (roster_.seats.empty()) return;

    // The last leader's split knew more than a blind one would.
    const bool inherited = allocation.flow.mean <= 0 && allocation.used_of(fit.claimed) > 1e-3;
    if (inherited && pool >= 0 &&
        (roster_.loans == Loans::quick || pool <= to_double(allocation.free)) &&
        allocation.wants.all().empty()) {
        return;
    }
    double spare = std::max(pool + fill_shares(id, allocation), 0.0);
    // An account that holds a hair too much must not be left so by rounding.
    if (pool < 0) spare *= 1 - 100 * float_error;
    const double unpadded = spare - set_pads(id, allocation, spare);
    policies_.split({unpadded, seconds_in(sessions_.round_trip()), allocation.flow, roster_.loans,
                     fit.is_fragile && fit.pace != Pace::one_of_few, fit.pace == Pace::busy,
                     fit.pace != Pace::one_of_few},
                    shares_);
    const Needs needs = set_marks(allocation, unpadded);
    for (Share& share : shares_) {
        share.low = share.low_mark();
        share.target += share.pad;
    }
    if (allocation.counting == Counting::whole) tell_gaps(id, allocation);
    const double dry = allocation.flow.mean > 0 ? dry_part * needs.reserve : 0;
    const double lacking = needs.urgent + dry - pool;
    if (lacking > 0) recall(id, allocation, needs, lacking, pool);

    // An old loan or pledge that is not confirmed away yet may keep a part of the pool back.
    const double unleased = unpledged(fit) - fit.claimed + to_double(allocation.allotted);
    const bool is_held_back =
        pool > unleased + (allocation.wants.all().empty() ? stale_part / 2 * spare : 0);
    if (is_held_back && fit.may_grant()) level_again(now + sessions_.round_trip(), id);
    const Money grantable = money_below(std::min(pool, unleased));
    if (grantable > Money{} && fit.may_grant()) {
        const Money unclaimed = money_below(unpledged(fit) - fit.claimed);
        const Money kept = money_below(kept_part * needs.reserve);
        pool -= to_double(grantable - grant(id, fit, allocation, grantable, unclaimed, kept));
    }
    const double step = stale_part / 4 * spare;
    allocation.split = {
        .settled = !is_held_back && allocation.wants.all().empty() && (fit.may_grant() || pool < 0),
        .roster = rosters_,
        .spare = std::max(0.0, pool + to_double(allocation.free)),
        .pool_min = pool < 0     ? pool
                    : pool < dry ? std::max(0.0, pool - step / 4)
                                 : dry,
        .pool_max = pool < 0        ? pool
                    : needs.all > 0 ? pool + step
                                    : HUGE_VAL};
}

// Gaps are no free money, so no recall would bring them back.
void Leveller::tell_gaps(AccountId id, Allocation& allocation) {
    const Pool* pool = escrow_.pool(id);
    const bool converts = allocation.counting == Counting::whole;
    for (const Seat seat : roster_.seats) {
        SeatState& seated = allocation.seats[seat];
        if (allocation.wanted_money > 0) seated.gap_max = {};
        const bool holds = seated.used > 0 || (pool != nullptr && pool->holder(seat) != nullptr);
        const bool keeps_too_much =
            converts && seated.gap_told.value() > 3 * seated.gap_max.value();
        if (holds && (seated.converts != converts || keeps_too_much))
            mark_changed(seat, id, allocation);
    }
}

// It recalls at least `least`, and up to all that is needed, which keeps recalls rare. The largest
// surpluses go first, so that few gateways are troubled.
void Leveller::recall(AccountId id, Allocation& allocation, const Needs& needs, double least,
                      double pool) {
    double most = needs.all + needs.reserve - pool;
    const bool pressing = pool < 0 || std::ranges::any_of(shares_, awaits_budget);
    // However small, a surplus is worth recalling if two such would lift all to their low marks.
    const double decisive = needs.urgent > pool ? (needs.urgent - pool) / 2 : HUGE_VAL;
    if (pressing) {
        least *= pressing_margin;
        most *= pressing_margin;
    }
    gaps_.clear();
    double coming = 0;
    for (std::size_t place = 0; place < roster_.seats.size(); ++place) {
        const Share& share = shares_[place];
        const double worthwhile =
            pressing
                ? float_error * share.free
                : std::min(decisive, move_part_min * std::max(share.target, allocation.flow.mean));
        // A grant rounds up and a recall down, so recalling that rounding would call for the next.
        const double rounding = pressing ? 0 : float_error * (share.free + 2);
        if (share.free - share.target <= std::max(worthwhile, rounding)) continue;
        if (allocation.seats[roster_.seats[place]].recalling) {
            coming += share.free - keep_of(share);
        } else {
            gaps_.push_back({.amount = share.free - keep_of(share), .place = place});
        }
    }
    if (coming >= most) return;
    const double large = large_surplus_part * (most - coming);
    std::ranges::sort(gaps_, std::greater<>());
    for (const Gap& gap : gaps_) {
        if (coming >= most || (coming >= least && gap.amount < large)) break;
        coming += gap.amount;
        SeatState& seated = allocation.seats[roster_.seats[gap.place]];
        seated.keep = static_cast<float>(keep_of(shares_[gap.place]) * (1 - 10 * float_error));
        seated.recalling = true;
        mark_changed(roster_.seats[gap.place], id, allocation);
    }
}

// Serves wanted orders, and then the low shares from what is beyond `kept`. The lender has all of
// the pool that is not `unclaimed`. Returns what is left of it.
Money Leveller::grant(AccountId id, const Fit& fit, Allocation& allocation, Money pool,
                      Money unclaimed, Money kept) {
    gaps_.clear();
    double needed = 0;
    for (std::size_t place = 0; place < roster_.seats.size(); ++place) {
        const Share& share = shares_[place];
        if (!is_low(share)) continue;
        needed += share.target - share.free;
        gaps_.push_back({awaits_budget(share), share.target - share.free, place});
    }
    std::ranges::sort(gaps_, std::greater<>());
    for (const auto& [urgency, gap, place] : gaps_) {
        Share& share = shares_[place];
        const Money at_hand = urgency > 0 ? pool : pool - kept;
        // When the pool can't meet every need, each gets to its low mark or a like part of its gap.
        const double part = needed > to_double(at_hand) ? to_double(at_hand) / needed : 1;
        needed -= gap;
        const Money due = money_above(std::max(share.low_mark() - share.free, gap * part));
        const bool is_crumb = to_double(at_hand) < move_part_min * share.target;
        if (due > at_hand && urgency == 0 && is_crumb) continue;
        unclaimed += allotments_.take_back(id, allocation, std::min(due, at_hand) - unclaimed);
        const Money amount = std::min({due, at_hand, unclaimed});
        if (amount <= Money{}) break;
        stakes_.grant(id, roster_.seats[place], amount, fit);
        pool -= amount;
        unclaimed -= amount;
        allocation.free += amount.micros;
        allocation.seats[roster_.seats[place]].free += amount;
        share.free += to_double(amount);
        mark_changed(roster_.seats[place], id, allocation);
    }
    return pool;
}

double Leveller::claims_max(const Fit& fit) {
    return fit.may_grant() ? std::min(fit.ceiling, unpledged(fit)) : -HUGE_VAL;
}

// The claims come to no more than before the report, so this needs no review. What was recalled for
// a refused order is left for that.
void Leveller::relend(AccountId id, const Fit& fit, Allocation& allocation, Money spared) {
    double most = claims_max(fit) - to_double(office_.books.account(id).claimed);
    for (const Want& want : allocation.wants.all()) {
        if (want.served && want.charge > to_double(allocation.allotted)) most -= want.charge;
    }
    if (most > 0) allotments_.relend(id, allocation, std::min(spared, money_below(most)));
}

// A gateway whose asks come late is refilled as its report is read, for its next run of orders.
// That needs no review, so it doesn't wait for a busy leader to level the account.
void Leveller::top_up(Seat seat, const Usage& usage, const Fit& fit, Allocation& allocation) {
    SeatState& seated = allocation.seats[seat];
    if (!sessions_.all()[seat].asks_late || usage.orders == 0 || seated.free_max < 0 ||
        !fit.may_grant() || allocation.habit == Habit::casual || seated.recalling)
        return;
    const double target = std::max<double>(seated.free_max / free_max_targets,
                                           usage.demand / std::max<double>(usage.visits, 1));
    const double free = to_double(seated.free);
    if (!(free < low_mark_part * target)) return;
    const Money want = money_below(std::min(target - free, to_double(money_max)));
    const Money debt = office_.books.account(usage.account).stake_of(seat).debt;
    const Money amount = allotments_.top_up(usage.account, allocation, seat, want + debt);
    if (amount == Money{}) return;
    const Money freed = std::max(amount - debt, Money{});
    seated.free += freed;
    allocation.free += freed.micros;
    seated.free_max = std::max(seated.free_max, static_cast<float>(to_double(seated.free)));
    mark_changed(seat, usage.account, allocation);
}

void Leveller::refill(AccountId id, const Fit& fit, Allocation& allocation) {
    if (roster_.loans == Loans::quick && fit.pace == Pace::busy && allocation.wants.all().empty() &&
        claims_max(fit) - fit.claimed > to_double(allocation.allotted)) {
        restock(id, fit, allocation, fit.claimed);
    }
}

// The pool stays with the lender. `claimed` is as in the Fit, with what has been granted and taken
// back since.
void Leveller::restock(AccountId id, const Fit& fit, Allocation& allocation, double claimed) {
    if (!allotments_.has_lender()) return;
    const double allotted = to_double(allocation.allotted);
    const double target = std::max(0.0, claims_max(fit) - claimed + allotted);
    if (allotted > (1 + allotment_band) * target) {
        allotments_.take_back(id, allocation, money_above(allotted - target));
    } else if (target > (1 + allotment_band) * allotted) {
        const Money added = money_below((target - allotted) * (1 - float_error));
        if (added > Money{}) allotments_.allot(id, allocation, added, fit);
    }
    allocation.allotted_min = {allocation.allotted.micros / 2};
}

}  // namespace headroom::ledger
