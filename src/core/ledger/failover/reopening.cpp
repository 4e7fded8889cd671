#include "ledger/failover/reopening.h"

#include "ledger/tuning.h"

namespace headroom::ledger {

void Reopening::begin(Instant now, std::vector<std::uint32_t> places) {
    const std::size_t first = std::min(tuning::reopened_first, with_.policies.slice_max);
    const Books& books = with_.office.books;
    const bool has_gateways = std::ranges::count(books.holders(), Stage::live, &Holder::stage) != 0;
    if (!has_gateways || places.size() <= first) return;
    order_.assign(places.rbegin(), places.rend() - static_cast<std::ptrdiff_t>(first));
    waiting_.resize(books.size());
    latest_.resize(books.size(), none);
    for (const std::uint32_t place : order_) waiting_.set(place);
    left_ = order_.size();
    began_at_ = now;
}

bool Reopening::may_wait(AccountId id) const {
    const Books& books = with_.office.books;
    const auto is_held = [](const ClosingStake& stake) { return stake.held() != 0; };
    return waits(id) && books.halt_of(id) == Halt::none && !books.is_outdated(id) &&
           std::ranges::none_of(books.account(id).closings, is_held);
}

void Reopening::keep(Seat seat, const Usage& usage) {
    std::uint32_t& latest = latest_[with_.office.books.place_of(usage.account)];
    kept_.push_back({latest, seat, with_.sessions.all()[seat].incarnation, usage});
    latest = static_cast<std::uint32_t>(kept_.size() - 1);
}

void Reopening::greet(Instant now, Seat seat, AccountId id) {
    Allocation& allocation = with_.holders.wake(id).allocation;
    if (SeatState* seated = allocation.seats.find(seat)) {
        seated->telling = Telling::to_greet;
        with_.leveller.on_session(seat, id, allocation);
    }
    with_.holders.join(now, seat, id, /*is_active=*/false);
}

// Nothing is granted or lent from an account that waits, so the books stay as they are.
void Reopening::take_use(Instant now, AccountId id, std::uint32_t latest) {
    const Books& books = with_.office.books;
    seats_taken_.resize(with_.sessions.all().size());
    seats_taken_.reset();
    for (std::uint32_t each = latest; each != none; each = kept_[each].earlier) {
        const auto& [earlier, seat, incarnation, usage] = kept_[each];
        const Holder& holder = books.holders()[seat];
        if (seats_taken_.test_set(seat) || holder.incarnation != incarnation ||
            holder.stage != Stage::live)
            continue;
        AccountState& state = with_.holders.join(now, seat, id, usage.orders != 0);
        with_.leveller.on_usage(now, seat, usage, /*is_first=*/true, state);
    }
}

void Reopening::open(Instant now, AccountId id) {
    if (!waits(id)) return;
    const Books& books = with_.office.books;
    const std::size_t place = books.place_of(id);
    waiting_.reset(place);
    const bool is_for_all = with_.audience.is_everyone();
    const std::size_t seats = with_.sessions.all().size();
    if (is_for_all) with_.holders.wake(id).allocation.seats.entries.reserve(seats);
    for (Seat seat = 0; seat < seats; ++seat) {
        const auto has_right = [&](const ClosingStake& stake) {
            return stake.is_out() && stake.incarnation == with_.sessions.all()[seat].incarnation;
        };
        if (with_.audience.has_begun(seat) &&
            (is_for_all || books.account(id).stake_of(seat).claim() != Money{} ||
             std::ranges::any_of(books.account(id).closings, has_right)))
            greet(now, seat, id);
    }
    take_use(now, id, latest_[place]);
    if (--left_ != 0) return;
    order_ = {};
    asked_for_ = {};
    kept_ = {};
    latest_ = {};
}

bool Reopening::awaits_first_updates(Instant now) {
    if (has_served_ || is_over()) return false;
    const auto has_confirmed = [](const Session& each) {
        return each.updates > each.unconfirmed.size();
    };
    const auto served = std::ranges::count_if(with_.sessions.all(), has_confirmed);
    const auto live = std::ranges::count(with_.office.books.holders(), Stage::live, &Holder::stage);
    has_served_ = 2 * served >= live || now - began_at_ >= with_.office.settings.leader_timeout;
    return !has_served_;
}

std::optional<AccountId> Reopening::next(Instant now) {
    while (!asked_for_.empty() && !waits(asked_for_.front())) asked_for_.pop_front();
    if (!asked_for_.empty()) return asked_for_.front();
    if (now - began_at_ < with_.policies.reopening_delay) return std::nullopt;
    while (!order_.empty() && !waiting_[order_.back()]) order_.pop_back();
    if (order_.empty()) return std::nullopt;
    return with_.office.books.account_at(order_.back());
}

}  // namespace headroom::ledger
