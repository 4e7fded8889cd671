// How the books take in what exchanges report: fills, and the orders of closed logins.
#include "base/prefetch.h"
#include "ledger/books/books.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t events_prefetched_max = 16;

// A long double holds all of Money's range exactly, so only a fractional multiplier is rounded.
WideMicros cost_of(Quantity quantity, Price price, double multiplier) {
    const long double micros =
        static_cast<long double>(quantity) * micros_of<long double>(price) * multiplier;
    if (std::abs(micros) <= cash_max.micros) return std::llround(micros);
    return static_cast<WideMicros>(micros);
}

Money charge_of(const DropEvent& fill) {
    return times(fill.token.unit_charge, fill.quantity).value_or(money_max);
}

Money gross_value_of(const DropEvent& fill, const Reference& reference) {
    return for_lots(lot_value(fill.price, reference.contract(fill.instrument).multiplier),
                    fill.quantity);
}

// A doubt is kept as a held fill of no lots, which no import lets be booked.
void note_doubt(std::uint32_t exchange, const DropEvent& event, std::vector<HeldFill>& fills,
                std::map<AccountId, std::uint32_t>& counts) {
    if (event.kind == DropKind::doubted) {
        fills.push_back({exchange, {.account = event.account, .kind = event.kind}});
        ++counts[event.account];
        return;
    }
    const auto held = std::ranges::find_if(fills, [&](const HeldFill& each) {
        return each.event.kind == DropKind::doubted && each.exchange == exchange &&
               each.event.account == event.account;
    });
    if (held == fills.end()) return;
    fills.erase(held);
    if (--counts.at(event.account) == 0) counts.erase(event.account);
}

}  // namespace

bool DropCursor::note_fill(std::uint64_t id) {
    const auto place = std::lower_bound(fills_ahead.begin(), fills_ahead.end(), id);
    if (id <= fills_through || (place != fills_ahead.end() && *place == id)) return false;
    fills_ahead.insert(place, id);
    auto next = fills_ahead.begin();
    for (; next != fills_ahead.end() && *next == fills_through + 1; ++next) ++fills_through;
    fills_ahead.erase(fills_ahead.begin(), next);
    return true;
}

bool Books::can_book(const DropEvent& event) const {
    const auto generation = event.generation();
    return owns(event.account) && reference_.is_listed(event.instrument) && event.quantity > 0 &&
           event.token.unit_charge >= Money{} && !event.is_left_to_operator() &&
           (!generation || generation == reference_.generation_at(event.account));
}

bool Books::can_hold(const DropEvent& event) const {
    return event.kind == DropKind::fill && places_.has(event.account) && event.quantity > 0 &&
           !is_for_former_holder(event) &&
           (event.is_left_to_operator() || !reference_.has_departed(event.instrument));
}

bool Books::is_for_former_holder(const DropEvent& event) const {
    return event.generation().value_or(UINT8_MAX) < reference_.generation_at(event.account);
}

bool Books::needs_operator(const DropEvent& event) const {
    return event.kind == DropKind::fill &&
           (event.is_left_to_operator() || reference_.has_departed(event.instrument));
}

void Books::drop_held(AccountId id, const std::function<bool(const DropEvent&)>& is_dropped) {
    const auto count = std::erase_if(state_.held_fills, [&](const HeldFill& each) {
        return each.event.account == id && is_dropped(each.event);
    });
    if (count != 0 && (held_counts_.at(id) -= count) == 0) held_counts_.erase(id);
}

// Each fill is in another account, so their cache misses can overlap.
void Books::prefetch_for(std::span<const DropEvent> events) const {
    events = events.first(std::min(events.size(), events_prefetched_max));
    for (const DropEvent& event : events) {
        if (owns(event.account))
            prefetch_between(&account(event.account), &account(event.account).outcome);
    }
    for (const DropEvent& event : events) {
        if (!owns(event.account)) continue;
        const AccountBook& book = account(event.account);
        prefetch_spread(book.holdings);
        if (can_book(event)) reference_.contracts().prefetch(index_of(event.instrument));
        if (const std::optional<Seat> seat = seat_of(event.token.incarnation)) {
            book.stakes.prefetch(*seat);
            prefetch_item(book.fills, book.fills_near(*seat));
        }
    }
}

