// The generated accounts: how busy each is, where it trades, what it holds and how much room it
// has.
#pragma once

#include "workload/trader.h"

namespace headroom::workload {

// One account's flow through one gateway.
struct Route {
    AccountId account{};
    double orders_per_s = 0;
};

struct Firm {
    std::vector<Trader> traders;             // By account.
    std::vector<std::vector<Route>> routes;  // By gateway.
    // In a fragmentation workload the busiest account has no routes, because its flow shifts.
    Route shifting;
};

// Adds the accounts to `reference`, which holds the market's instruments.
Firm found_firm(const Recipe& recipe, const Market& market, Reference& reference);

}  // namespace headroom::workload
