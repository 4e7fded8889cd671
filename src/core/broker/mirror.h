// Stands between a shadow cluster's broker and the firm's drop copy, where a venue would be.
//
// The firm's own system has sent each order already, under a name of its own. So a request goes
// nowhere, and gets the answer that the drop copy gives to that name. Every trade is passed on,
// whether or not its order is known: positions never depend on the matching, and only charges do.
//
// It saves nothing. After a restart it is given the broker's open orders, ahead of any report.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/units.h"
#include "headroom/adapter.h"

namespace headroom::broker {

class Mirror {
public:
    // Reports of no known order are kept for this long, in case its copy is only late.
    static constexpr Duration early_age_max = 30s;
    static constexpr std::size_t early_max = 200'000;

    using Tell = std::function<void(const adapter::Event&)>;

    Mirror(bool has_only_trades, Tell tell)
        : has_only_trades_(has_only_trades), tell_(std::move(tell)) {}

    // For an order or an amend.
    void follow(const adapter::Request& request, bool is_answered);
    // `is_in_step` says that the drop copy has been read up to now.
    void on_request(Instant now, const adapter::Request& request, bool is_in_step);
    void on_copy(Instant now, const adapter::Event& event);

private:
    // An order or an amend.
    struct Asked {
        std::string id;    // The broker's.
        std::string name;  // The firm's.
    };
    struct Order {
        adapter::Request terms;
        Asked in_force;
        std::vector<Asked> awaited;  // The drop copy has yet to answer these, oldest first.
        // What the drop copy has last said under each name, unless that has settled a request.
        std::map<std::string, adapter::News> shown;
        std::vector<std::string> keys;  // In `named_`.
        // By all its trades and their repeats. Empty if it is older than this process.
        std::optional<Quantity> lots_shown;
    };
    struct Early {
        Instant came;
        std::optional<adapter::Event> event;  // Until its order takes it.
    };

    void answer_status(const adapter::Request& request);
    void add_key(Order& order, const std::string& key);
    Order* order_of(const adapter::Request& request);
    Order* order_of(const adapter::Event& event);
    void apply(Order& order, adapter::Event event);
    [[nodiscard]] bool has_early_trade(const adapter::Event& state) const;
    void check_count(Order& order, const adapter::Event& event);
    void drop_pending(Order& order);
    // It may end the order, and is then false.
    bool settle(Order& order, const std::string& venue_id);
    void accept(Order& order, std::size_t count, const std::string& venue_id);
    bool reject(Order& order, std::size_t place);
    void end(Order& order, adapter::News news);
    void take_early(const adapter::Request& request);
    std::optional<adapter::Event> take_early(std::uint64_t number);
    void forget_early(Instant now);

    bool has_only_trades_;
    Tell tell_;
    std::map<std::string, Order> orders_;  // By the broker's first id.
    std::multimap<std::string, Order*> named_;
    std::deque<Early> early_;
    std::uint64_t early_first_ = 0;  // The number of its front.
    std::multimap<std::string, std::uint64_t> early_named_;
};

}  // namespace headroom::broker
