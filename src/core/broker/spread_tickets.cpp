#include "broker/spread_tickets.h"

#include <numeric>

#include "broker/ticket_words.h"

namespace headroom::broker {

SpreadTickets::SpreadTickets(Tickets& tickets, const Ticket& leg) {
    for (const std::uint64_t number : leg.legs) {
        Ticket* each = legs_.size() < legs_max ? tickets.find(number) : nullptr;
        if (each == nullptr) {
            legs_.clear();
            return;
        }
        legs_.push_back(each);
        spreads_ = std::gcd(spreads_, Quantity{each->terms.request.quantity});
    }
}

Quantity SpreadTickets::most_booked() const {
    Quantity most = 0;
    for (const Ticket* leg : legs_)
        most = std::max(most, (leg->booked() + ratio_of(*leg) - 1) / ratio_of(*leg));
    return most;
}

bool SpreadTickets::is_balanced(const ByLeg<Quantity>& lots) const {
    const Quantity spreads = lots.back() / ratio_of(head());
    return std::ranges::equal(lots, legs_, {}, {},
                              [&](const Ticket* leg) { return spreads * ratio_of(*leg); });
}

std::optional<Price> SpreadTickets::net_price(const Reference& reference) const {
    std::vector<SpreadShape::Leg> terms;
    std::vector<Price> prices;
    for (const Ticket* leg : legs_) {
        const OrderRequest& order = leg->terms.request;
        if (!reference.is_listed(order.instrument)) return std::nullopt;
        const Contract& contract = reference.contract(order.instrument);
        terms.push_back({order.side, order.quantity, contract.multiplier,
                         contract.kind == InstrumentKind::stock});
        prices.push_back(order.price);
    }
    const auto shape = SpreadShape::of(terms);
    return shape ? std::optional(shape->net_of(prices)) : std::nullopt;
}

adapter::Request SpreadTickets::request(const Reference& reference, adapter::Ask ask,
                                        const Ticket& asker, std::uint64_t version) const {
    adapter::Request whole = request_for(reference, ask, head(), head().terms, 0);
    if (ask == adapter::Ask::cancel) whole.id = Tickets::id_of(asker, version);
    whole.side = Side::buy;
    whole.short_sale = ShortSale::none;
    whole.quantity = spreads_;
    whole.price = net_price(reference).value_or(Price{});
    whole.handling = without_legs(whole.handling);
    whole.closes = false;
    whole.labels.position_effect.clear();
    for (const Ticket* leg : legs_) {
        adapter::Request own = request_for(reference, adapter::Ask::order, *leg, leg->terms, 0);
        whole.legs.push_back({std::move(own.security), own.side, own.short_sale, ratio_of(*leg),
                              own.venue_data, own.closes, std::move(own.labels.position_effect)});
    }
    return whole;
}

}  // namespace headroom::broker
