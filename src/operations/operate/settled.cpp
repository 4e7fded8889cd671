#include "operate/settled.h"

#include "protocol/past.h"

namespace headroom::operate {

Result<std::optional<Price>> final_price_of(Session& session, InstrumentId id, Duration timeout) {
    const PastQuery query{.ended = {id}};
    const auto reply =
        session.client().ask<PastView>(session.file().nodes(Role::ledger), query, timeout,
                                       [&](const PastView& view) { return view.query == query; });
    if (!reply) return failure("shard 0 has no leader; is the cluster up?");
    return price_among(reply->message.final_prices, id);
}

std::vector<InstrumentId> expired_before_dividends(const Reference& reference) {
    std::vector<InstrumentId> options;
    std::set<InstrumentId> stocks;
    for (const InstrumentId id : reference.ids_beyond({})) {
        const Contract& option = reference.contract(id);
        if (!option.is_option() || option.retired != 1 || !is_settled(option)) continue;
        const Contract& stock = reference.contract(option.underlying);
        if (stock.kind == InstrumentKind::stock && stock.superseded_price() != Price{} &&
            stocks.insert(option.underlying).second)
            options.push_back(id);
    }
    return options;
}

double settled_value(const Reference& reference, InstrumentId id, Price final_price, Price price) {
    const Contract contract = in_delivered_units(reference.contract(id));
    if (!contract.is_option()) return contract.multiplier * to_double(final_price);
    const Contract& underlying = reference.contract(contract.underlying);
    const auto gain_at = [&](Price each) {
        return (contract.kind == InstrumentKind::call ? 1 : -1) * contract.multiplier *
               (to_double(each) - contract.strike);
    };
    if (gain_at(final_price) <= 0) return 0;
    const bool delivers = !contract.pays_cash && !underlying.pays_cash && !is_settled(underlying);
    return gain_at(delivers ? price : final_price);
}

}  // namespace headroom::operate
