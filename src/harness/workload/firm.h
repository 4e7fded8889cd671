// The generated accounts: how busy each is, where it trades, what it holds and how much room it
// has.
#pragma once

#include "workload/funding.h"

namespace headroom::workload {

// One account's flow through one gateway.
struct Route {
    AccountId account{};
    double orders_per_s = 0;
};

struct Firm {
    std::vector<Trader> traders;  // By account, like the next two.
    std::vector<Room> rooms;
    std::vector<Account> accounts;
    std::vector<std::vector<Route>> routes;  // By gateway.
    // In a fragmentation workload the busiest account has no routes, because its flow shifts.
    Route shifting;
};

// `reference` holds the market's instruments.
Firm found_firm(const Recipe& recipe, const Market& market, const Reference& reference);

}  // namespace headroom::workload