void Books::apply(const records::Dropped& record) {
    DropCursor& cursor = state_.cursors.at(record.exchange);
    cursor.position += record.events.size();
    for (std::size_t index = 0; index < record.events.size(); ++index) {
        const DropEvent event = record.events[index].as_booked();
        if (index % events_prefetched_max == 0)
            prefetch_for(std::span(record.events).subspan(index));
        if (closes_login(event.kind)) {
            close_login(record.exchange, event.token.incarnation);
            continue;
        }
        if (event.kind == DropKind::executed)
            standing_.traders.count_at_exchange(event.token.incarnation, TraderKey{event.id});
        if (event.kind == DropKind::switched) on_switched(record.exchange, event);
        if (event.kind == DropKind::fill && !cursor.note_fill(event.id)) continue;
        if (moves_.passes_on(event)) {
            moves_.departure.front().events.push_back({record.exchange, record.events[index]});
        } else {
            take_event(record.exchange, shard_, event, record.holds_fills != 0);
        }
    }
}

void Books::take_event(std::uint32_t exchange, std::uint32_t shard, DropEvent event,
                       bool holds_fills) {
    // An earlier release's reversal has been counted as a trade.
    if ((event.kind == DropKind::busted || event.kind == DropKind::superseded) &&
        event.role() == FillRole::trade && can_book(event)) {
        credit_.add_trade(place_of(event.account), Money{} - gross_value_of(event, reference_));
    }
    if (event.kind == DropKind::counted && can_book(event)) book_trade(exchange, event);
    if (only_tells(event.kind)) return;
    if (is_doubt(event.kind)) return note_doubt(exchange, event, state_.held_fills, held_counts_);
    if (event.kind == DropKind::fill && moves_.count != 0)
        event.id = fill_id_in_history(event.id, shard, placement_.first_shard_of(event.account));
    if (event.kind != DropKind::unsaved && can_book(event)) return book(exchange, event);
    // Its gateway has reported it, and it must not count as on its way for ever.
    if (event.is_left_to_operator() || is_for_former_holder(event)) end_transit(exchange, event);
    if (!holds_fills && event.kind == DropKind::fill) may_lack_old_fills_ = true;
    if (holds_fills && can_hold(event)) {
        HeldFill& held = state_.held_fills.emplace_back(HeldFill{exchange, event});
        held.event.token = {};
        ++held_counts_[event.account];
    }
}

void Books::apply(const records::DropsSkipped& record) {
    DropCursor& cursor = state_.cursors.at(record.exchange);
    cursor.position = record.gone.position;
    for (std::uint64_t id = cursor.fills_through + 1; id <= record.gone.fills; ++id) {
        if (!std::ranges::binary_search(record.gone.kept, id)) cursor.note_fill(id);
    }
}

void Books::apply(const records::HeldFillsBooked& record) {
    auto charge = record.unit_charges.begin();
    for (HeldFill& fill : std::exchange(state_.held_fills, {})) {
        if (charge == record.unit_charges.end() || !can_book(fill.event)) {
            state_.held_fills.push_back(fill);
            continue;
        }
        fill.event.token.unit_charge = *charge++;
        book(static_cast<std::uint32_t>(fill.exchange), fill.event);
        if (--held_counts_.at(fill.event.account) == 0) held_counts_.erase(fill.event.account);
    }
}

void Books::apply(const records::LeftOutHeld& record) {
    may_lack_old_fills_ = false;
    for (const AccountId id : record.accounts) {
        if (reference_.generation_at(id) != 0) continue;
        state_.held_fills.emplace_back(HeldFill{0, {.account = id}}).event.leave_to_operator();
        ++held_counts_[id];
    }
}

bool Books::has_unbooked_fills() const {
    std::uint64_t seen = 0;
    for (const DropCursor& each : state_.cursors) {
        seen += each.fills_through + each.fills_ahead.size();
    }
    const auto is_fill = [](const HeldFill& each) { return each.event.kind == DropKind::fill; };
    return seen > state_.fills + std::ranges::count_if(state_.held_fills, is_fill);
}

