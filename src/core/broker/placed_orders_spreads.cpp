// Each leg of a spread has a ticket like any order's. Their requests go to the venue as one, and
// what it says of that one is told to each in its own lots.
#include "broker/placed_orders.h"
#include "broker/securities.h"
#include "protocol/collar.h"

namespace headroom::broker {

using adapter::Ask;
using adapter::Event;
using adapter::News;

// It waits for its save, as no successor could put it together from the venue's reports.
void PlacedOrders::start_spread(Instant now, Slot last) {
    const ByLeg<Slot> slots = legs_with(last);
    if (std::ranges::any_of(slots, [&](Slot slot) { return ticket_in(slot).wants_cancel; }))
        return end_legs(now, slots, venue::EventKind::cancelled);
    std::vector<std::uint64_t> numbers;
    for (const Slot slot : slots) numbers.push_back(numbers_[slot]);
    if (!spread_of({.legs = numbers}).net_price(reference_))
        return end_legs(now, slots, venue::EventKind::rejected);
    has_legs_ = true;
    for (const Slot slot : slots) {
        ticket_in(slot).legs = numbers;
        tickets_.await(now, ticket_in(slot));
    }
    outlet_.hold_next_order(outlet_.coming_save());
    send_for_spread(Ask::order, ticket_in(last), 0);
}

// One that the venue has had is for the venue to end.
void PlacedOrders::end_legs(Instant now, const ByLeg<Slot>& legs, venue::EventKind kind) {
    for (const Slot slot : legs) {
        if (slot >= numbers_.size() || numbers_[slot] == 0) {
            Orders::end_legs(now, {slot}, kind);
        } else if (std::as_const(tickets_).find(numbers_[slot])->legs.empty()) {
            finish(now, ticket_in(slot),
                   kind == venue::EventKind::rejected ? Stage::rejected : Stage::ended);
        }
    }
}

// Of the legs that have the same request, only the last sends it.
void PlacedOrders::send_for_spread(Ask ask, const Ticket& leg, std::uint64_t version) {
    const SpreadTickets spread = spread_of(leg);
    const auto asks_too = [&](const Ticket* other) {
        return other->number > leg.number &&
               (ask == Ask::cancel ? other->wants_cancel && !other->has_ended
                                   : tickets_.is_awaited(*other));
    };
    if (spread.legs().empty() || std::ranges::any_of(spread.legs(), asks_too)) return;
    outlet_.send(spread.request(reference_, ask, leg, version), leg.terms.request.expires);
}

// A drop copy may have only the OrderID, which is the last leg's.
Ticket* PlacedOrders::leg_named_in(const Event& event) {
    Ticket* named = attribution_.find(event).ticket;
    if (named == nullptr && event.part != adapter::Part::whole && event.news != News::rejected &&
        !tickets_.is_an_adapters(event.id)) {
        named = tickets_.find_by_venue_id(event.venue_id);
        const auto is_live = [](const Ticket* leg) { return leg->is_open() || leg->lacks_fills(); };
        if (named != nullptr && std::ranges::none_of(spread_of(*named).legs(), is_live))
            return nullptr;
    }
    return named != nullptr && !named->legs.empty() ? named : nullptr;
}

std::optional<std::vector<Event>> PlacedOrders::split_by_leg(Instant now, const Event& event) {
    const Ticket* named = has_legs_ ? leg_named_in(event) : nullptr;
    if (named == nullptr) return std::nullopt;
    const SpreadTickets spread = spread_of(*named);
    std::vector<Event> events;
    if (adapter::is_trade(event.news)) {
        const auto trade = trade_by_leg(now, spread, event, *named);
        if (trade) events.push_back(*trade);
        return events;
    }
    // Venues count a leg's own state in its lots or in spreads. So its end is a reason to ask.
    const bool is_own = event.part == adapter::Part::leg;
    if (event.news == News::completed ||
        (is_own && (!event.trade.empty() || adapter::is_open(event.news)))) {
        return events;
    }
    const bool is_worse =
        event.price != Price{} && event.price > spread.net_price(reference_).value_or(event.price);
    const Quantity filled = std::max(event.quantity, spread.most_booked());
    const Quantity total = event.quantity + event.open;
    for (const Ticket* leg : spread.legs()) {
        const OrderRequest& terms = leg->terms.request;
        Event& own = events.emplace_back(is_own ? Event{.news = News::rumour} : event);
        own.id = Tickets::id_of(*leg, 0);
        if (is_own) continue;
        own.replaces.clear();
        if (leg != &spread.head()) own.venue_id.clear();
        own.quantity = filled * spread.ratio_of(*leg);
        own.open =
            std::max<Quantity>(0, adapter::is_open(event.news) ? total - filled : event.open) *
            spread.ratio_of(*leg);
        own.filled = 0;
        own.price = is_worse ? Price{in_millionths(terms.price).micros +
                                     signed_quantity(terms.side, cent.micros)}
                             : Price{};
        own.security = security_of(reference_, terms.instrument);
        own.side = terms.side;
        own.part = adapter::Part::whole;
    }
    return events;
}

// Empty for a summary, which only tells how much the legs' own trades must come to.
std::optional<Event> PlacedOrders::trade_by_leg(Instant now, const SpreadTickets& spread,
                                                Event trade, const Ticket& named) {
    const bool is_leg = trade.part == adapter::Part::leg;
    const auto is_its = [&](const Ticket* leg) {
        const InstrumentId id = leg->terms.request.instrument;
        return trade.part != adapter::Part::summary && securities_.find(trade.security, id) == id;
    };
    const auto found = std::ranges::find_if(spread.legs(), is_its);
    const Quantity count = std::exchange(trade.filled, 0);
    trade.replaces.clear();
    trade.open = 0;
    trade.part = adapter::Part::whole;
    const bool names_a_leg = found != spread.legs().end();
    if (is_leg && names_a_leg) {
        trade.id = Tickets::id_of(**found, 0);
        trade.part = adapter::Part::leg;
        return trade;
    }
    if (!is_leg && !names_a_leg && !spread.legs().empty() &&
        (trade.news == News::fill || trade.is_listed)) {
        for (Ticket* leg : spread.legs()) {
            const Quantity lots = std::max(count, trade.quantity) * spread.ratio_of(*leg);
            if (!trade.is_listed) take_count(now, *leg, std::max(leg->reported, lots));
        }
        return std::nullopt;
    }
    trade.cause =
        fmt::format("it is of the spread {}, but of none of its legs, or not marked as one (442=2)",
                    std::exchange(trade.id, {}));
    trade.news = News::unreadable;
    trade.venue_id.clear();
    trade.account = std::string(reference_.account_name(named.terms.request.account));
    return trade;
}

// The bust of one leg has raised what that one owes, until the others are busted too.
void PlacedOrders::check_balance(Instant now, const SpreadTickets& spread, bool has_undone) {
    const Quantity most = spread.most_booked();
    const bool is_level = std::ranges::all_of(spread.legs(), [&](const Ticket* leg) {
        return leg->booked() == most * spread.ratio_of(*leg);
    });
    for (Ticket* leg : spread.legs()) {
        const Quantity due = most * spread.ratio_of(*leg);
        if (is_level && has_undone) take_count(now, *leg, std::min(leg->reported, due));
        if (leg->booked() >= due) continue;
        leg->is_overdue = true;
        take_count(now, *leg, std::max(leg->reported, due));
    }
}

}  // namespace headroom::broker
