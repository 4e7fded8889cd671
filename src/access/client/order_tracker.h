// Follows each of a client's orders to its end, and knows which are in doubt. It has no I/O.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <queue>

#include "client/protocol.h"
#include "headroom/client.h"
#include "lookup/follower.h"

namespace headroom::client {

// A client numbers its orders across all of its connections, so a sequence names one of them.
// An order of an earlier process may have the same.
class OrderTracker {
public:
    static constexpr std::size_t amends_max = 1 << 18;

    explicit OrderTracker(ClientListener& listener) : listener_(listener) {}

    [[nodiscard]] std::size_t unsettled() const { return orders_.size(); }
    // The orders to keep asking about, each with its account.
    [[nodiscard]] const std::map<OrderId, AccountId>& doubts() const { return doubts_; }

    [[nodiscard]] bool has_doubts(Incarnation incarnation) const {
        const auto first = doubts_.lower_bound({{incarnation, 0}, 0});
        return first != doubts_.end() && first->first.connection.incarnation == incarnation;
    }

    // These two are about the orders and amends in doubt that have yet to reach one of their three
    // ends. The tokens are their own, and those that they replace.
    [[nodiscard]] std::vector<Token> tokens_in_doubt() const;
    [[nodiscard]] std::vector<lookup::Heard> approvals_in_doubt() const;
    [[nodiscard]] lookup::Follower& follower() { return follower_; }

    [[nodiscard]] bool is_in_doubt(const OrderId& id) const { return doubts_.contains(id); }
    // Empty once the order is settled.
    [[nodiscard]] std::optional<AccountId> account_of(const OrderId& id) const {
        const auto found = orders_.find(id.sequence);
        if (found == orders_.end() || found->second.order.id != id) return std::nullopt;
        return found->second.order.account;
    }
    // The connection's orders in doubt whose answers the listener has not had, oldest first.
    [[nodiscard]] std::vector<Order> unanswered(Connection connection) const;
    // The token that an order began with, given that of one of the last `amends_max` amends.
    [[nodiscard]] Token first_token(const Token& token) const;

    void on_sent(const Order& order) { orders_.emplace(order.id.sequence, Tracked{order}); }
    void on_answer(const OrderId& id, const Answer& answer);
    void on_acknowledged(Connection connection, std::uint64_t serial);
    void on_break(Connection connection);
    void inquire(const OrderId& id, AccountId account) { doubts_[id] = account; }
    // `living` says that the outcome came from the order's own incarnation.
    void on_outcome(const OrderId& id, const Outcome& outcome, bool living);
    // About one of approvals_in_doubt().
    void on_news(const lookup::Heard& heard, const lookup::News& news);

private:
    struct Tracked {
        Order order;
        std::optional<Answer> approval;
    };
    struct Unsaved {
        std::uint64_t serial = 0;
        std::uint64_t sequence = 0;

        friend bool operator<(Unsaved a, Unsaved b) { return a.serial > b.serial; }
    };

    std::optional<Tracked> take(const OrderId& id);
    void tell(const Order& order, const Answer& answer);
    void settle(const Tracked& tracked, const Outcome& outcome);

    ClientListener& listener_;
    lookup::Follower follower_;
    boost::unordered_flat_map<std::uint64_t, Tracked> orders_;    // By sequence.
    std::map<Connection, std::priority_queue<Unsaved>> unsaved_;  // Lowest serial first.
    std::map<OrderId, AccountId> doubts_;
    std::map<Token, Token> first_tokens_;
    std::deque<Token> amends_;  // Oldest first.
};

}  // namespace headroom::client
