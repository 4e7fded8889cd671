// The ClOrdIDs that callers have lately given to the orders that they send themselves. Two of a
// firm's sessions may use the same, and a fill may come under one that an amend has replaced.
//
// It is rebuilt from the tickets, each of which keeps its latest names.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/exchange.h"

namespace headroom::broker {

// The causes of two rumours from a drop copy, which matter only to such orders.
inline constexpr std::string_view shown_as_new = "new";
inline constexpr std::string_view done_for_the_day = "done for the day";

class OwnNames {
public:
    void add(const OrderRequest& order, std::string name, std::uint64_t ticket) {
        if (name.empty()) return;
        by_age_.push_back(tickets_.emplace(key_of(order, std::move(name)), ticket));
        if (by_age_.size() <= names_max) return;
        tickets_.erase(by_age_.front());
        by_age_.pop_front();
    }
    // Whether a ticket with that name, account, instrument and side passes the test.
    [[nodiscard]] bool has(const OrderRequest& order, std::string name, const auto& test) const {
        const auto [first, end] = tickets_.equal_range(key_of(order, std::move(name)));
        return std::any_of(first, end, [&](const auto& each) { return test(each.second); });
    }
    [[nodiscard]] bool was_given_to(const OrderRequest& order, std::string name,
                                    std::uint64_t ticket) const {
        return has(order, std::move(name), [&](std::uint64_t each) { return each == ticket; });
    }
    // In any account and instrument. None if there are so many that the name tells nothing.
    [[nodiscard]] std::vector<std::uint64_t> tickets_named(const std::string& name) const {
        std::vector<std::uint64_t> numbers;
        for (auto each = tickets_.lower_bound({name, {}, {}, {}});
             each != tickets_.end() && std::get<0>(each->first) == name; ++each) {
            if (numbers.size() == namesakes_max) return {};
            numbers.push_back(each->second);
        }
        return numbers;
    }

private:
    static constexpr std::size_t namesakes_max = 256;
    static constexpr std::size_t names_max = 1 << 18;

    using Key = std::tuple<std::string, AccountId, InstrumentId, Side>;
    using ByKey = std::multimap<Key, std::uint64_t>;

    static Key key_of(const OrderRequest& order, std::string name) {
        return {std::move(name), order.account, order.instrument, order.side};
    }

    ByKey tickets_;
    std::deque<ByKey::iterator> by_age_;
};

}  // namespace headroom::broker
