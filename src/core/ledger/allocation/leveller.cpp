#include "ledger/allocation/leveller.h"

namespace headroom::ledger {
namespace {

// A refused order's budget is kept at its gateway for at least so many round trips.
constexpr int wanted_round_trips = 8;
// For each gateway.
constexpr double inherited_visits_max = 32;
// With room for so many large orders, a change of less than this part of it is in no hurry.
constexpr double roomy_orders = 30;
constexpr double calm_part = 0.02;
constexpr Duration calm_wait = 20ms;
// Nor is any while a quick lender has so many mean orders, least of all if they last this long.
constexpr double served_orders = 8;
constexpr Duration slow_wait = 100ms;
// A lender is near once the ledger's round trip, with its sync, is below the first of these, and
// until it is above the second.
constexpr Duration near_round_trip = 2ms;
constexpr Duration far_round_trip = 3ms;
// A gateway that gives back this part of the spare is told the room again.
constexpr double unnoticed_part = 0.01;
// Gateways' pads come to at most this part of the spare, and the second of their open orders.
constexpr double pads_spare_part = 0.25;
constexpr double pad_part_max = 0.3;
// A gateway may keep two. With quick loans that would empty the till, so there they come to this
// part of what is handed out.
constexpr double pads_lent_part = 0.08;
// Below this rate, a gateway may keep its last loan, up to this part of what the till has left.
constexpr double keeping_orders_per_s = 50;
constexpr double kept_till_part = 0.5;
// A till that runs dry has met a surge of this part of what was handed out, at least.
constexpr double dry_surge_part = 1.0 / 3;

// Far beyond its room, an account's debts may be stated ahead too, as long as nobody pays them.
Coarse pad_for(const Safety& safety, const Allocation& allocation, double spare, Loans loans) {
    const Fit& fit = safety.fit;
    if (fit.pace == Pace::one_of_few || allocation.habit == Habit::casual ||
        (spare < 0 && fit.is_sure))
        return {};
    const double open = fit.capacity - spare + safety.least - safety.capacity.all;
    const double handed_out = std::max(0.0, spare - (fit.capacity - fit.ceiling));
    const double afforded = loans == Loans::quick && spare > 0 ? pads_lent_part * handed_out
                                                               : pads_spare_part * std::abs(spare);
    return Coarse::below(afforded < pad_part_max * open ? afforded / open : pad_part_max);
}

void set_use(Allocation& allocation, Seat seat, const Stake& stake, Money used, Money reserved) {
    SeatState& seated = allocation.seats[seat];
    allocation.reserved -= seated.reserved;
    seated.reserved = static_cast<float>(to_double(std::clamp(reserved, Money{}, used)));
    allocation.reserved += seated.reserved;
    const Money free = std::max(stake.budget() - used, Money{});
    allocation.free += (free - std::exchange(seated.free, free)).micros;
    seated.used = static_cast<float>(to_double(used));
    allocation.has_debts = allocation.has_debts || stake.debt > Money{};
}

}  // namespace

void Leveller::begin_round(Instant now) {
    std::vector<Seat> seats;
    std::size_t seated = 0;
    stranded_.clear();
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const bool is_live = office_.books.holders()[seat].stage == Stage::live;
        if (office_.books.holders()[seat].stage == Stage::sealed &&
            now - sessions_.all()[seat].heard_at > sessions_.silence_max()) {
            stranded_.push_back(seat);
        }
        if (is_live && !sessions_.all()[seat].joined_now) ++seated;
        if (sessions_.is_responsive(now, sessions_.all()[seat])) seats.push_back(seat);
    }
    const std::size_t expected =
        std::max<std::size_t>(office_.settings.topology.gateways, seated) - seated;
    const Duration near_max = everyone_.loans == Loans::far ? near_round_trip : far_round_trip;
    const bool is_near = allotments_.has_lender() && sessions_.round_trip() < near_max;
    const Loans loans = allotments_.are_quick(now) ? Loans::quick
                        : is_near                  ? Loans::near
                                                   : Loans::far;
    Roster roster{std::move(seats), expected, loans};
    if (roster == everyone_) return;
    ++rosters_;
    roster_ = everyone_ = std::move(roster);
}

void Leveller::take_roster(const Allocation& allocation) {
    if (allocation.habit == Habit::everywhere) return;
    roster_.expected = 0;
    roster_.seats.clear();
    for (const auto& [seat, seated] : allocation.seats) {
        if (!seated.is_leaving && std::ranges::binary_search(everyone_.seats, seat))
            roster_.seats.push_back(seat);
    }
}

