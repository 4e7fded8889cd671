// An order's charge is freed only when nothing that the venue has said leaves it open. Many a
// report that reads as an end is about less: the terms that an amend replaces, or a request that a
// router has repeated. Such an order stays charged, and the venue is asked.
#include "broker/placed_orders.h"

namespace headroom::broker {

using adapter::News;

PlacedOrders::OrderName PlacedOrders::name_in(const Ticket& ticket,
                                              const adapter::Event& event) const {
    if (event.venue_id.empty() || ticket.venue_id.empty() || event.venue_id == ticket.venue_id)
        return OrderName::in_force;
    return tickets_.venue_ids().find(event.venue_id) == ticket.number ? OrderName::former
                                                                      : OrderName::another;
}

// Some venues tell of a replace as the end of one order and the start of another, in either order
// and under either's names. Others name any end by the first ClOrdID. Only a status tells which.
bool PlacedOrders::doubts_end(Instant now, Ticket& ticket, std::uint64_t version, OrderName name,
                              const adapter::Event& end) {
    if (!end.is_verbatim || ticket.is_own) return false;
    // The terms that an earlier amend has replaced may be those of the unanswered one.
    if (end.news == News::completed && end.trade.empty() && !end.is_latest &&
        ticket.terms.version > 0 && version <= ticket.terms.version) {
        return true;
    }
    if (!ticket.is_open() && ticket.stage != Stage::stray)
        return may_precede_its_amend(ticket, version, name, end);
    const bool has_former_id = name == OrderName::former && ticket.terms.version > 0;
    const bool has_former_name = end.news == News::ended && version < ticket.terms.version;
    const bool is_of_the_replace = end.news == News::ended && end.trade.empty() &&
                                   version == ticket.terms.version && !end.replaces.empty() &&
                                   version > 0;
    const bool is_of_former_terms = end.is_latest
                                        ? has_former_id && has_former_name
                                        : has_former_id || has_former_name || is_of_the_replace;
    if (is_of_former_terms && (end.news != News::completed || end.trade.empty())) {
        // A question that would follow each such answer at once would never rest.
        if (!end.is_latest) tickets_.make_due(ticket);
        if (!tickets_.is_awaited(ticket)) tickets_.await(now, ticket);
        return true;
    }
    if (!may_precede_its_amend(ticket, version, name, end)) return false;
    const bool lasts = ticket.terms.handling.outlives_the_day();
    if (end.news == News::day_ended && lasts) return false;
    if (end.news != News::completed)
        ticket.count_at_shown_end = std::max<Quantity>(0, end.quantity + ticket.undone);
    return true;
}

bool PlacedOrders::may_precede_its_amend(const Ticket& ticket, std::uint64_t version,
                                         OrderName name, const adapter::Event& end) const {
    if (!ticket.is_amending() || !end.trade.empty()) return false;
    if (ticket.booked() + ticket.left_out_of_amend >= ticket.amend.request.quantity) return false;
    if (version > ticket.amend.version) return false;  // It answers a cancel.
    if (version == ticket.amend.version && (end.is_latest || name == OrderName::another))
        return false;
    // After so long, the venue's answer to the amend was lost.
    return !end.is_latest || tickets_.wait_of(ticket) < amend_patience;
}

// With no replacement, the end of the former terms is the order's.
void PlacedOrders::settle_shown_end(Ticket& ticket, bool is_amend_accepted) {
    if (ticket.is_own) return;
    const Quantity count = std::exchange(ticket.count_at_shown_end, -1);
    if (count < 0 || is_amend_accepted || !ticket.is_open()) return;
    ticket.reported = std::max(ticket.reported, count - ticket.undone);
    ticket.has_ended = true;
}

bool PlacedOrders::doubts_rejection(Instant now, Ticket& ticket, std::uint64_t version,
                                    const adapter::Event& event) {
    if (!event.may_be_repeat) return false;
    const bool is_said_open = event.open > 0;
    if (is_said_open) ticket.count_at_shown_end = -1;
    if (version != ticket.terms.version || ticket.has_ended) return false;
    if (!ticket.is_open()) return ticket.stage == Stage::stray || ticket.is_amending();
    if (ticket.stage == Stage::sent && !is_said_open) return false;
    if (!is_said_open && version == 0) {
        alert(ticket, "is rejected by the venue that took it, and is being cancelled");
        ticket.was_unknown = true;
        want_cancel(now, ticket);
    } else if (!ticket.is_amending()) {
        tickets_.make_due(ticket);
    }
    return true;
}

void PlacedOrders::on_kept(Instant now, Ticket& ticket, const adapter::Event& event) {
    const bool is_said_open = event.open > 0;
    if (is_said_open) ticket.was_unknown = false;
    if (ticket.is_open()) {
        if (ticket.is_amending()) return;  // One of a cancel's two names is then always refused.
        kept_.insert(ticket.number);
        return look_again_at(slot_of(ticket));
    }
    if (!is_said_open || ticket.stage == Stage::stray) return;
    // Some venues give every refusal the same status, and a fill may have overtaken this one.
    if (ticket.ended_s != 0 || ticket.filled >= ticket.terms.request.quantity)
        return send(adapter::Ask::status, ticket, ticket.terms, ticket.terms.version);
    give_up(now, ticket, "is open after all");
    review(now, ticket);
}

void PlacedOrders::on_pending(Instant now, Ticket& ticket, const adapter::Event& event) {
    if (!event.is_latest) return;
    ticket.was_unknown = false;
    if (ticket.is_open()) return;
    check_charge(now, ticket, event);
    review(now, ticket);
}

}  // namespace headroom::broker
