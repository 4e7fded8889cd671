#include "broker/attribution.h"

#include "broker/terms_shown.h"

namespace headroom::broker {
namespace {

using adapter::News;

// An order's end may be near the venue's midnight, after which its name may be another's.
bool may_follow_its_end(const adapter::Event& event, const OrderRequest& terms) {
    return event.id.empty() && adapter::is_trade(event.news) &&
           is_within({.quantity = event.filled, .price = event.price}, terms, 0);
}

// The venue's own count at the order's end has no room for it, and it was made after that.
bool is_of_a_later_order(const adapter::Event& event, const Ticket& ticket) {
    constexpr std::int64_t stamps_apart_s_max = 2;
    return event.news == News::fill && ticket.stage == Stage::ended && ticket.ended_s != 0 &&
           !ticket.is_amending() && !ticket.lacks_fills() &&
           event.time_s - event.clock_lead_s > ticket.ended_s + stamps_apart_s_max;
}

}  // namespace

bool Attribution::is_for_holder(const OrderRequest& request) const {
    return (request.flags & OrderRequest::flags_for(UINT8_MAX)) ==
           OrderRequest::flags_for(reference_.generation_at(request.account));
}

Tickets::Named Attribution::find(const adapter::Event& event) {
    Tickets::Named named = tickets_.find(event.id);
    if (!event.is_verbatim) {
        const bool is_given =
            named.ticket != nullptr && named.version <= named.ticket->last_version;
        return is_given ? named : Tickets::Named{};
    }
    if (named.ticket != nullptr || event.news == News::rejected) return named;
    if (named = tickets_.find(event.replaces); named.ticket != nullptr) return named;
    // An order from outside may have the venue's name of one of ours from another day.
    Ticket* ticket =
        tickets_.is_an_adapters(event.id) ? nullptr : tickets_.find_by_venue_id(event.venue_id);
    if (ticket == nullptr || !check_terms(event, *ticket) || is_of_a_later_order(event, *ticket))
        return {};
    const OrderRequest& terms = ticket->terms.request;
    const bool may_be_amends =
        ticket->is_amending() && may_follow_its_end(event, ticket->amend.request);
    if (!ticket->is_open() && !may_follow_its_end(event, terms) && !may_be_amends) return {};
    const bool is_ours = (event.account.empty() || reference_.find_account(event.account)) &&
                         securities_.find(event.security, terms.instrument) == terms.instrument;
    return is_ours ? Tickets::Named{ticket, ticket->terms.version} : Tickets::Named{};
}

std::optional<std::uint32_t> Attribution::sibling_of(const adapter::Event& event) {
    const Siblings& siblings = circumstances_.siblings;
    if (siblings.adapters == 0 || siblings.drop_copy == adapter::DropCopy::own) return std::nullopt;
    const auto id = securities_.find(event.security);
    return id ? sibling_of(*id) : std::nullopt;
}

std::optional<std::uint32_t> Attribution::sibling_of(InstrumentId id) const {
    if (!reference_.is_listed(id)) return std::nullopt;
    const std::uint32_t home = exchange_of(topology_, id, reference_.contract(id));
    const std::uint32_t adapters = circumstances_.siblings.adapters | 1U << index_;
    const std::uint32_t owner = (adapters >> home & 1) != 0 ? home : std::countr_zero(adapters);
    return owner != index_ ? std::optional(owner) : std::nullopt;
}

// A venue may put the firm's own account in a report, and name a derivative by its root alone.
Result<> Attribution::check_terms(const adapter::Event& event, AccountId account,
                                  InstrumentId instrument, Side side) {
    if (!event.is_verbatim) return {};
    if (event.side != side) return failure("its side is not the one that is booked");
    if (reference_.find_account(event.account).value_or(account) != account) {
        return failure("it is booked for account {:?}",
                       std::string(reference_.account_name(account)));
    }
    if (!reference_.is_listed(instrument)) return {};
    const InstrumentId named = securities_.find(event.security, instrument).value_or(instrument);
    if (named == instrument || named == reference_.contract(instrument).underlying) return {};
    return failure("it is booked in {:?}", reference_.instrument(instrument).symbol);
}

Result<> Attribution::check_terms(const adapter::Event& event, const Ticket& ticket) {
    const OrderRequest& terms = ticket.terms.request;
    if (!is_for_holder(terms)) return failure("its order's account is gone");
    return check_terms(event, terms.account, terms.instrument, terms.side);
}

}  // namespace headroom::broker
