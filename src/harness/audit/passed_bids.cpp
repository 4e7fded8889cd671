#include "audit/passed_bids.h"

#include <map>

namespace headroom::audit {

PassedBids::PassedBids(const Evidence& evidence, const Orders& orders, Exposure& exposure,
                       std::int64_t time_ns)
    : evidence_(&evidence) {
    std::map<std::uint32_t, std::int64_t> last_approved_ns;
    for (std::uint32_t index = 0; index < orders.approvals.size(); ++index) {
        const Approval& approval = orders.approvals[index];
        if (!approval.is_described || approval.side != Side::buy || approval.time_ns > time_ns ||
            approval.keeps_charge || approval.leg != Leg::none ||
            !evidence.reference.contract(approval.instrument).is_option()) {
            continue;
        }
        const std::uint32_t order = exposure.order_of(index);
        if (exposure.open_lot(order).quantity == 0) continue;
        std::int64_t& last_ns = last_approved_ns.try_emplace(order, -never).first->second;
        last_ns = std::max(last_ns, approval.time_ns);
    }
    for (const auto& [order, approved_ns] : last_approved_ns) {
        Bid& bid = bids_.emplace_back(Bid{exposure.open_lot(order)});
        add_open_loss(bid.at_approval, bid.lot, 1, evidence.reference.contract(bid.lot.instrument),
                      values_at(bid.lot.instrument, approved_ns));
    }
}

Values PassedBids::values_at(InstrumentId instrument, std::int64_t time_ns) const {
    std::size_t hint = 0;
    return {evidence_->reference.contract(instrument),
            evidence_->chart_of(instrument).at(time_ns, hint)};
}

ByScenario PassedBids::overstated_at(std::int64_t time_ns) const {
    ByScenario sum{};
    for (const auto& [lot, at_approval] : bids_) {
        const Contract& contract = evidence_->reference.contract(lot.instrument);
        const Values values = values_at(lot.instrument, time_ns);
        const ByCell most = bid_loss_max(lot, contract, values.shocked, at_approval);
        ByCell beyond{};
        add_open_loss(beyond, lot, 1, contract, values);
        for (int cell = 0; cell < model::cell_count; ++cell)
            beyond[cell] = std::max(0.0, beyond[cell] - most[cell]);
        spread(sum, beyond, evidence_->cells_of(lot.instrument));
    }
    return sum;
}

}  // namespace headroom::audit