void Leveller::leave_no_stock(Seat seat, AccountId id, Allocation& allocation) {
    SeatState& seated = allocation.seats[seat];
    seated.low = 0;
    if (std::exchange(seated.free_max, 0) != 0 || seated.free != Money{})
        mark_changed(seat, id, allocation);
}

void Leveller::make_casual(AccountId id, Allocation& allocation) {
    allocation.habit = Habit::casual;
    allocation.orders = 0;
    allocation.flow = {};
    allocation.split = {};
    for (const auto& [seat, seated] : allocation.seats) leave_no_stock(seat, id, allocation);
    level_again({}, id);
}

void Leveller::on_session(Seat seat, AccountId id, Allocation& allocation) {
    allocation.split.settled = false;
    allocation.stocks_due = {};
    SeatState& seated = allocation.seats[seat];
    seated.keep = -1;
    seated.recalling = false;
    note_probes(seat, {}, allocation);
    if (seated.reported) return;
    seated.reported = true;
    set_use(allocation, seat, office_.books.account(id).stake_of(seat), {}, {});
}

void Leveller::on_reclaimed(Seat seat, Allocation& allocation) {
    const SeatState seated = allocation.seats.take(seat);
    allocation.reserved -= seated.reserved;
    allocation.free -= seated.free.micros;
    note_probes(seat, {}, allocation);
    allocation.scenario_seats.take(seat);
    allocation.wants.forget(seat);
    allocation.stocks_due = {};
}

// No recall can reach it. Taken for free, it would seem to be all that the live gateways need.
void Leveller::write_off_stranded(Allocation& allocation) const {
    for (const Seat seat : stranded_) {
        if (!allocation.seats.has(seat) || allocation.seats[seat].free == Money{}) continue;
        allocation.free -= std::exchange(allocation.seats[seat].free, {}).micros;
        allocation.split.settled = false;
    }
}

void Leveller::note_probes(Seat seat, const Usage& usage, Allocation& allocation) {
    if (usage.open == Probes{} && !allocation.scenario_seats.has(seat)) return;
    ScenarioSeat& counted = allocation.scenario_seats[seat];
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        allocation.open[probe] += static_cast<double>(usage.open[probe]) - counted.open[probe];
    }
    allocation.overheld += static_cast<double>(usage.overheld) - counted.overheld;
    counted = {usage.open, usage.overheld};
}

Money Leveller::book_fills(Seat seat, const FillUsage& fills) {
    const AccountBook& book = office_.books.account(fills.account);
    const Money amount = fills.filled - book.fills_reported(seat, fills.exchange);
    if (amount != Money{})
        stakes_.take(records::FillsReported{fills.account, seat, fills.exchange, amount});
    return amount;
}

Money Leveller::book_usage(Seat seat, const Usage& usage) {
    const Stake before = office_.books.account(usage.account).stake_of(seat);
    const Money used = std::clamp(usage.used, Money{}, cash_max);
    const records::Reported reported{
        .account = usage.account,
        .seat = seat,
        .returned = usage.returned - before.returned,
        .debt = std::max(used - (before.granted - usage.returned), Money{})};
    if (reported.returned != Money{} || reported.debt != before.debt) stakes_.take(reported);
    return reported.returned;
}

// What has filled is no longer in the seat's use, but was not released either.
void Leveller::on_fills(Seat seat, const FillUsage& fills, Allocation& allocation) {
    const Money amount = book_fills(seat, fills);
    if (amount != Money{}) allocation.seats[seat].used -= static_cast<float>(to_double(amount));
}

// Nor was what has been converted.
void Leveller::on_scenario_usage(Instant now, Seat seat, const ScenarioUsage& usage,
                                 Allocation& allocation) {
    static const ByScenario nothing;
    allocation.seats[seat].used -= usage.converted;
    const Pool* pool = escrow_.pool(usage.account);
    const Pool::Holder* holder = pool != nullptr ? pool->holder(seat) : nullptr;
    const ByScenario& before = holder != nullptr ? holder->open : nothing;
    if (holder != nullptr && usage.converted == 0)
        allocation.wants.on_opened(seat, before, usage.open);
    if (largest_fall(before, usage.open) > 0.1 * allocation.flow.mean + 2 * before.step)
        allocation.advice.released_at = now;
}

