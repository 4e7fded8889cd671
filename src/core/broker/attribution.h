// Whose a venue's report is: one of these books' orders, another adapter's, or nobody's.
#pragma once

#include "broker/circumstances.h"
#include "broker/security_index.h"
#include "broker/tickets.h"

namespace headroom::broker {

class Attribution {
public:
    // `index` is that of this exchange node.
    Attribution(Tickets& tickets, const Reference& reference, SecurityIndex& securities,
                const Circumstances& circumstances, const Topology& topology, std::uint32_t index)
        : tickets_(tickets),
          reference_(reference),
          securities_(securities),
          circumstances_(circumstances),
          topology_(topology),
          index_(index) {}

    // The order that the event is about, if it has one.
    Tickets::Named find(const adapter::Event& event);
    // The other adapter that has the event's instrument, if one does. The first adapter has those
    // of simulated exchanges.
    std::optional<std::uint32_t> sibling_of(const adapter::Event& event);
    // Another adapter might book the trades of an order here in this instrument too.
    [[nodiscard]] bool is_shared(InstrumentId id) const {
        const Siblings& siblings = circumstances_.siblings;
        return siblings.adapters != 0 && siblings.drop_copy != adapter::DropCopy::own &&
               sibling_of(id);
    }
    [[nodiscard]] std::optional<std::uint32_t> sibling_of(InstrumentId id) const;
    [[nodiscard]] bool is_sibling(std::uint32_t exchange) const {
        return (circumstances_.siblings.adapters >> exchange & 1) != 0;
    }
    // Fails if the event names another side, or another account or instrument that is known.
    Result<> check_terms(const adapter::Event& event, AccountId account, InstrumentId instrument,
                         Side side);
    Result<> check_terms(const adapter::Event& event, const Ticket& ticket);
    // It is for the account that has the place, as far as this adapter has heard.
    [[nodiscard]] bool is_for_holder(const OrderRequest& request) const;

private:
    Tickets& tickets_;
    const Reference& reference_;
    SecurityIndex& securities_;
    const Circumstances& circumstances_;
    Topology topology_;
    std::uint32_t index_;
};

}  // namespace headroom::broker
