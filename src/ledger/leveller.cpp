#include "ledger/leveller.h"

namespace headroom::ledger {
namespace {

// Demand is remembered by count, so a quiet account's history lasts and a busy one's is fresh.
constexpr double remembered_orders_min = 256;
constexpr double remembered_s = 0.02;
constexpr double large_remembered_orders = 4096;
constexpr double rate_remembered_s = 1;
// A refused order's budget is kept at its gateway for so many round trips.
constexpr int wanted_round_trips = 8;
// Room is advice for telling `block` from `refuse-unavailable`. It errs on the high side.
constexpr double room_slack = 1.5;

bool is_low(const Share& share) {
    return share.free < share.target &&
           (share.free < (1 - report_band) * share.target || share.free < share.wanted);
}

}  // namespace

Money Leveller::free_of(const AccountBook& book, const AccountState& state, Seat seat) {
    if (seat >= book.stakes.size() || seat >= state.seats.size() || !state.seats[seat].reported)
        return {};
    return headroom::free_of(book.stakes[seat].granted, book.stakes[seat].returned,
                             state.seats[seat].used);
}

void Leveller::begin_round(Instant now) {
    seats_.clear();
    std::size_t seated = 0;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (office_.books.holders()[seat].stage == Stage::live) ++seated;
        if (sessions_.is_responsive(now, sessions_.all()[seat])) seats_.push_back(seat);
    }
    expected_ = std::max<std::size_t>(office_.settings.topology.gateways, seated) - seated;
}

void Leveller::on_session(Seat seat, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    state.seats.resize(sessions_.all().size());
    SeatState& seated = state.seats[seat];
    seated.recalling = seated.recall_due = false;
    if (std::exchange(seated.reported, true)) return;
    state.free += free_of(book, state, seat);
}

void Leveller::on_usage(Instant now, Seat seat, const Usage& usage, AccountState& state) {
    const AccountBook& book = office_.books.account(usage.account);
    SeatState& seated = state.seats[seat];
    state.free -= free_of(book, state, seat);
    const Money returned =
        usage.returned - (seat < book.stakes.size() ? book.stakes[seat].returned : Total{});
    if (returned > Money{}) office_.commit(records::Returned{usage.account, seat, returned});
    if (to_double(usage.used - seated.used) >= 0.9 * seated.wanted) seated.wanted = 0;
    seated.used = usage.used;
    seated.recalling = seated.recall_due;
    state.free += free_of(book, state, seat);

    seated.weight += static_cast<float>(usage.orders);
    state.new_orders += usage.orders;
    state.new_demand += usage.demand;
    state.flow.large = std::max<double>(state.flow.large, usage.largest);
    if (usage.wanted <= 0) return;
    seated.wanted = std::max(seated.wanted, usage.wanted * 1.00001F);
    seated.wanted_until = now + wanted_round_trips * sessions_.round_trip();
}

void Leveller::on_closing_usage(Seat seat, const ClosingUsage& usage, const AccountState& state) {
    const AccountBook& book = office_.books.account(usage.key.account);
    Session& session = sessions_.all()[seat];
    ClosingStake own;
    Quantity left = closable_of(book.outcome, usage.key);
    for (const ClosingStake& stake : book.closings) {
        if (stake.key != usage.key) continue;
        left -= stake.held();
        if (stake.incarnation == session.incarnation) own = stake;
    }
    const Quantity returned = std::max<Quantity>(0, usage.returned - own.returned);
    const bool may_grant = !state.frozen && state.terms.stop != Reason::kill_switch;
    const Quantity granted =
        may_grant && usage.wanted <= left + returned ? std::max<Quantity>(0, usage.wanted) : 0;
    if (granted != 0 || returned != 0) {
        office_.commit(records::ClosingMoved{usage.key, session.incarnation, granted, returned});
    }
    if (may_grant && usage.wanted > 0)
        session.closings.push_back({usage.key, own.granted + granted});
}

void Leveller::learn_flow(Instant now, AccountState& state) {
    Flow& flow = state.flow;
    const double orders = std::exchange(state.new_orders, 0);
    const double elapsed_s = seconds_in(now - std::exchange(state.flow_at, now));
    flow.orders_per_s = (flow.orders_per_s * rate_remembered_s + orders) /
                        (rate_remembered_s + std::min(elapsed_s, 1.0));
    if (orders == 0) return;
    const double remembered = std::max(remembered_orders_min, flow.orders_per_s * remembered_s);
    const double kept = remembered / (remembered + orders);
    flow.mean = (flow.mean * flow.orders_seen + std::exchange(state.new_demand, 0)) /
                (flow.orders_seen + orders);
    flow.large *= large_remembered_orders / (large_remembered_orders + orders);
    flow.orders_seen = (flow.orders_seen + orders) * kept;
    for (SeatState& seated : state.seats) seated.weight *= static_cast<float>(kept);
}

