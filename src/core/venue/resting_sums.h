// Adds up a login's open orders by account, instrument and side, for the answer to a SumLogin.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/exchange.h"

namespace headroom::venue {

class RestingSums {
public:
    // `stop` is the stop price of a reduce-only order.
    void add(const DropEvent& resting, Price stop = no_stop);
    // Their quantities and charges come to exactly those of the orders, or releasing the orders one
    // by one would leave some behind.
    [[nodiscard]] std::vector<DropEvent> events() const;

private:
    struct Sum {
        DropEvent event;
        Money charge;
        double cost = 0;
        Price slip;
        bool has_fine = false;
    };

    std::vector<Sum> sums_;
    // By account and instrument, and then by side and by whether the orders are ordinary,
    // protective or neither, charged, and short sales.
    std::array<boost::unordered_flat_map<std::uint64_t, std::size_t>, 24> places_;
};

}  // namespace headroom::venue
