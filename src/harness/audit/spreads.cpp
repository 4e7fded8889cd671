#include "audit/spreads.h"

namespace headroom::audit {
namespace {

using history::OrderRecord;

class LegJoiner {
public:
    LegJoiner(const Evidence& evidence, const Story& story, Orders& orders, Findings& findings)
        : evidence_(evidence), story_(story), orders_(orders), findings_(findings) {}

    // A client that was killed may have noted only the first legs. Those then hold nothing.
    void take(Check& check) {
        const OrderRecord& order = *check.order;
        const bool follows = order.has(OrderRecord::has_legs_before);
        const bool is_last = !order.has(OrderRecord::has_legs_after);
        if ((!follows && is_last) || order.has(OrderRecord::repeated)) return;
        if (check.approval != no_approval) orders_.approvals[check.approval].leg = Leg::earlier;
        if (!follows || (!legs_.empty() && legs_.back()->client != check.client)) legs_.clear();
        if (follows && legs_.empty()) return;
        legs_.push_back(&check);
        if (!is_last) return;
        join(check);
        legs_.clear();
    }

private:
    void join(Check& last) {
        const auto is_approved = [](const Check* leg) { return leg->approval != no_approval; };
        const auto is_known = [&](const Check* leg) {
            return evidence_.knows(leg->order->instrument) && leg->order->quantity > 0;
        };
        if (std::ranges::any_of(legs_, is_approved) &&
            !(std::ranges::all_of(legs_, is_approved) && std::ranges::all_of(legs_, is_known)))
            return report(last, "were not all approved");
        if (!std::ranges::all_of(legs_, is_known)) return;
        last.spread = orders_.spreads.size();
        Spread& spread = orders_.spreads.emplace_back();
        for (const Check* leg : legs_) {
            const OrderRecord& order = *leg->order;
            const Price passive = price_near(-1e9 * headroom::sign_of(order.side()));
            spread.legs.push_back({order.instrument, signed_quantity(order.side(), order.quantity),
                                   order.has(OrderRecord::market) ? passive : order.price});
        }
        if (!is_approved(&last)) return;
        orders_.approvals[last.approval].leg = Leg::last;
        orders_.spread_of[last.approval] = &spread;
        check_fills(last);
    }

    void check_fills(const Check& last) {
        if (fills_.empty()) {
            for (std::size_t fill = 0; fill < orders_.filled.size(); ++fill)
                fills_[orders_.filled[fill]].push_back(&story_.fills[fill]);
            for (auto& [approval, fills] : fills_)
                std::ranges::sort(fills, {}, [](const Fill* each) { return each->record->id; });
        }
        const std::vector<const Fill*>& others = fills_[last.approval];
        for (const Check* leg : legs_) {
            const auto is_in_ratio = [&](const Fill* own, const Fill* other) {
                return Quantity{own->record->quantity} * last.order->quantity ==
                       Quantity{other->record->quantity} * leg->order->quantity;
            };
            const std::vector<const Fill*>& own = fills_[leg->approval];
            if (!std::ranges::equal(own, others, is_in_ratio))
                return report(last, "did not trade in their ratios");
            if (!std::ranges::equal(own, others, {}, &Fill::entry, &Fill::entry))
                return report(last, "were booked apart");
        }
    }

    void report(const Check& last, std::string_view what) {
        const OrderRecord& order = *last.order;
        const Client& client = evidence_.clients[last.client];
        findings_.add(Violation::broken_spread, order.decided_ns + client.orders.offset_ns,
                      "{}: the legs up to order {} of gateway {} {}",
                      evidence_.name_of(order.account), order.sequence, client.gateway(), what);
    }

    const Evidence& evidence_;
    const Story& story_;
    Orders& orders_;
    Findings& findings_;
    std::vector<const Check*> legs_;
    std::map<std::uint32_t, std::vector<const Fill*>> fills_;  // By approval.
};

}  // namespace

void join_legs(const Evidence& evidence, const Story& story, Orders& orders, Findings& findings) {
    LegJoiner joiner(evidence, story, orders, findings);
    for (Check& check : orders.checks) joiner.take(check);
}

}  // namespace headroom::audit