void Leveller::on_usage(Instant now, Seat seat, const Usage& usage, bool is_first,
                        AccountState& state) {
    Allocation& allocation = state.allocation;
    const AccountBook& book = office_.books.account(usage.account);
    SeatState& seated = allocation.seats[seat];
    const Money used = std::clamp(usage.used, Money{}, cash_max);
    const Money returned = book_usage(seat, usage);
    const double spent = to_double(used) - seated.used;
    allocation.wants.on_spent(seat, spent);
    if (!is_first) allocation.flow.surge = std::max(allocation.flow.surge, spent);
    if (spent < -0.1 * allocation.flow.mean) allocation.advice.released_at = now;
    const Money free_before = seated.free;
    const float reserved_before = seated.reserved;
    set_use(allocation, seat, book.stake_of(seat), used, usage.reserved);
    // A gateway counts what it gives back as room, unless a Budget crosses that on its way.
    const double given_back = to_double(free_before - seated.free) - spent;
    const bool may_be_off = given_back > unnoticed_part * std::abs(allocation.advice.spare);
    const float taken = static_cast<float>(spent) - (seated.reserved - reserved_before);
    seated.spare_told = may_be_off ? NAN : seated.spare_told - taken;
    if (usage.blocked != 0) {
        seated.blocked = true;
        allocation.advice.check_due = now;
    }
    note_probes(seat, usage, allocation);
    if (used > Money{} && allocation.counting == Counting::whole && !seated.converts)
        mark_changed(seat, usage.account, allocation);
    if (usage.recalled != 0) seated.recalling = seated.keep >= 0;
    if (to_double(seated.free) < seated.low) allocation.split.settled = false;
    allocation.orders = std::min<std::uint64_t>(allocation.orders + usage.orders, UINT8_MAX);
    if (allocation.orders > tuning::casual_orders_max)
        allocation.habit = std::min(allocation.habit, Habit::regular);
    const double visits = std::min<double>(std::max<double>(usage.visits, 1), usage.orders);
    seated.visits += static_cast<float>(visits);
    allocation.flow.gather(allocation.unlearned, {.orders = static_cast<double>(usage.orders),
                                                  .sizes = usage.demand,
                                                  .squares = usage.demand_squares,
                                                  .visits = visits});
    if (std::abs(spent) + to_double(returned) >= calm_part * allocation.split.spare)
        allocation.has_surged = true;
    // The last leader may have lent what a first report returns.
    if (usage.spared > 0 && !is_first) {
        const Money spared = money_below(std::min<double>(usage.spared, to_double(money_max)));
        relend(usage.account, state.safety.fit, allocation, std::min(spared, returned));
    }
    if (!is_first) top_up(seat, usage, state.safety.fit, allocation);
}

// While loans are quick, gateways and the lender move a roomy account's budget by themselves.
bool Leveller::puts_off(Instant now, AccountId id, const AccountState& state) {
    const Allocation& allocation = state.allocation;
    const LastSplit& last = allocation.split;
    if (!state.safety.fit.is_open || allocation.advice.watching ||
        allocation.habit == Habit::casual)
        return false;
    const bool is_calm = last.settled && !allocation.has_surged && !allocation.has_debts &&
                         last.spare > roomy_orders * allocation.flow.large;
    const Flow& flow = allocation.flow;
    const bool is_served = roster_.loans == Loans::quick && allocation.wants.all().empty() &&
                           allocation.allotted >= allocation.allotted_min && flow.mean > 0 &&
                           to_double(allocation.allotted) > served_orders * flow.mean;
    const bool is_slow = is_served && flow.orders_per_s * seconds_in(slow_wait) < served_orders;
    if (is_calm || is_served) level_again(now + (is_slow ? slow_wait : calm_wait), id);
    return is_calm || is_served;
}

