// The tickets of one spread's legs. The venue has them as one order, under the last one's name.
#pragma once

#include "broker/tickets.h"
#include "headroom/adapter.h"
#include "protocol/reference.h"
#include "protocol/spread.h"

namespace headroom::broker {

class SpreadTickets {
public:
    SpreadTickets(Tickets& tickets, const Ticket& leg);

    // None until the last has come, or once one is forgotten.
    [[nodiscard]] const ByLeg<Ticket*>& legs() const { return legs_; }
    [[nodiscard]] Ticket& head() const { return *legs_.back(); }
    [[nodiscard]] Quantity ratio_of(const Ticket& leg) const {
        return leg.terms.request.quantity / spreads_;
    }
    // In spreads, by the leg that is furthest ahead.
    [[nodiscard]] Quantity most_booked() const;
    // Whether so many lots of each leg make whole spreads.
    [[nodiscard]] bool is_balanced(const ByLeg<Quantity>& lots) const;
    // Empty if its instruments no longer make a spread.
    [[nodiscard]] std::optional<Price> net_price(const Reference& reference) const;
    // A cancel has the name that `asker` gives to this version.
    [[nodiscard]] adapter::Request request(const Reference& reference, adapter::Ask ask,
                                           const Ticket& asker, std::uint64_t version) const;

private:
    ByLeg<Ticket*> legs_;
    Quantity spreads_ = 0;
};

}  // namespace headroom::broker
