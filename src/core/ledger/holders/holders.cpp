#include "ledger/holders/holders.h"

namespace headroom::ledger {
namespace {

// A gateway stays a holder for so long after its last order: of a casual account, of one that has
// had a refusal, and of one that has had many orders.
constexpr Duration casual_stay = 100ms;
constexpr Duration refused_stay = 2500ms;
constexpr Duration regular_stay = 30s;
// An account that can't sleep yet is tried again after this time.
constexpr Duration retry_after = 100ms;
// A casual holder may keep this part of its use free, for moves.
constexpr float casual_reserve_part = 0.25;
// Without a quick lender only a holder passes a first order, so a small shard may be larger.
constexpr std::size_t slow_lender_times = 4;
// A new leader takes an account with more holders for a regular one.
constexpr std::ptrdiff_t casual_holders_max = 2;
// So many accounts may have woken by a loan without a review, and so many for a refusal in a look.
constexpr std::size_t unreviewed_loans_max = 1536;
constexpr std::size_t refusals_per_look = 32;

std::uint32_t millis_of(Instant time) {
    return static_cast<std::uint32_t>(nanos(time) / 1'000'000);
}

}  // namespace

void Holders::watch(std::size_t place) {
    with_.lookout.resize(std::bit_ceil(with_.states.slots()));
    with_.lookout.make_due(with_.states.slot_of(place));
}

void Holders::on_reference(Instant now) {
    const Books& books = with_.office.books;
    const std::size_t stakes =
        books.size() * (with_.office.settings.topology.gateways + tuning::stakes_per_state);
    const std::size_t times = with_.allotments.are_quick(now) ? 1 : slow_lender_times;
    const bool is_small =
        with_.audience.is_everyone() && stakes <= with_.policies.small_shard_max * times;
    const std::size_t first = std::exchange(known_, books.size());
    with_.states.resize(known_);
    if (cards_) cards_->on_reference();
    for (std::size_t place = first; place < known_; ++place) {
        const AccountId id = books.account_at(place);
        if (with_.states.has(place)) {
            watch(place);
        } else if (is_small || needs_state(books.account(id)) || with_.escrow.pool(id) != nullptr) {
            add_state(id);
        } else if (cards_) {
            cards_->ask_for(place);
        }
        for (Seat seat = 0; is_small && seat < with_.sessions.all().size(); ++seat) {
            if (with_.audience.has_begun(seat)) join(now, seat, id, /*is_active=*/false);
        }
    }
    if (!is_small && with_.audience.is_everyone()) narrow();
}

void Holders::narrow() {
    Till* till = with_.allotments.till();
    if (till != nullptr) {
        cards_.emplace(with_.office, with_.marks, *till).on_reference();
        cards_->void_all(with_.states.awake());
    }
    with_.audience.narrow(till != nullptr ? till->cards() : nullptr);
    for (const std::uint32_t place : with_.states.places()) {
        const AccountBook& book = with_.office.books.account(with_.office.books.account_at(place));
        const auto holds = [](const auto& each) { return each.second.claim() != Money{}; };
        Allocation& allocation = with_.states.edit(place).allocation;
        const bool is_casual = allocation.seats.count() == 0 &&
                               std::ranges::count_if(book.stakes, holds) <= casual_holders_max;
        allocation.habit = is_casual ? Habit::casual : Habit::regular;
    }
}

// The lender's terms are out, and its cash is in the till. The rest of the allotment comes back.
AccountState& Holders::add_state(AccountId id) {
    const std::size_t place = with_.office.books.place_of(id);
    AccountState& state = with_.states.add(place);
    watch(place);
    if (with_.audience.is_everyone()) return state;
    state.allocation.habit = Habit::casual;
    if (cards_ && !cards_->withdraw(place)) {
        const auto [cash, terms] = cards_->take_cashed(place);
        state.allocation.allotted = cash;
        state.safety.terms = state.safety.told = terms;
        state.safety.stop_version = with_.sessions.next_version();
    }
    with_.allotments.settle_inheritance(id, state.allocation);
    return state;
}

AccountState& Holders::join(Instant now, Seat seat, AccountId id, bool is_active) {
    AccountState& state = wake(id);
    Allocation& allocation = state.allocation;
    const bool is_new = !allocation.seats.has(seat);
    if (is_new) with_.leveller.on_session(seat, id, allocation);
    SeatState& seated = allocation.seats[seat];
    if (is_new || is_active) seated.active_ms = millis_of(now);
    seated.is_leaving = false;
    if (seated.telling != Telling::told) with_.audience.add(seat, id, allocation);
    return state;
}

bool Holders::heeds(Seat seat, const Usage& usage) {
    const Books& books = with_.office.books;
    const bool is_empty = !with_.states.has(books.place_of(usage.account)) &&
                          usage.used == Money{} && usage.by_scenario == 0 &&
                          usage.returned == books.account(usage.account).stake_of(seat).returned;
    return !is_empty || refusals_++ < std::min(refusals_per_look, with_.policies.slice_max);
}

void Holders::on_look() {
    refusals_ = 0;
    if (cards_) cards_->on_look();
}

void Holders::on_look_reviewed() {
    if (cards_) cards_->on_look_reviewed(std::min(unreviewed_loans_max, with_.policies.slice_max));
}

bool Holders::knows_all() const {
    return with_.allotments.has_heard_heirs() && with_.sessions.has_confirmed_any();
}

bool Holders::keep_dormant(AccountId id) {
    const std::size_t place = with_.office.books.place_of(id);
    const bool may_be_lent = !knows_all() && with_.office.books.account(id).allotted != Money{};
    if (with_.states.has(place) || may_be_lent || (cards_ && !cards_->withdraw(place)))
        return false;
    if (cards_) cards_->ask_for(place);
    return true;
}

std::optional<Cards::Rooms> Holders::rooms_on_card(AccountId id) const {
    if (!cards_) return std::nullopt;
    return with_.allotments.till()->cards()->rooms_of(with_.office.books.place_of(id));
}

Cards::Rooms Holders::rooms_of(AccountId id) const {
    const Books& books = with_.office.books;
    if (books.account(id).run_completed == 0) return {};
    if (const auto rooms = rooms_on_card(id)) return *rooms;
    Room room;
    room.value(
        {books.reference(), books.account(id), nullptr, with_.office.settings.price_threshold},
        with_.marks);
    return {room.by_run().least, model::least(room.by_scenario())};
}

bool Holders::write_cards(Instant now, std::size_t count) {
    if (!cards_ || !knows_all() || !with_.marks.are_fresh(now)) return false;
    for (const AccountId id : cards_->write(now, count)) {
        wake(id);
        with_.leveller.level_again(now, id);
    }
    return cards_->is_behind();
}

bool Holders::holds_nothing(Seat seat, AccountId id) const {
    const AccountBook& book = with_.office.books.account(id);
    const Stake& stake = book.stakes[seat];
    const auto is_held = [&](const ClosingStake& each) {
        return each.incarnation == with_.sessions.all()[seat].incarnation &&
               each.key.right != Right::bid && each.held() != 0;
    };
    return stake.budget() == Money{} && stake.in_transit == Money{} &&
           with_.escrow.slope_of(id, seat) == 0 && std::ranges::none_of(book.closings, is_held);
}

// A quiet holder gives back what it has free, and is then dismissed.
void Holders::thin_out(Instant now, AccountId id, Allocation& allocation) {
    const Duration stay = allocation.habit == Habit::casual                ? casual_stay
                          : allocation.orders <= tuning::casual_orders_max ? refused_stay
                                                                           : regular_stay;
    const Pool* pool = with_.escrow.pool(id);
    bool is_quiet = true;
    for (auto& [seat, seated] : allocation.seats) {
        const Duration age = 1ms * (millis_of(now) - seated.active_ms);
        const Stake& stake = with_.office.books.account(id).stakes[seat];
        const bool is_in_use = seated.free < stake.budget() || stake.debt != Money{} ||
                               (pool != nullptr && pool->holder(seat) != nullptr);
        if (age < stay) {
            is_quiet = false;
            if (!is_in_use) idle_.add(now + stay - age + 1ms, with_.office.books.place_of(id));
            continue;
        }
        if (is_in_use) continue;
        seated.is_leaving = true;
        if (seated.telling != Telling::told) continue;
        if (!holds_nothing(seat, id)) {
            with_.leveller.leave_no_stock(seat, id, allocation);
        } else if (!seated.changed) {
            with_.audience.dismiss(seat, id, allocation);
        }
    }
    if (is_quiet && allocation.habit == Habit::regular) with_.leveller.make_casual(id, allocation);
}

void Holders::on_levelled(Instant now, AccountId id) {
    const std::size_t place = with_.office.books.place_of(id);
    Allocation& allocation = with_.states.edit(place).allocation;
    if (allocation.habit == Habit::everywhere) return;
    for (auto& [seat, seated] : allocation.seats) {
        if (allocation.habit != Habit::casual || seated.visits == 0) continue;
        const bool has_too_much = to_double(seated.free) > 2 * casual_reserve_part * seated.used;
        if (has_too_much) with_.leveller.leave_no_stock(seat, id, allocation);
        seated.free_max = casual_reserve_part * std::max(seated.used, 0.0F);
    }
    idle_.add(allocation.seats.count() == 0 ? now : now + casual_stay, place);
}

bool Holders::may_sleep(AccountId id) const {
    const Books& books = with_.office.books;
    const Safety& safety = with_.states[books.place_of(id)].safety;
    return with_.audience.may_sleep(id) && safety.step == Step::in_force && !safety.pending_run &&
           std::ranges::count(safety.has_new_debt, true) == 0 &&
           safety.deficit_since == Instant{} && safety.inquest_at == Instant{} &&
           with_.escrow.pool(id) == nullptr && !books.noted_figures().suspects.contains(id);
}

void Holders::retire(Instant now, std::size_t count) {
    if (with_.audience.is_everyone()) return;
    const Books& books = with_.office.books;
    for (Seat seat = 0; seat < with_.sessions.all().size(); ++seat) {
        while (const auto id = with_.audience.take_departed(seat)) {
            Leveller::on_reclaimed(seat, with_.states.edit(books.place_of(*id)).allocation);
            idle_.add(now, books.place_of(*id));
        }
    }
    for (std::optional<std::size_t> place;
         knows_all() && count-- > 0 && (place = idle_.take(now));) {
        if (!with_.states.has(*place)) continue;
        const AccountId id = books.account_at(*place);
        Allocation& allocation = with_.states.edit(*place).allocation;
        thin_out(now, id, allocation);
        const auto is_leaving = [](const auto& each) { return each.second.is_leaving; };
        if (std::ranges::any_of(allocation.seats, is_leaving)) idle_.add(now + retry_after, *place);
        if (allocation.seats.count() != 0 || needs_state(books.account(id))) continue;
        if (!may_sleep(id)) {
            with_.leveller.level_again(now + retry_after, id);
            continue;
        }
        // What the lender doesn't give back is a loan that is yet to be booked.
        with_.allotments.take_back(id, allocation, allocation.allotted);
        if (allocation.allotted != Money{}) {
            with_.leveller.level_again(now, id);
            continue;
        }
        with_.audience.on_dormant(id);
        with_.lookout.vacate(with_.states.slot_of(*place));
        with_.states.remove(*place);
        if (cards_) cards_->ask_for(*place);
    }
}

}  // namespace headroom::ledger
