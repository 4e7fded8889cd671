#include "ledger/allocation/shared_trims.h"

#include <set>

namespace headroom::ledger {
namespace {

// By then a gateway has also given back the rights of its own fills.
constexpr Duration venues_answer_within = 200ms;

bool closes_by(const RestingOrder& order, const ClosingKey& key) {
    return order.instrument == key.instrument && order.side == key.side;
}

}  // namespace

void SharedTrims::set(Instant now, AccountId id, std::vector<Closable> limits) {
    if (const auto open = rounds_.find(id); open != rounds_.end()) {
        if (!limits.empty() && now - open->second.asked_at < venues_answer_within) return;
        Round overdue = std::move(rounds_.extract(open).mapped());
        if (!limits.empty()) finish(std::move(overdue));
    }
    if (limits.empty()) return;
    const Standing& standing = office_.books.standing();
    const Round& round = rounds_[id] = {office_.host.random(), now, std::move(limits),
                                        standing.venues.named & ~standing.retired_exchanges};
    for (std::uint32_t left = round.awaited; left != 0; left &= left - 1) {
        const std::uint32_t exchange = std::countr_zero(left);
        office_.tell_exchange(exchange,
                              ClosingOrdersQuery{{office_.shard, exchange, round.id, id}});
    }
}

void SharedTrims::on_answer(const OrdersAnswer& answer) {
    const auto open = rounds_.find(answer.query.account);
    if (open == rounds_.end() || open->second.id != answer.query.id) return;
    Round& round = open->second;
    const std::uint32_t bit = 1U << answer.query.exchange % exchanges_max;
    if ((std::exchange(round.awaited, round.awaited & ~bit) & bit) == 0) return;
    for (const RestingOrder& order : std::vector(answer.orders.rbegin(), answer.orders.rend()))
        round.orders.push_back({order, answer.query.exchange});
    if (round.awaited == 0) finish(std::move(rounds_.extract(open).mapped()));
}

// Nobody can cancel them, so they come first.
Quantity SharedTrims::lots_at_silent_venues(const Round& round, const ClosingKey& key) const {
    if (round.awaited == 0) return 0;
    Quantity lots = 0;
    for (const ClosingStake& stake : office_.books.account(key.account).closings_beside(key))
        lots += stake.key == key ? stake.held() : 0;
    for (const auto& [order, exchange] : round.orders)
        lots -= closes_by(order, key) ? order.quantity : 0;
    return std::max<Quantity>(lots, 0);
}

void SharedTrims::finish(Round round) {
    std::ranges::stable_sort(round.orders, std::greater(),
                             [](const Placed& each) { return each.order.age; });
    std::map<std::uint32_t, TrimReduceOnly> trims;
    for (const Closable& limit : round.limits) {
        const ClosingKey& key = limit.key;
        // Later orders may rest on a position that has grown.
        Quantity left =
            std::max(limit.quantity, closable_of(office_.books.account(key.account), key)) -
            lots_at_silent_venues(round, key);
        std::map<std::uint32_t, Quantity> kept;
        std::set<std::uint32_t> cut;
        for (const auto& [order, exchange] : round.orders) {
            if (!closes_by(order, key)) continue;
            if (order.quantity > left) {
                cut.insert(exchange);
            } else {
                left -= order.quantity;
                kept[exchange] += order.quantity;
            }
        }
        for (const std::uint32_t exchange : cut)
            trims[exchange].limits.push_back({key, kept[exchange]});
    }
    for (const auto& [exchange, trim] : trims) office_.send_to_exchange(exchange, trim);
}

}  // namespace headroom::ledger
