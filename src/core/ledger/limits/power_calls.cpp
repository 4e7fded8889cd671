#include "ledger/limits/power_calls.h"

#include <boost/range/adaptor/reversed.hpp>

#include "ledger/terms/buying_power.h"

namespace headroom::ledger {
namespace {

constexpr Duration ask_interval = 200ms;

}  // namespace

void PowerCalls::on_withdrawal(Instant now, AccountId id) {
    const Books& books = office_.books;
    if (books.client_terms_of(id).has_buying_power() &&
        books.reference().account(id).cancel_on_deficit)
        settled_at_[id] = now + 2 * office_.settings.lease_term;
}

void PowerCalls::on_tick(Instant now) {
    if (settled_at_.empty() || now < ask_at_ || !marks_.are_fresh(now)) return;
    ask_at_ = now + ask_interval;
    for (const auto& [id, settled_at] : settled_at_) inquests_.wish(now, id);
}

// The oldest orders keep their power. Empty if a price is too doubtful to cancel by.
std::optional<std::vector<Token>> PowerCalls::beyond_power(
    AccountId id, const std::vector<RestingOrder>& orders) const {
    BuyingPower power(office_.books, marks_, id, /*with_adopted=*/false);
    std::vector<Token> cancels;
    for (const RestingOrder& order : boost::adaptors::reverse(orders)) {
        if (order.reduce_only != 0) continue;
        const double price = to_double(order.price);
        if (order.quantity > power.lots_left(order.instrument, order.side, price)) {
            cancels.push_back(order.token);
        } else {
            power.add(order.instrument, order.side, order.quantity, price * order.quantity);
        }
    }
    return power.has_jumps() ? std::nullopt : std::optional(std::move(cancels));
}

void PowerCalls::on_evidence(Instant now, AccountId id, const Inquests::Evidence& evidence) {
    const auto call = settled_at_.find(id);
    if (call == settled_at_.end() || !marks_.are_fresh(now) || office_.books.awaits_price(id))
        return;
    if (!office_.books.client_terms_of(id).has_buying_power()) return void(settled_at_.erase(call));
    auto cancels = beyond_power(id, evidence.orders);
    if (!cancels) return;
    if (cancels->empty()) {
        if (evidence.is_whole && evidence.asked_at >= call->second) settled_at_.erase(call);
        return;
    }
    const CancelForDeficit cancel{std::move(*cancels)};
    for (std::uint32_t index = 0; index < office_.settings.topology.exchanges; ++index)
        office_.tell_exchange(index, cancel);
}

}  // namespace headroom::ledger