void Leveller::level(Instant now, AccountId id, AccountState& state, Money ceiling) {
    learn_flow(now, state);
    if (seats_.empty()) return;
    const AccountBook& book = office_.books.account(id);
    const Money pool = ceiling - book.held();
    double spare = to_double(pool);
    shares_.assign(seats_.size() + expected_, Share{});
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        SeatState& seated = state.seats[seats_[place]];
        if (now >= seated.wanted_until) seated.wanted = 0;
        const Money free = free_of(book, state, seats_[place]);
        const Money held =
            seats_[place] < book.stakes.size() ? book.stakes[seats_[place]].held : Money{};
        shares_[place] = {to_double(free), to_double(held - free), seated.weight, seated.wanted};
        spare += to_double(free);
    }
    const Pot pot{std::max(spare, 0.0), seconds_in(sessions_.round_trip()), state.flow};
    policies_.split(pot, shares_);

    double needed = 0;
    double reserve = pot.spare;
    for (const Share& share : shares_) reserve -= share.target;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        if (is_low(shares_[place])) needed += shares_[place].target - shares_[place].free;
    }
    // Recalling the whole reserve once it has run low keeps recalls rare.
    const double left = to_double(pool) - needed;
    if (left < reserve / 4) recall(id, state, reserve - left);
    if (pool > Money{} && needed > 0 && state.terms.stop == Reason::none)
        grant(id, state, pool, needed);
    advise(id, state);
}

void Leveller::recall(AccountId id, AccountState& state, double amount) {
    surpluses_.clear();
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const double surplus = shares_[place].free - shares_[place].target;
        if (surplus <= 1e-6 * shares_[place].free) continue;
        if (state.seats[seats_[place]].recalling) {
            amount -= surplus;
        } else {
            surpluses_.emplace_back(surplus, place);
        }
    }
    if (amount <= 0) return;
    std::sort(surpluses_.begin(), surpluses_.end(), std::greater<>());
    for (const auto& [surplus, place] : surpluses_) {
        if (amount <= 0) break;
        amount -= surplus;
        SeatState& seated = state.seats[seats_[place]];
        seated.target = static_cast<float>(shares_[place].target * (1 - 1e-5));
        seated.recalling = seated.recall_due = true;
        mark_changed(seats_[place], id, seated);
    }
}

// When the pool can't meet every need, each gets the same part of its need.
void Leveller::grant(AccountId id, AccountState& state, Money pool, double needed) {
    const double part = std::min(1.0, to_double(pool) / needed);
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const Share& share = shares_[place];
        if (!is_low(share)) continue;
        const Money amount = std::min(pool, money_below((share.target - share.free) * part));
        const bool completes_wanted = share.free < share.wanted && part == 1;
        if (amount <= Money{} || (to_double(amount) < share.target / 16 && !completes_wanted))
            continue;
        office_.commit(records::Granted{id, seats_[place], amount});
        pool -= amount;
        state.free += amount;
        SeatState& seated = state.seats[seats_[place]];
        seated.target = static_cast<float>(share.target);
        mark_changed(seats_[place], id, seated);
    }
}

// Tells gateways of targets and room that are far from what they last heard.
void Leveller::advise(AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    const double room = std::max(0.0, to_double(state.choice.most - state.exposure(book)));
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        SeatState& seated = state.seats[seats_[place]];
        const Share& share = shares_[place];
        const bool target_stale = seated.target > 3 * std::max(share.target, share.free) ||
                                  3 * seated.target < std::min(share.target, share.free);
        const bool room_too_low = seated.room < static_cast<float>(room);
        const bool room_too_high =
            share.wanted > room * room_slack && seated.room >= share.wanted / 1.001;
        if (target_stale && !seated.recall_due) seated.target = static_cast<float>(share.target);
        if (room_too_low) seated.room = static_cast<float>(std::max(room, to_double(book.limit)));
        if (room_too_high) seated.room = static_cast<float>(room * room_slack);
        if (target_stale || room_too_low || room_too_high) mark_changed(seats_[place], id, seated);
    }
}

void Leveller::mark_changed(Seat seat, AccountId id, SeatState& state) {
    if (!std::exchange(state.changed, true)) sessions_.all()[seat].changed_budgets.push_back(id);
}

Budget Leveller::take_budget(Seat seat, AccountId id, AccountState& state) const {
    const AccountBook& book = office_.books.account(id);
    SeatState& seated = state.seats[seat];
    seated.changed = false;
    return {.account = id,
            .recall = std::exchange(seated.recall_due, false),
            .granted = seat < book.stakes.size() ? book.stakes[seat].granted : Total{},
            .target = seated.target,
            .room = seated.room < 0 ? std::numeric_limits<float>::max() : seated.room};
}

}  // namespace headroom::ledger
