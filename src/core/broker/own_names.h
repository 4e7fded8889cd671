// The ClOrdIDs that callers have lately given to the orders that they send themselves. Two of a
// firm's sessions may use the same, and a fill may come under one that an amend has replaced.
//
// It is not saved. Without it an order has only its present names.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>

#include "protocol/exchange.h"

namespace headroom::broker {

class OwnNames {
public:
    void add(const OrderRequest& order, std::string name, std::uint64_t ticket) {
        if (name.empty()) return;
        by_age_.push_back(tickets_.emplace(key_of(order, std::move(name)), ticket));
        if (by_age_.size() <= names_max) return;
        tickets_.erase(by_age_.front());
        by_age_.pop_front();
    }
    [[nodiscard]] bool was_given_to(const OrderRequest& order, std::string name,
                                    std::uint64_t ticket) const {
        const auto [first, end] = tickets_.equal_range(key_of(order, std::move(name)));
        return std::any_of(first, end, [&](const auto& each) { return each.second == ticket; });
    }
    // In the same account, instrument and side.
    [[nodiscard]] bool has_namesake(const OrderRequest& order, std::string name,
                                    std::uint64_t ticket) const {
        const auto [first, end] = tickets_.equal_range(key_of(order, std::move(name)));
        return std::any_of(first, end, [&](const auto& each) { return each.second != ticket; });
    }

private:
    static constexpr std::size_t names_max = 1 << 18;

    using Key = std::tuple<AccountId, InstrumentId, Side, std::string>;
    using ByKey = std::multimap<Key, std::uint64_t>;

    static Key key_of(const OrderRequest& order, std::string name) {
        return {order.account, order.instrument, order.side, std::move(name)};
    }

    ByKey tickets_;
    std::deque<ByKey::iterator> by_age_;
};

}  // namespace headroom::broker