void Leveller::on_shortage(Instant now, Seat seat, const Shortage& shortage,
                           const model::CellMap& cells, std::span<const ByScenario> spreads,
                           AccountState& state) {
    Allocation& allocation = state.allocation;
    allocation.split.settled = false;
    if (!std::as_const(allocation).seats[seat].is_advised && allocation.seats.has(seat))
        mark_changed(seat, shortage.account, allocation);
    const Fit& fit = state.safety.fit;
    double spare = fit.capacity - allocation.used_of(fit.claimed);
    allocation.habit = std::min(allocation.habit, Habit::regular);
    // Its retry can borrow.
    if (roster_.loans == Loans::quick && shortage.waiting == 0 && fit.is_open &&
        !sessions_.all()[seat].asks_late &&
        spare > roomy_orders * std::max<double>(shortage.cost, allocation.flow.mean)) {
        return;
    }
    allocation.refused_at = now;
    const Duration hold = std::max<Duration>(wanted_round_trips * sessions_.round_trip(),
                                             2ms * shortage.retry_after_ms);
    Want want{.seat = seat,
              .charge = shortage.cost,
              .slope = shortage.slope,
              .losses = shortage.losses,
              .cells = &cells};
    if (shortage.spread != 0 && shortage.spread <= spreads.size())
        want.spread = std::make_shared<const ByScenario>(spreads[shortage.spread - 1]);
    const double largest = want.worst();
    // Any recall ends a gateway's reserve for further moves.
    if (want.charge > spare && want.charge <= spare + allocation.reserved) {
        for (auto& [other, seated] : allocation.seats) {
            if (seated.reserved == 0 || seated.recalling) continue;
            seated.keep = float_above(to_double(seated.free));
            seated.recalling = true;
            mark_changed(other, shortage.account, allocation);
        }
    }
    // By scenario, an order may fit that costs more than all the money there is.
    if (want.charge > spare * (1 + float_error)) {
        want.is_by_scenario = true;
        want.charge = largest;
        spare =
            largest * stocker_.times_within_room(shortage.account, state.safety, allocation, want);
    }
    allocation.wants.on_refusal(now, want, shortage.waiting != 0, allocation.flow,
                                std::max(spare, 0.0), hold);
    // The ceiling must make way for it in the next review, which comes before learn_flow().
    allocation.unlearned.largest = std::max(allocation.unlearned.largest, largest);
    allocation.flow.large = std::max(allocation.flow.large, allocation.unlearned.largest);
}

// A quiet account's next order is likely to come to the same gateway, and a busy leader may not
// level it by then. The loan's repayment carries the new mark.
void Leveller::let_keep(SeatState& seated, Money loan, const Allocation& allocation) const {
    if (roster_.loans != Loans::quick || allocation.habit == Habit::casual || seated.free_max < 0 ||
        allocation.flow.orders_per_s >= keeping_orders_per_s)
        return;
    const double kept = std::min(to_double(loan), kept_till_part * to_double(allocation.allotted));
    seated.free_max = std::max(seated.free_max, static_cast<float>(kept));
}

// The gateway reports what it has used of the loan, as it does of any grant.
bool Leveller::on_loan(const Loan& loan, Allocation& allocation) {
    const std::optional<Seat> seat = allotments_.book(loan, allocation);
    if (!seat || !allocation.seats.has(*seat)) return false;
    allocation.free += loan.amount.micros;
    allocation.seats[*seat].free += loan.amount;
    let_keep(allocation.seats[*seat], loan.amount, allocation);
    sessions_.all()[*seat].repayments.push_back({.account = loan.account, .amount = loan.amount});
    mark_changed(*seat, loan.account, allocation);
    if (roster_.loans == Loans::quick &&
        allocation.allotted.micros < allocation.allotted_min.micros / 2)
        allocation.flow.surge =
            std::max(allocation.flow.surge, dry_surge_part * allocation.split.spare);
    return allocation.allotted < allocation.allotted_min;
}

void Leveller::learn_flow(Instant now, Allocation& allocation) {
    Flow& flow = allocation.flow;
    const bool was_blind = flow.mean <= 0;
    const double elapsed_s = seconds_in(now - std::exchange(allocation.flow_at, now));
    const auto kept =
        static_cast<float>(flow.learn(std::exchange(allocation.unlearned, {}), elapsed_s));

    // A new leader has seen no orders, but what gateways use shows where they came.
    if (was_blind && flow.mean > 0) {
        for (auto& [seat, seated] : allocation.seats) {
            const double visits =
                std::min(seated.used / flow.mean / flow.run, inherited_visits_max);
            seated.visits = std::max(seated.visits, static_cast<float>(visits));
        }
    }
    // Denormal floats are slow.
    for (auto& [seat, seated] : allocation.seats) {
        seated.visits = seated.visits > 1e-3 ? seated.visits * kept : 0;
    }
}