// Once an exchange has listed a login's orders, every later event there ends one of them.
void Books::book(std::uint32_t exchange, const DropEvent& event) {
    AccountBook& book = edit(event.account);
    const Incarnation incarnation = event.token.incarnation;
    const Absentee* absentee = absentee_at(exchange, incarnation);
    const std::optional<Seat> seat = absentee != nullptr ? absentee->seat : seat_of(incarnation);
    const bool is_listed = seat ? (state_.holders[*seat].logins_closed >> exchange & 1) != 0
                                : incarnation != Incarnation{};
    if (event.kind == DropKind::resting && is_listed) return;  // It was in a sum.
    const bool is_sum = event.kind == DropKind::resting_sum;
    const auto bid_of = [&](Price price) { return sign_of(event.side) * to_double(price); };
    const double low = bid_of(is_sum ? event.lowest_price() : event.price);
    const double high = bid_of(is_sum ? event.highest_price() : event.price);
    const bool rests = is_sum || event.kind == DropKind::resting;
    const bool is_ordinary = seat && event.closing_mark() == (rests ? DropEvent::ordinary : 0);
    const bool is_protective = is_sum && event.connection == DropEvent::protective;
    const bool bids_for_option = rests && event.side == Side::buy &&
                                 reference().is_listed(event.instrument) &&
                                 reference().contract(event.instrument).is_option();
    const double charged =
        bids_for_option ? to_double(event.token.unit_charge) * event.quantity : 0;
    const Lot lot{
        .seat = seat.value_or(adopted_seat),
        .instrument = event.instrument,
        .side = event.side,
        .is_protective = is_protective,
        .has_legs = event.is_leg,
        .charged = ShortFloat::from_zero(float_above(std::max(charged, 0.0))),
        .ordinary = is_ordinary ? std::max(event.quantity, 0) : 0,
        .quantity = event.quantity,
        .bids = is_protective ? to_double(event.price) : bid_of(event.price) * event.quantity,
        .bid_min = std::min(low, high),
        .bid_max = std::max(low, high)};
    if (event.short_sale != ShortSale::none && (rests || is_listed)) {
        book.list_short({event.account, event.instrument, Side::sell, Right::sell_short},
                        rests ? event.quantity : -event.quantity);
    }
    if (rests || is_listed) {
        note_resting(exchange, {event.account, event.instrument, event.side},
                     rests ? event.quantity : -event.quantity);
    }
    if (rests) return book.add_resting(lot);
    if (is_listed && !seat && event.closing_mark() != 0) {
        // An adopted reduce-only order takes its right to close with it.
        const ClosingKey key{event.account, event.instrument, event.side};
        const Quantity ended = std::min<Quantity>(book.stake_of(key, {}).held(), event.quantity);
        if (ended > 0) book.closing_stake(key, {}).granted -= ended;
    }
    if (is_listed) book.end_resting(lot, event.closing_mark() != 0, event.kind == DropKind::fill);
    if (event.kind == DropKind::fill) book_trade(exchange, event);
}

void Books::count_for_the_day(AccountId id, InstrumentId instrument, DayUse use) {
    credit_.add_trade(place_of(id), use.value);
    // A closed day's locates are the next day's, and its fills are of the last day's orders.
    if (use.sold_short == 0 || standing_.day_closed) return;
    standing_.locates.on_sold(reference_.full_id_at(id), instrument, use.sold_short,
                              client_terms_of(id, instrument).holds_to_marks(Side::sell));
}

void Books::book_trade(std::uint32_t exchange, const DropEvent& event) {
    const WideMicros parts =
        WideMicros{gross_value_of(event, reference_).micros} * event.new_parts();
    const bool is_short = event.short_sale != ShortSale::none && event.side == Side::sell &&
                          event.role() <= FillRole::further_part;
    const DayUse use{bounded(parts / DropEvent::value_parts), is_short ? event.quantity : 0};
    if (event.kind == DropKind::counted) {
        const TradesByHand::Row dismissed{reference_.full_id_at(event.account),
                                          event.instrument,
                                          signed_quantity(event.side, 1),
                                          {},
                                          use};
        return count_for_the_day(event.account, event.instrument,
                                 standing_.trades_by_hand.add(dismissed));
    }
    count_for_the_day(event.account, event.instrument, use);
    AccountBook& book = edit(event.account);
    const Quantity quantity = signed_quantity(event.side, event.quantity);
    book.holding(event.instrument).quantity += quantity;
    note_night_fill(event.account, event.instrument, quantity);
    const double multiplier = reference_.contract(event.instrument).multiplier;
    const WideMicros cost = cost_of(quantity, event.price, multiplier);
    add_cash(event.account, -cost);
    book.proceeds_since_snapshot -= to_double(cost);
    book.proceeds_since_run -= to_double(cost);
    end_transit(exchange, event);
    ++state_.fills;
    const Money own_charge = event.token.incarnation == Incarnation{} ? charge_of(event) : Money{};
    traces_.push_back(make_trace(TraceKind::fill_saved, event.account, exchange, event.id,
                                 book.run_started, own_charge.micros));
}

void Books::end_transit(std::uint32_t from, const DropEvent& fill) {
    const std::optional<Seat> seat = seat_of(fill.token.incarnation);
    if (!seat || !owns(fill.account) || fill.quantity <= 0 ||
        index_of(fill.instrument) >= reference_.instruments().size()) {
        return;
    }
    // A gateway counts it where the order went, whichever drop copy has the fill.
    const bool may_be_there = (exchanges_for(fill.instrument) >> from & 1) != 0;
    const std::uint32_t exchange = may_be_there ? from : exchange_of(fill.instrument);
    add_fills(fill.account, *seat, exchange, {}, charge_of(fill));
    credit_.seats[*seat].booked[exchange] += charge_of(fill);
}

}  // namespace headroom::ledger
