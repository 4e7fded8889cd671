#include "ledger/limits/power_calls.h"

#include <boost/range/adaptor/reversed.hpp>

#include "ledger/prices/closing_figures.h"

namespace headroom::ledger {
namespace {

using records::Watch;

constexpr Duration ask_interval = 200ms;

}  // namespace

PowerCalls::PowerCalls(Office& office, const Marks& marks, Inquests& inquests)
    : office_(office), marks_(marks), inquests_(inquests) {
    for (const AccountId id : office.books.watches().accounts(Watch::power_call))
        settled_at_.try_emplace(id);
}

void PowerCalls::on_withdrawal(AccountId id, std::optional<double> excess) {
    if (marks_.doubts.has_begun() && excess >= 0.0) return;
    const Books& books = office_.books;
    if (!books.client_terms_of(id).has_buying_power() ||
        !books.reference().account(id).cancel_on_deficit)
        return;
    settled_at_[id] = {};
    office_.commit(records::WatchNoted{id, Watch::power_call, 1});
}

// A night's withdrawal is judged at the close, as a later fall cancels nothing.
bool PowerCalls::has_prices(Instant now) const {
    return marks_.are_fresh(now) || office_.books.standing().day_closed;
}

// A node that has started in the night has the closes only in its books. None if they are unknown,
// and empty if the marks have them all.
std::optional<std::vector<Price>> PowerCalls::ticks_for(
    AccountId id, const std::vector<RestingOrder>& orders) const {
    std::vector<InstrumentId> ordered(orders.size());
    std::ranges::transform(orders, ordered.begin(), &RestingOrder::instrument);
    const auto figures = unheard_figures(office_, marks_, id, std::move(ordered));
    if (!figures) return std::nullopt;
    std::vector<Price> ticks;
    if (!figures->empty()) ticks.assign(marks_.ticks().begin(), marks_.ticks().end());
    for (const auto& [instrument, padding, figure] : *figures) ticks[index_of(instrument)] = figure;
    return ticks;
}

void PowerCalls::settle(AccountId id) {
    settled_at_.erase(id);
    office_.commit(records::WatchNoted{id, Watch::power_call, 0});
}

void PowerCalls::on_tick(Instant now) {
    if (settled_at_.empty() || now < ask_at_ || !has_prices(now)) return;
    ask_at_ = now + ask_interval;
    for (auto& [id, settled_at] : settled_at_) {
        if (settled_at == Instant{}) settled_at = now + 2 * office_.settings.lease_term;
        inquests_.wish(now, id);
    }
}

// The oldest orders keep their power.
std::vector<Token> PowerCalls::beyond_power(AccountId id, PowerBound bound,
                                            const std::vector<RestingOrder>& orders,
                                            std::span<const Price> ticks) const {
    BuyingPower power(office_.books, marks_, id, bound, /*with_adopted=*/false, ticks);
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
    return cancels;
}

void PowerCalls::on_evidence(Instant now, AccountId id, const Inquests::Evidence& evidence) {
    const auto call = settled_at_.find(id);
    if (call == settled_at_.end() || call->second == Instant{} || !has_prices(now) ||
        office_.books.awaits_price(id))
        return;
    if (!office_.books.client_terms_of(id).has_buying_power()) return settle(id);
    const std::optional<std::vector<Price>> ticks = ticks_for(id, evidence.orders);
    if (!ticks) return;
    if (beyond_power(id, PowerBound::least, evidence.orders, *ticks).empty()) {
        if (evidence.is_whole && evidence.asked_at >= call->second) settle(id);
        return;
    }
    const CancelForDeficit cancel{beyond_power(id, PowerBound::most, evidence.orders, *ticks)};
    if (cancel.tokens.empty()) return;
    for (std::uint32_t index = 0; index < office_.books.exchanges(); ++index)
        office_.tell_exchange(index, cancel);
}

}  // namespace headroom::ledger
