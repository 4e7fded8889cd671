#include "client/order_tracker.h"

namespace headroom::client {

// The listener may submit orders, so it only ever sees copies.
std::optional<OrderTracker::Tracked> OrderTracker::take(const OrderId& id) {
    const auto found = orders_.find(id.sequence);
    if (found == orders_.end() || found->second.order.id != id) return std::nullopt;
    const Tracked tracked = found->second;
    orders_.erase(found);
    return tracked;
}

std::vector<Order> OrderTracker::unanswered(Connection connection) const {
    std::vector<Order> orders;
    for (auto doubt = doubts_.lower_bound({connection, 0});
         doubt != doubts_.end() && doubt->first.connection == connection; ++doubt) {
        const auto found = orders_.find(doubt->first.sequence);
        if (found != orders_.end() && found->second.order.id == doubt->first &&
            !found->second.approval) {
            orders.push_back(found->second.order);
        }
    }
    return orders;
}

std::vector<Token> OrderTracker::tokens_in_doubt() const {
    std::vector<Token> tokens;
    if (doubts_.empty()) return tokens;
    for (const auto& [sequence, tracked] : orders_) {
        if (!is_in_doubt(tracked.order.id)) continue;
        tokens.push_back(tracked.order.replaces.token);
        if (tracked.approval) tokens.push_back(tracked.approval->token);
    }
    return tokens;
}

std::vector<lookup::Heard> OrderTracker::approvals_in_doubt() const {
    std::vector<lookup::Heard> approvals;
    for (const auto& [id, account] : doubts_) {
        const auto found = orders_.find(id.sequence);
        if (found != orders_.end() && found->second.order.id == id && found->second.approval)
            approvals.push_back({id, account, found->second.approval->token});
    }
    return approvals;
}

void OrderTracker::on_answer(const OrderId& id, const Answer& answer) {
    const auto found = orders_.find(id.sequence);
    if (found == orders_.end() || found->second.order.id != id || found->second.approval) return;
    const Order order = found->second.order;
    if (answer.verdict == Verdict::approve) {
        found->second.approval = answer;
        unsaved_[id.connection].push({answer.token.serial, id.sequence});
    } else {
        orders_.erase(found);
    }
    tell(order, answer);
}

Token OrderTracker::first_token(const Token& token) const {
    const auto found = first_tokens_.find(token);
    return found != first_tokens_.end() ? found->second : token;
}

void OrderTracker::tell(const Order& order, const Answer& answer) {
    if (answer.verdict == Verdict::approve && order.replaces.token != Token{}) {
        first_tokens_[answer.token] = first_token(order.replaces.token);
        amends_.push_back(answer.token);
        if (amends_.size() > amends_max) {
            first_tokens_.erase(amends_.front());
            amends_.pop_front();
        }
    }
    if (answer.verdict == Verdict::approve) follower_.on_approved(order, answer);
    listener_.on_answer(order, answer);
}

void OrderTracker::on_acknowledged(Connection connection, std::uint64_t serial) {
    auto& unsaved = unsaved_[connection];
    while (!unsaved.empty() && unsaved.top().serial <= serial) {
        const auto tracked = take({connection, unsaved.top().sequence});
        unsaved.pop();
        if (tracked) listener_.on_acknowledged(tracked->order, *tracked->approval);
    }
}

void OrderTracker::on_break(Connection connection) {
    unsaved_.erase(connection);
    for (const auto& [sequence, tracked] : orders_) {
        const Order& order = tracked.order;
        if (order.id.connection == connection) doubts_[order.id] = order.account;
    }
}

void OrderTracker::on_outcome(const OrderId& id, const Outcome& outcome, bool living) {
    if (outcome.fate == Fate::unknown || !doubts_.contains(id)) return;
    // An approval of a dead incarnation may never have been sent. Only its reclaim tells.
    const bool last_word = outcome.fate != Fate::approved || outcome.reclaimed || living;
    if (last_word) doubts_.erase(id);
    if (const auto tracked = take(id)) settle(*tracked, outcome);
    if (last_word) listener_.on_outcome(id, outcome);
}

void OrderTracker::on_news(const lookup::Heard& heard, const lookup::News& news) {
    const std::optional<Answer>& approval = orders_.at(heard.id.sequence).approval;
    if (!news.is_approved || !approval) return;
    Outcome outcome{.fate = Fate::approved,
                    .reclaimed = !news.has_more,
                    .answer = *approval,
                    .resting = news.resting};
    outcome.answer.repeated = true;
    double value = 0;
    for (const Report& trade : news.trades) {
        if (trade.kind != ReportKind::fill) continue;
        outcome.filled += trade.quantity;
        value += trade.quantity * to_double(trade.price);
    }
    const bool has_fine = std::ranges::any_of(news.trades, &Price::is_fine, &Report::price);
    if (outcome.filled > 0)
        outcome.average_price = price_near(value / static_cast<double>(outcome.filled), has_fine);
    on_outcome(heard.id, outcome, /*living=*/false);
}

void OrderTracker::settle(const Tracked& tracked, const Outcome& outcome) {
    const bool answered = outcome.fate == Fate::approved || outcome.fate == Fate::denied;
    Answer answer = answered ? outcome.answer : Answer{};
    answer.repeated = true;
    if (!tracked.approval) tell(tracked.order, answer);
    if (outcome.fate == Fate::approved) {
        listener_.on_acknowledged(tracked.order, tracked.approval.value_or(answer));
    } else if (tracked.approval) {
        follower_.on_lost(tracked.approval->token);
        listener_.on_lost(tracked.order, *tracked.approval);
    }
}

}  // namespace headroom::client
