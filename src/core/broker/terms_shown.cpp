#include "broker/terms_shown.h"

namespace headroom::broker {
namespace {

// In millionths, of which one may be rounding. A fine price is exact, so any gap counts for more.
std::int64_t gap_between(Price high, Price low) {
    if (!high.is_fine() && !low.is_fine()) return high.micros - low.micros;
    const auto gap = static_cast<std::int64_t>((billionths_of(high) - billionths_of(low)) / 1000);
    return high == low ? 0 : gap + (high > low ? 2 : -2);
}

// How far inside the limit of `terms` a venue's is, if it can be theirs. A link rounds a collar.
std::int64_t slack_of(const Terms& terms, Price limit) {
    const OrderRequest& order = terms.request;
    const std::int64_t inside = signed_quantity(order.side, gap_between(order.price, limit));
    if (std::abs(inside) <= 1) return 0;
    return inside > 0 && (order.flags & OrderRequest::market) != 0 ? inside : INT64_MAX;
}

// Zero if either has no stop price.
std::int64_t off_stop(const Terms& terms, Price stop) {
    if (stop == no_stop || !terms.handling.is_stop()) return 0;
    return std::abs(gap_between(stop, terms.handling.stop_price));
}

}  // namespace

// A price that is no whole number of millionths may come back rounded the other way.
bool is_within(const adapter::Event& event, const OrderRequest& terms, Quantity undone) {
    const std::int64_t beyond = signed_quantity(terms.side, gap_between(event.price, terms.price));
    return event.quantity + event.open <= terms.quantity - undone &&
           (event.price == Price{} || beyond <= 1);
}

Shown terms_shown(const Ticket& ticket, Quantity filled, Quantity open, Price limit, Price stop) {
    const Terms& former = ticket.terms;
    const Terms& amend = ticket.amend;
    if (open == 0 || filled + open != former.request.quantity - ticket.undone) return Shown::amend;
    const std::int64_t slack = limit == Price{} ? 0 : slack_of(former, limit);
    if (!ticket.is_amending()) {
        return slack != INT64_MAX && off_stop(former, stop) <= 1 ? Shown::former : Shown::amend;
    }
    if (amend.request.quantity != former.request.quantity) return Shown::former;
    if (off_stop(former, stop) != off_stop(amend, stop)) {
        return off_stop(former, stop) < off_stop(amend, stop) ? Shown::former : Shown::amend;
    }
    if (limit == Price{}) return Shown::either;
    if (slack == INT64_MAX || slack > slack_of(amend, limit)) return Shown::amend;
    return slack < slack_of(amend, limit) ? Shown::former : Shown::either;
}

bool has_amends_terms(const Ticket& ticket, Quantity total, Price limit, Price stop) {
    const Terms& amend = ticket.amend;
    return ticket.is_amending() && total == amend.request.quantity - ticket.undone &&
           (limit == Price{} || slack_of(amend, limit) != INT64_MAX) &&
           off_stop(amend, stop) <= 1 && terms_shown(ticket, 0, total, limit, stop) == Shown::amend;
}

bool is_as_amend_was_sent(const Ticket& ticket, const adapter::Event& state, Price stop) {
    const bool is_end = state.news == adapter::News::completed;
    const auto fits = [&](const Terms& terms, Quantity left_out) {
        const Quantity short_by =
            terms.request.quantity - state.quantity - (is_end ? 0 : state.open);
        return short_by >= left_out && short_by <= (is_end ? left_out : ticket.undone) &&
               (state.price == Price{} || slack_of(terms, state.price) != INT64_MAX) &&
               off_stop(terms, stop) <= 1;
    };
    return ticket.is_amending() && state.trade.empty() &&
           fits(ticket.amend, ticket.left_out_of_amend) &&
           !fits(ticket.terms, ticket.left_out_of_terms);
}

bool is_as_restated(const Ticket& ticket, std::uint64_t version, const adapter::Event& end) {
    return version != ticket.amend.version && ticket.stated_total != 0 &&
           end.quantity == ticket.stated_total &&
           (end.price == Price{} || end.price == ticket.stated_price);
}

bool is_nearer_amend(const Ticket& ticket, const adapter::Event& event) {
    if (!is_within(event, ticket.amend.request, ticket.undone)) return false;
    if (!is_within(event, ticket.terms.request, ticket.undone)) return true;
    return event.price != Price{} &&
           slack_of(ticket.amend, event.price) < slack_of(ticket.terms, event.price);
}

bool shows_amend(const Ticket& ticket, std::uint64_t version, const adapter::Event& fill,
                 bool follows_v4, bool follows_v5) {
    const OrderRequest& terms = ticket.terms.request;
    const Quantity wanted = ticket.amend.request.quantity;
    const bool is_last = ticket.filled + fill.quantity >= terms.quantity;
    const bool is_beyond = signed_quantity(terms.side, gap_between(fill.price, terms.price)) > 1;
    if (version == ticket.amend.version) {
        // A trade has no limit. Unless it can't wait, a new price is left to the order session.
        if (fill.is_verbatim && wanted == terms.quantity) return is_last || is_beyond;
        // A smaller total that is not the amend's may be from a restatement.
        const Quantity total = fill.filled + fill.open + ticket.undone;
        if (fill.is_verbatim && fill.open != 0 && !follows_v4) {
            return total == wanted || total > terms.quantity;
        }
        return terms_shown(ticket, fill.filled, fill.open) != Shown::former;
    }
    if (RequestName::parse(fill.id)) return false;
    if (wanted == terms.quantity) return is_last && is_beyond && !follows_v4;
    // The total of one that lags may be that of earlier terms, or from before a bust.
    const bool may_lag = fill.filled <= ticket.reported ||
                         ticket.undone != ticket.left_out_of_amend ||
                         (fill.open == 0 && ticket.undone != 0);
    if (may_lag && fill.is_verbatim && !follows_v5) return false;
    return wanted > terms.quantity && fill.filled + fill.open == wanted - ticket.undone;
}

}  // namespace headroom::broker
