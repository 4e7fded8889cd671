// The orders that gateways' callers send over connections of their own. See
// protocol/own_connection.h.
#include "broker/placed_orders.h"
#include "broker/ticket_words.h"
#include "broker/unclaimed_fills.h"
#include "protocol/own_connection.h"

namespace headroom::broker {
namespace {

using adapter::Ask;
using adapter::Event;
using adapter::News;

// The books find a verbatim trade's order by either, and record `id` as the venue's.
void name_as(Event& event, const Ticket& ticket, std::uint64_t version) {
    const bool keeps_id = event.is_verbatim && adapter::is_trade(event.news);
    (keeps_id ? event.replaces : event.id) = Tickets::id_of(ticket, version);
}

// A link makes a rumour of each end on the drop copy, to have it asked about, which can't be done.
bool is_copy_of_an_end(const Event& event, const Ticket& ticket) {
    const bool may_be_for_the_day = ticket.terms.handling.outlives_the_day() && event.filled != 0;
    return event.news == News::rumour && !event.is_latest && event.open == 0 && !may_be_for_the_day;
}

}  // namespace

bool PlacedOrders::follows(RequestKind kind) const {
    return !is_shadow_ && kind >= own::order && kind <= own::Word::kind;
}

void PlacedOrders::on_request(Instant now, venue::Login& login, const OrderRequest& request,
                              const Handling& handling, std::string_view labels) {
    if (request.kind < own::order) return Orders::on_request(now, login, request, handling, labels);
    if (request.kind == own::Word::kind) return on_word(now, login, own::Word::in(request));
    OrderRequest plain = request;
    plain.kind = request.kind == own::order ? RequestKind::order : RequestKind::amend;
    takes_own_ = true;
    Orders::on_request(now, login, plain, handling, labels);
    takes_own_ = false;
}

// Many venues let one of a firm's sessions cancel another's orders. With no name, or if this one
// doesn't, the order stays charged until its caller or an operator says that it has ended.
void PlacedOrders::send_own(Ask ask, const Ticket& ticket, const Terms& terms,
                            std::uint64_t version) {
    if (ask == Ask::order || ask == Ask::amend) {
        venue::Login& login = logins_[ticket.login];
        return report(login, {.token = {login.id, terms.request.serial}, .kind = own::cleared});
    }
    if (ask != Ask::cancel) return;
    const bool is_amends = ticket.is_amending() && terms.version == ticket.amend.version;
    adapter::Request cancel = request_for(reference_, ask, ticket, terms, version);
    cancel.replaces = firms_name_of(
        request_for(reference_, is_amends ? Ask::amend : Ask::order, ticket, terms, version));
    if (!cancel.replaces.empty()) outlet_.send(std::move(cancel), never_expires);
}

// One that has left the book still counts while it waits for a word.
Ticket* PlacedOrders::own_ticket(const Token& token) {
    const venue::Login* owner = logins_.find(token.incarnation);
    if (owner == nullptr || !has_own_) return nullptr;
    if (const Slot slot = owner->find(token.serial); slot != venue::no_slot)
        return ticket_in(slot).is_own ? &ticket_in(slot) : nullptr;
    const auto numbers = tickets_.awaited_if([&](const Ticket& each) {
        return each.is_own && each.login == owner->place &&
               (each.terms.request.serial == token.serial ||
                (each.is_amending() && each.amend.request.serial == token.serial));
    });
    return numbers.empty() ? nullptr : tickets_.find(numbers.front());
}

void PlacedOrders::on_word(Instant now, const venue::Login& teller, const Report& word) {
    if (gateway_of(word.token.incarnation) != gateway_of(teller.id)) return;
    Ticket* const found = own_ticket(word.token);
    if (found == nullptr) return;
    Ticket& ticket = *found;
    const bool refuses =
        word.kind == ReportKind::rejected || word.kind == ReportKind::amend_rejected;
    const bool is_amends = ticket.is_amending() && word.token.serial == ticket.amend.request.serial;
    if (is_amends) settle_amend(now, ticket, !refuses);
    const bool is_rejected =
        word.kind == ReportKind::rejected && word.token.serial == ticket.terms.request.serial;
    if (word.kind == ReportKind::fill && word.quantity > 0 && ticket.is_open()) {
        ticket.told += word.quantity;
        ticket.reported = std::max(ticket.reported, ticket.told - ticket.undone);
        if (ticket.lacks_fills()) ticket.unmatched.push_back(word.quantity);
    } else if (is_rejected && ticket.is_open() && ticket.filled + ticket.reported == 0) {
        finish(now, ticket, Stage::rejected);
    } else if (is_rejected || word.kind == ReportKind::cancelled) {
        if (ticket.is_amending()) settle_amend(now, ticket, false);
        ticket.has_ended = ticket.is_open();
        if (ticket.stage == Stage::stray) on_ended(now, ticket);
    }
    review(now, ticket);
}

std::vector<venue::Slot> PlacedOrders::own_slots_like(const Event& event) {
    if (!has_own_ || tickets_.find(event.id).ticket != nullptr) return {};
    const auto account = reference_.find_account(event.account);
    const auto instrument = securities_.find(event.security);
    if (!account || !instrument) return {};
    std::vector<Slot> slots = book_.slots_in(*account, *instrument);
    std::erase_if(slots, [&](Slot slot) {
        return book_[slot].side != event.side ||
               !std::as_const(tickets_).find(numbers_[slot])->is_own;
    });
    return slots;
}

std::optional<Event> PlacedOrders::with_own_name(const Event& event) {
    if (event.id.empty()) return std::nullopt;
    for (const Slot slot : own_slots_like(event)) {
        const Ticket& ticket = *std::as_const(tickets_).find(numbers_[slot]);
        const auto names = [&](Ask ask, const Terms& terms) {
            const std::string name = firms_name_of(request_for(reference_, ask, ticket, terms, 0));
            return !name.empty() && (name == event.id || name == event.replaces);
        };
        const bool is_in_force = names(Ask::order, ticket.terms);
        if (!is_in_force && !(ticket.is_amending() && names(Ask::amend, ticket.amend))) continue;
        Event named = event;
        name_as(named, ticket, is_in_force ? ticket.terms.version : ticket.amend.version);
        // Some venues tell of an end of the terms that an amend replaces.
        if (is_copy_of_an_end(event, ticket) && !(is_in_force && ticket.is_amending()))
            named.news = News::ended;
        return named;
    }
    return std::nullopt;
}

bool PlacedOrders::may_be_own(const Event& fill) {
    return has_own_ && fill.news == News::fill && attribution_.find(fill).ticket == nullptr &&
           !own_slots_like(fill).empty();
}

// Two orders may swap equal fills, so such a fill gives its order neither its OrderID nor its
// count.
void PlacedOrders::claim_own_fills(UnclaimedFills& unclaimed,
                                   const std::function<void(const Arrival&)>& book) {
    if (!has_own_) return;
    for (const std::uint64_t number :
         tickets_.awaited_if([](const Ticket& each) { return !each.unmatched.empty(); })) {
        const Ticket& ticket = *std::as_const(tickets_).find(number);
        const OrderRequest& terms = ticket.terms.request;
        const auto is_told = [&](const EarlyFill& each) {
            const Event& fill = each.arrival.event;
            return number <= each.last_ticket && fill.side == terms.side &&
                   fill.quantity <= ticket.reported - ticket.booked() &&
                   std::ranges::count(ticket.unmatched, fill.quantity) != 0 &&
                   reference_.find_account(fill.account) == terms.account &&
                   securities_.find(fill.security) == terms.instrument;
        };
        while (std::optional<Arrival> fill = unclaimed.take_first(is_told)) {
            name_as(fill->event, ticket, ticket.terms.version);
            fill->event.venue_id.clear();
            fill->event.filled = fill->event.open = 0;
            const Quantity before = ticket.filled;
            book(*fill);
            std::vector<Quantity>& unmatched = tickets_.at(number).unmatched;
            if (ticket.filled != before)
                unmatched.erase(std::ranges::find(unmatched, fill->event.quantity));
        }
        if (!ticket.lacks_fills()) tickets_.at(number).unmatched.clear();
    }
}

}  // namespace headroom::broker