// A debt counts among the claims already, so paying it takes nothing from the pool.
void Leveller::cover_debts(AccountId id, const Fit& fit, Allocation& allocation) {
    const AccountBook& book = office_.books.account(id);
    for (const Seat seat : roster_.seats) {
        if (book.stake_of(seat).debt == Money{}) continue;
        stakes_.pay_debt(id, seat, fit);
        mark_changed(seat, id, allocation);
    }
    allocation.has_debts = false;
}

bool Leveller::level_stocks(Instant now, AccountId id, AccountState& state) {
    Allocation& allocation = state.allocation;
    allocation.wants.expire(now);
    take_roster(allocation);
    const Counting before = allocation.counting;
    const Stocker::Outcome outcome = stocker_.level(now, id, state.safety, allocation);
    for (const Seat seat : outcome.stocked) mark_changed(seat, id, allocation);
    if (allocation.counting != before || outcome.lacks_room) tell_gaps(id, allocation);
    if (allocation.counting != before) level_again(now, id);
    if (outcome.is_unfinished)
        level_again(now + (outcome.lacks_room ? sessions_.round_trip() / 4 : calm_wait), id);
    return outcome.needs_review;
}

void Leveller::level(Instant now, AccountId id, Safety& safety, Allocation& allocation) {
    const Fit& fit = safety.fit;
    if (fit.is_sure && fit.keeps_pledge && allocation.has_debts) cover_debts(id, fit, allocation);

    allocation.has_surged = false;
    const WideMicros claimed = office_.books.account(id).claimed;
    const double pool = pool_of(fit, allocation);
    const double leased = fit.claimed - to_double(allocation.allotted);
    safety.wants_pledge = fit.pledged > 0 && pool > 0 && pool > fit.ceiling - leased &&
                          pool + leased > fit.capacity - fit.with_lender - fit.pledged;
    // The Fit knows nothing of the moves below, and they leave this as it is.
    const double spare = fit.capacity - allocation.used_of(fit.claimed);
    allocation.flow.used_max = std::max(allocation.flow.used_max, fit.capacity - spare);
    allocation.pad = pad_for(safety, allocation, spare, roster_.loans);
    const bool is_casual = allocation.habit == Habit::casual;
    if (!is_casual && !split_stands(now, allocation, pool)) split(now, id, fit, allocation, pool);
    restock(id, fit, allocation,
            fit.claimed + to_double(office_.books.account(id).claimed - claimed));
    if (is_casual && !allocation.advice.plain) return;
    advise_plainly(id, safety, allocation);
    advise_sharply(now, id, safety, allocation, spare);
    tell_spare(now, id, fit, allocation, spare + allocation.reserved);

    // Budget that was gathered in vain must go back before the next order needs it.
    if (const auto end = allocation.wants.next_end()) level_again(*end, id);
}

bool Leveller::has_right(AccountId id, Seat seat, Right right) const {
    return sessions_.all()[seat].has_unspent(office_.books.account(id), right);
}

// Only the earliest time is kept. The levelling at that time asks again for any later one.
void Leveller::level_again(Instant at, AccountId id) {
    alarms_.add(at, office_.books.place_of(id));
}

std::optional<AccountId> Leveller::take_due(Instant now) {
    const auto place = alarms_.take(now);
    return place ? std::optional(office_.books.account_at(*place)) : std::nullopt;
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
    seated.spare_told = advice.spare;
    seated.converts = allocation.counting == Counting::whole;
    seated.gap_told = seated.gap_max;
    seated.is_advised =
        state.safety.fit.pace == Pace::one_of_few || seated.visits > 0 || seated.knows_room;
    const Probes plain =
        advice.plain && seated.is_advised ? *advice.plain : Probes{any, any, any, any};
    update.budgets.push_back(
        {.account = id,
         .keep = std::exchange(seated.keep, -1.0F),
         .granted = office_.books.account(id).stake_of(seat).granted,
         .room = seated.knows_room ? advice.sharp : plain,
         .other_room = seated.knows_room ? advice.other : ScenarioRoom{},
         .watched = seated.watched,
         .pad = allocation.pad,
         .gap_max = seated.converts ? static_cast<float>(seated.gap_max.value()) : -1,
         .free_max = seated.free_max,
         .spare_elsewhere =
             advice.spare - seated.reserved - static_cast<float>(to_double(seated.free))});
    if (const ByScenario* stock = escrow_.take_stock(id, seat))
        update.stocks.push_back({id, *stock});
}

}  // namespace headroom::ledger
