// The orders that gateways' callers send over connections of their own. See
// protocol/own_connection.h.
#include "broker/placed_orders.h"
#include "broker/ticket_words.h"
#include "broker/unclaimed_fills.h"
#include "protocol/labels.h"
#include "protocol/own_connection.h"

namespace headroom::broker {
namespace {

using adapter::Ask;
using adapter::Event;
using adapter::News;

constexpr std::size_t names_kept_max = 32;
constexpr std::size_t namesakes_max = 16;  // With more, a name tells nothing.

// The books find a verbatim trade's order by either, and record `id` as the venue's.
void name_as(Event& event, const Ticket& ticket, std::uint64_t version) {
    const bool keeps_id = event.is_verbatim && adapter::is_trade(event.news);
    (keeps_id ? event.replaces : event.id) = Tickets::id_of(ticket, version);
}

std::string name_of(const OrderRequest& request, std::string_view labels) {
    return firms_name_of({.venue_data = request.venue_data,
                          .labels = labels.empty() ? Labels{} : unpack_labels(labels)});
}

std::string name_in_force(const Ticket& ticket) {
    return name_of(ticket.terms.request, ticket.labels);
}

std::string name_of_amend(const Ticket& ticket) {
    if (!ticket.is_amending()) return "";
    return name_of(ticket.amend.request,
                   ticket.amend_labels.empty() ? ticket.labels : ticket.amend_labels);
}

bool has_name(const Event& event, const std::string& name) {
    return !name.empty() && (name == event.id || name == event.replaces);
}

// A namesake from another of the firm's sessions must free none of its charge.
bool agrees(const Event& event, const OrderRequest& terms) {
    if (event.news == News::fill)
        return event.filled == 0 || event.filled + event.open == terms.quantity;
    // A caller may round a market order's limit to its venue's grid.
    const bool is_inwards = (terms.flags & OrderRequest::market) != 0 &&
                            (terms.side == Side::buy) == (event.price < terms.price);
    return adapter::is_trade(event.news) || event.price == Price{} || event.price == terms.price ||
           is_inwards;
}

// A link makes a rumour of each end on the drop copy, to have it asked about, which can't be done.
bool is_copy_of_an_end(const Event& event, const Ticket& ticket) {
    const bool rests = ticket.terms.handling.outlives_the_day() && event.cause == done_for_the_day;
    return event.news == News::rumour && !event.is_latest && event.open == 0 && !rests;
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
    const Slot slot = login.find(request.serial);
    const std::string name = name_of(request, labels);
    if (slot == venue::no_slot || name.empty()) return;
    own_names_.add(request, name, numbers_[slot]);
    std::vector<std::string>& names = ticket_in(slot).own_names;
    if (names.size() == names_kept_max) names.erase(names.begin());
    names.push_back(name);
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
    cancel.venue_id.clear();  // An amend may have changed it.
    cancel.replaces = is_amends ? name_of_amend(ticket) : name_in_force(ticket);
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
    // An amend that has outlived its login leaves the order its former terms, but not its name.
    if (is_amends && !refuses) ticket.terms.request.venue_data = ticket.amend.request.venue_data;
    if (is_amends && !refuses) ticket.count_at_shown_end = -1;
    if (is_amends) settle_amend(now, ticket, !refuses), wait_afresh(now, ticket);
    const bool is_rejected =
        word.kind == ReportKind::rejected && word.token.serial == ticket.terms.request.serial;
    if (word.kind == ReportKind::fill && word.quantity > 0 && ticket.is_open()) {
        if (!ticket.lacks_fills()) wait_afresh(now, ticket);
        ticket.told += word.quantity;
        ticket.reported = std::max(ticket.reported, ticket.told - ticket.undone);
        if (ticket.lacks_fills()) ticket.unmatched.push_back(word.quantity);
    } else if (is_rejected && ticket.is_open() && ticket.filled + ticket.reported == 0) {
        finish(now, ticket, Stage::rejected);
    } else if (is_rejected || word.kind == ReportKind::cancelled) {
        if (ticket.is_amending()) settle_amend(now, ticket, false), wait_afresh(now, ticket);
        ticket.has_ended = ticket.is_open();
        if (ticket.stage == Stage::stray) on_ended(now, ticket);
    }
    review(now, ticket);
}

// A venue may put the firm's own account in a report, and name a derivative by its root alone.
bool PlacedOrders::may_be_of(const Event& event, const OrderRequest& terms) {
    if (event.side != terms.side || !reference_.is_listed(terms.instrument) ||
        reference_.find_account(event.account).value_or(terms.account) != terms.account) {
        return false;
    }
    const InstrumentId root = reference_.contract(terms.instrument).underlying;
    return securities_.find(event.security, terms.instrument) == terms.instrument ||
           (root != terms.instrument && !event.security.is_stated_stock &&
            reference_.find_instrument(event.security.symbol) == root);
}

// Programs begin their names again each day.
void PlacedOrders::forget_ended_own_names() {
    if (!has_own_) return;
    for (const Ticket& ticket : tickets_.all()) {
        if (!ticket.is_open() && ticket.stage != Stage::stray && !ticket.own_names.empty())
            tickets_.at(ticket.number).own_names.clear();
    }
}

// An order that was refused is often asked for again under its name.
const Ticket* PlacedOrders::bearer(std::uint64_t number) const {
    const Ticket* ticket = tickets_.find(number);
    return ticket == nullptr || ticket->stage == Stage::rejected || ticket->own_names.empty()
               ? nullptr
               : ticket;
}

bool PlacedOrders::has_namesake(const Ticket& ticket, const std::string& name) const {
    return own_names_.has(ticket.terms.request, name, [&](std::uint64_t other) {
        return other != ticket.number && bearer(other) != nullptr;
    });
}

// Open or ended.
std::vector<std::uint64_t> PlacedOrders::own_tickets_named_in(const Event& event) {
    std::vector<std::uint64_t> numbers;
    const auto add = [&](std::uint64_t number) {
        const Ticket* ticket = bearer(number);
        if (ticket != nullptr && std::ranges::count(numbers, number) == 0 &&
            may_be_of(event, ticket->terms.request))
            numbers.push_back(number);
        return numbers.size() > namesakes_max;
    };
    const auto account = reference_.find_account(event.account);
    const auto instrument = securities_.find(event.security);
    for (const std::string* name : {&event.id, &event.replaces}) {
        std::ranges::for_each(own_names_.tickets_named(*name), add);
        // Very many accounts may have one name.
        if (account && instrument &&
            own_names_.has({.account = *account, .instrument = *instrument, .side = event.side},
                           *name, add))
            return {};
    }
    return numbers;
}

std::vector<venue::Slot> PlacedOrders::own_slots_like(const Event& event) {
    if (!has_own_ || tickets_.find(event.id).ticket != nullptr) return {};
    const auto account = reference_.find_account(event.account);
    const auto instrument = securities_.find(event.security);
    std::vector<Slot> slots;
    if (account && instrument) slots = book_.slots_in(*account, *instrument);
    std::erase_if(slots, [&](Slot slot) {
        return book_[slot].side != event.side ||
               !std::as_const(tickets_).find(numbers_[slot])->is_own;
    });
    for (const std::uint64_t number : own_tickets_named_in(event)) {
        const Ticket& ticket = *std::as_const(tickets_).find(number);
        if (ticket.is_open() && std::ranges::count(slots, slot_of(ticket)) == 0)
            slots.push_back(slot_of(ticket));
    }
    return slots;
}

// Or one that has come back after its end. Any order's New comes here, so it passes over no others.
Ticket* PlacedOrders::own_ticket_named_in(const Event& event) {
    if (!has_own_ || event.id.empty() || tickets_.find(event.id).ticket != nullptr) return nullptr;
    std::vector<std::uint64_t> numbers = own_tickets_named_in(event);
    const bool has_others = numbers.size() > 1;
    if (has_others && !reference_.find_account(event.account)) return nullptr;
    std::erase_if(numbers, [&](std::uint64_t number) {
        const Ticket& each = *bearer(number);
        if (each.stage == Stage::stray) return has_others || !has_name(event, name_in_force(each));
        return !each.is_open() ||
               (!has_name(event, name_in_force(each)) && !has_name(event, name_of_amend(each)));
    });
    return numbers.size() == 1 ? tickets_.find(numbers.front()) : nullptr;
}

// Some venues give each amend an OrderID of its own.
bool PlacedOrders::has_other_id(const Event& event, const Ticket& ticket) const {
    return !ticket.venue_id.empty() && !event.venue_id.empty() &&
           event.venue_id != ticket.venue_id && ticket.terms.version == 0 && !ticket.is_amending();
}

// The caller sends an order only once it is in these books, so its own is among those that follow.
void PlacedOrders::on_shown_as_new(const Event& event) {
    Ticket* ticket = own_ticket_named_in(event);
    if (ticket == nullptr || ticket->terms.version != 0 || ticket->is_amending() ||
        !agrees(event, ticket->terms.request)) {
        return;
    }
    ticket->has_namesake = ticket->has_namesake || has_other_id(event, *ticket);
    ticket->venue_id = ticket->has_namesake ? "" : event.venue_id;
}

// A caller mostly hears of a fill before the drop copy does. So its order's trades are overdue only
// once none has come for a second. A cancel's repeats keep their times.
void PlacedOrders::wait_afresh(Instant now, Ticket& ticket) {
    ticket.is_overdue = false;
    if (ticket.wants_cancel || !tickets_.is_awaited(ticket)) return;
    tickets_.settle(ticket);
    tickets_.await(now, ticket);
}

// Whatever is in doubt is left to the caller's reports.
std::optional<Event> PlacedOrders::with_own_name(Instant now, const Event& event) {
    if (!has_own_) return std::nullopt;
    if (Ticket* known = attribution_.find(event).ticket;
        known != nullptr && known->is_own && event.news == News::fill) {
        wait_afresh(now, *known);
    }
    Ticket* const found = own_ticket_named_in(event);
    if (found == nullptr) return std::nullopt;
    Ticket& ticket = *found;
    const bool is_in_force = has_name(event, name_in_force(ticket));
    const Terms& terms = is_in_force ? ticket.terms : ticket.amend;
    const std::string name = is_in_force ? name_in_force(ticket) : name_of_amend(ticket);
    if (!agrees(event, terms.request) || has_other_id(event, ticket) || ticket.has_namesake ||
        has_namesake(ticket, name)) {
        return std::nullopt;
    }
    Event named = event;
    name_as(named, ticket, terms.version);
    if (event.news == News::fill) wait_afresh(now, ticket);
    if (event.news == News::fill || (event.news == News::rumour && event.is_latest))
        tickets_.set_venue_id(ticket, event.venue_id);
    // Some venues tell of an end for the terms that an amend replaces.
    if (is_copy_of_an_end(event, ticket) && !(is_in_force && ticket.is_amending())) {
        if (ticket.stage == Stage::stray) return named.news = News::ended, named;
        ticket.count_at_shown_end = std::max<Quantity>(0, event.quantity + ticket.undone);
        shown_ends_.insert(ticket.number);
    }
    return named;
}

// A caller that lives reports the end itself.
void PlacedOrders::end_shown_own(Instant now) {
    for (const std::uint64_t number : std::exchange(shown_ends_, {})) {
        const Ticket* ticket = std::as_const(tickets_).find(number);
        if (ticket == nullptr || !ticket->is_open() || ticket->count_at_shown_end < 0) continue;
        if (logins_[ticket->login].session && !ticket->wants_cancel) {
            shown_ends_.insert(number);
            continue;
        }
        const Quantity count = std::exchange(tickets_.at(number).count_at_shown_end, -1);
        const Event end{.news = News::ended,
                        .id = Tickets::id_of(*ticket, ticket->terms.version),
                        .quantity = std::max(count - ticket->undone, ticket->reported)};
        on_event(now, end, no_stop);
    }
}

bool PlacedOrders::is_count_of_own(const Event& state) {
    return has_own_ && std::ranges::any_of(own_tickets_named_in(state), [&](std::uint64_t number) {
               return bearer(number)->booked() == state.filled;
           });
}

bool PlacedOrders::may_be_own_beside_a_close(const Event& fill) {
    if (!has_own_ || fill.news != News::fill || attribution_.find(fill).ticket != nullptr)
        return false;
    const std::vector<Slot> own = own_slots_like(fill);
    const auto may_have_it = [&](Slot slot) {
        const Ticket& ticket = *std::as_const(tickets_).find(numbers_[slot]);
        return fill.id.empty() || name_in_force(ticket).empty() ||
               own_names_.was_given_to(ticket.terms.request, fill.id, ticket.number);
    };
    const auto first = std::ranges::find_if(own, may_have_it);
    if (first == own.end()) return false;
    return std::ranges::any_of(
        book_.slots_in(book_[*first].account, book_[*first].instrument),
        [&](Slot slot) { return book_[slot].reduce_only != 0 && book_[slot].side == fill.side; });
}

bool PlacedOrders::may_be_own(const Event& fill) {
    return has_own_ && fill.news == News::fill && attribution_.find(fill).ticket == nullptr &&
           !own_slots_like(fill).empty();
}

// An order that has a name takes no trade that has another.
bool PlacedOrders::may_claim(const Ticket& ticket, const Event& fill) {
    const OrderRequest& terms = ticket.terms.request;
    if (fill.quantity > ticket.reported - ticket.booked() ||
        std::ranges::count(ticket.unmatched, fill.quantity) == 0) {
        return false;
    }
    if (own_names_.was_given_to(terms, fill.id, ticket.number)) return may_be_of(fill, terms);
    if (fill.side != terms.side || reference_.find_account(fill.account) != terms.account ||
        securities_.find(fill.security) != terms.instrument) {
        return false;
    }
    const std::string name = name_in_force(ticket);
    return name.empty() || fill.id.empty() || has_name(fill, name) ||
           has_name(fill, name_of_amend(ticket));
}

// Two orders may swap equal fills, so such a fill gives its order neither its OrderID nor its
// count. Those that have names choose first.
void PlacedOrders::claim_own_fills(Instant now, UnclaimedFills& unclaimed,
                                   const std::function<void(const Arrival&, const Event&)>& book) {
    if (!has_own_) return;
    auto numbers = tickets_.awaited_if([](const Ticket& each) { return !each.unmatched.empty(); });
    std::stable_partition(numbers.begin(), numbers.end(), [&](std::uint64_t number) {
        return !name_in_force(*std::as_const(tickets_).find(number)).empty();
    });
    for (const std::uint64_t number : numbers) {
        const Ticket& ticket = *std::as_const(tickets_).find(number);
        const bool has_no_name = name_in_force(ticket).empty();
        const auto is_told = [&](const EarlyFill& each) {
            const Event& fill = each.arrival.event;
            return number <= each.last_ticket && may_claim(ticket, fill) &&
                   !(has_no_name && has_namesake(ticket, fill.id));
        };
        while (const std::optional<Arrival> fill = unclaimed.take_first(is_told)) {
            Arrival claimed = *fill;
            name_as(claimed.event, ticket, ticket.terms.version);
            claimed.event.venue_id.clear();
            claimed.event.filled = claimed.event.open = 0;
            const Quantity before = ticket.filled;
            wait_afresh(now, tickets_.at(number));
            book(claimed, fill->event);
            std::vector<Quantity>& unmatched = tickets_.at(number).unmatched;
            if (ticket.filled != before)
                unmatched.erase(std::ranges::find(unmatched, fill->event.quantity));
        }
        if (!ticket.lacks_fills()) tickets_.at(number).unmatched.clear();
    }
}

}  // namespace headroom::broker
