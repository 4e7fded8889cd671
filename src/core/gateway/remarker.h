// Finds how far the charges of open orders have fallen behind prices.
//
// A buy at 100 that was charged 12 needs 16.4 once the price is 95. The sweep adds up such rises by
// account, a slice at a time, and the ledger takes them off what the account may lease.
#pragma once

#include "gateway/open_orders.h"
#include "model/quote_book.h"

namespace headroom::gateway {

class Remarker {
public:
    explicit Remarker(std::size_t accounts_max) : sums_(accounts_max) {}

    [[nodiscard]] bool sweeping() const { return sweeping_; }
    void start();
    // True when the sweep has just ended, and rises() is new.
    bool step(const OpenOrders& orders, const model::QuoteBook& quotes);
    [[nodiscard]] const std::vector<Rise>& rises() const { return rises_; }

private:
    void add_up(std::span<const OpenOrder> orders, const model::QuoteBook& quotes);

    bool sweeping_ = false;
    std::size_t next_place_ = 0;
    std::vector<double> sums_;
    std::vector<AccountId> risen_;
    std::vector<Rise> rises_;
};

}  // namespace headroom::gateway
