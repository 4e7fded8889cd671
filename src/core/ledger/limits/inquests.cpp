#include "ledger/limits/inquests.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t open_max = 32;
// About ten times what a ruling costs, so that a shock's many leave the leader its time.
constexpr Duration rest_per_inquest = 200us;
constexpr Duration rest_per_item = 3us;
constexpr Duration patience = 50ms;
constexpr int patience_round_trips = 6;
constexpr int patience_delays = 2;
// An exchange that takes longer to answer is away.
constexpr Duration delay_max = 5s;

}  // namespace

void Inquests::wish(Instant at, AccountId id) {
    if (open_.contains(id)) return;
    const auto [wished, is_new] = wished_.try_emplace(id, at);
    if (!is_new && at >= wished->second) return;
    queue_.erase({std::exchange(wished->second, at), id});
    queue_.emplace(at, id);
}

void Inquests::drop(AccountId id) {
    open_.erase(id);
    if (const auto wished = wished_.extract(id)) queue_.erase({wished.mapped(), id});
}

void Inquests::ask(Instant now, AccountId id) {
    drop(id);
    Inquest& inquest = open_[id] = {.id = office_.host.random(), .evidence = {.asked_at = now}};
    for (std::uint32_t index = 0; index < office_.books.exchanges(); ++index) {
        if (office_.books.is_retired(index)) inquest.answered.insert(index);
        office_.tell_exchange(index, OrdersQuery{office_.shard, index, inquest.id, id});
    }
}

void Inquests::on_answer(const OrdersAnswer& answer) {
    const OrdersQuery& query = answer.query;
    const auto found = open_.find(query.account);
    if (found == open_.end() || found->second.id != query.id) {
        const auto late = std::ranges::find(overdue_, query.id, &Overdue::id);
        if (late != overdue_.end() && worked_at_ - late->asked_at <= delay_max)
            delays_[query.exchange] = worked_at_ - late->asked_at;
        return;
    }
    if (!found->second.answered.insert(query.exchange).second) return;
    Evidence& evidence = found->second.evidence;
    delays_[query.exchange] = worked_at_ - evidence.asked_at;
    evidence.orders.insert(evidence.orders.end(), answer.orders.begin(), answer.orders.end());
    evidence.is_whole = found->second.answered.size() == office_.books.exchanges();
}

void Inquests::on_fill(const DropEvent& fill) {
    const auto found = open_.find(fill.account);
    if (found != open_.end() && fill.token.incarnation != Incarnation{})
        found->second.fills.push_back(fill);
}

Inquests::Evidence Inquests::close(Inquest inquest) const {
    std::map<std::pair<Incarnation, std::uint64_t>, Quantity> filled;
    for (const DropEvent& fill : inquest.fills) {
        filled[{fill.token.incarnation, fill.token.serial}] += fill.quantity;
    }
    std::vector<RestingOrder>& orders = inquest.evidence.orders;
    for (RestingOrder& order : orders) {
        const auto found = filled.find({order.token.incarnation, order.token.serial});
        if (found == filled.end()) continue;
        order.quantity -=
            static_cast<std::int32_t>(std::min<Quantity>(found->second, order.quantity));
    }
    std::erase_if(orders, [&](const RestingOrder& order) {
        return order.quantity <= 0 || order.side > Side::sell ||
               !office_.books.reference().is_listed(order.instrument);
    });
    std::ranges::stable_sort(orders, {}, &RestingOrder::age);
    return std::move(inquest.evidence);
}

bool Inquests::is_over(const Inquest& inquest) const {
    if (inquest.evidence.is_whole) return true;
    Duration slowest{};
    for (const auto& [exchange, delay] : delays_) {
        if (!inquest.answered.contains(exchange)) slowest = std::max(slowest, delay);
    }
    return worked_at_ - inquest.evidence.asked_at >
           patience + patience_round_trips * sessions_.round_trip() +
               std::min(patience_delays * slowest, delay_max);
}

// An exchange that is away must not hold up the next, and one that is slow will show by how much.
void Inquests::give_up(const Inquest& inquest) {
    std::erase_if(delays_,
                  [&](const auto& each) { return !inquest.answered.contains(each.first); });
    while (!overdue_.empty() && worked_at_ - overdue_.front().asked_at > delay_max) {
        overdue_.pop_front();
    }
    overdue_.push_back({inquest.id, inquest.evidence.asked_at});
}

std::optional<std::pair<AccountId, Inquests::Evidence>> Inquests::work(Instant now) {
    worked_at_ = now;
    if (now < rests_until_) return std::nullopt;
    const auto over =
        std::ranges::find_if(open_, [&](const auto& each) { return is_over(each.second); });
    if (over == open_.end()) {
        while (open_.size() < open_max && !queue_.empty() && queue_.begin()->first <= now) {
            ask(now, queue_.begin()->second);
        }
        return std::nullopt;
    }
    const AccountId id = over->first;
    if (!over->second.evidence.is_whole) give_up(over->second);
    Evidence evidence = close(std::move(open_.extract(over).mapped()));
    const auto items = std::ssize(evidence.orders) + std::ssize(office_.books.account(id).holdings);
    rests_until_ = now + rest_per_inquest + items * rest_per_item;
    return std::pair{id, std::move(evidence)};
}

}  // namespace headroom::ledger
