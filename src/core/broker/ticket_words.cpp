#include "broker/ticket_words.h"

#include "broker/securities.h"
#include "protocol/labels.h"

namespace headroom::broker {
namespace {

using adapter::Ask;

std::string_view doubt_about(const Ticket& ticket) {
    if (ticket.lacks_fills()) return "has filled more than the venue has sent trades for";
    if (ticket.stage == Stage::stray || ticket.is_uncharged)
        return "is uncharged until it is cancelled";
    if (ticket.is_amending()) return "waits for the answer to an amend";
    if (ticket.wants_cancel) return "waits for the answer to a cancel";
    return ticket.stage == Stage::sent ? "waits for its answer" : "waits for its status";
}

Labels labels_for(Ask ask, const Ticket& ticket) {
    if (ask == Ask::amend && !ticket.amend_labels.empty())
        return unpack_labels(ticket.amend_labels);
    if (ask == Ask::cancel && !ticket.cancel_labels.empty())
        return unpack_labels(after_amend(ticket.labels, ticket.cancel_labels));
    return ticket.labels.empty() ? Labels{} : unpack_labels(ticket.labels);
}

}  // namespace

adapter::Request request_for(const Reference& reference, adapter::Ask ask, const Ticket& ticket,
                             const Terms& terms, std::uint64_t version) {
    const OrderRequest& order = terms.request;
    const bool replaces = ask == Ask::amend || ask == Ask::cancel;
    const std::uint64_t replaced = ask == Ask::cancel ? terms.version : ticket.terms.version;
    return {.ask = ask,
            .id = Tickets::id_of(ticket, version),
            .replaces = replaces ? Tickets::id_of(ticket, replaced) : "",
            .venue_id = ticket.venue_id,
            .account = std::string(reference.account_name(order.account)),
            .security = security_of(reference, order.instrument),
            .side = order.side,
            .short_sale = order.short_sale,
            .quantity = order.quantity - (ask == Ask::amend ? ticket.undone : 0),
            .price = order.price,
            .is_market = (order.flags & OrderRequest::market) != 0,
            .handling = terms.handling,
            .venue_data = order.venue_data,
            .closes = (order.flags & OrderRequest::reduce_only) != 0,
            .labels = labels_for(ask, ticket),
            .tick = reference.is_listed(order.instrument)
                        ? one_tick(reference.contract(order.instrument).tick)
                        : Price{}};
}

std::string firms_name_of(const adapter::Request& request) {
    if (!request.labels.cl_ord_id.empty()) return request.labels.cl_ord_id;
    return request.venue_data != 0 ? std::to_string(request.venue_data) : "";
}

std::string line_about(const Reference& reference, const Ticket& ticket) {
    const OrderRequest& terms = ticket.terms.request;
    return fmt::format("{} of {:?}, {} {} of {:?} with {} booked, {}", Tickets::id_of(ticket, 0),
                       reference.account_name(terms.account),
                       terms.side == Side::buy ? "buy" : "sell", terms.quantity,
                       reference.instrument(terms.instrument).symbol, ticket.booked(),
                       doubt_about(ticket));
}

}  // namespace headroom::broker
