// Scores a run as the audit would, and sets it beside two checkers that no cluster can be.
#pragma once

#include <vector>

#include "base/units.h"
#include "workload/schedule.h"

namespace headroom::splitting {

struct Tally {
    double orders = 0;
    double charge = 0;
    double approved = 0;
    double approved_charge = 0;
    double had_room = 0;
    double denied_valid = 0;

    void count(double order_charge, bool has_room, bool is_approved);
    Tally& operator+=(const Tally& other);
};

struct Priced {
    workload::ScheduledOrder order;
    std::uint32_t gateway = 0;
    Money charge;
};

struct Run {
    std::int64_t started_us = 0;
    std::int64_t completed_us = 0;
    Money limit;
    Money absorbed;  // By the cluster, in this run and all before it.
};

struct AccountStory {
    std::vector<Priced> orders;
    std::vector<Run> runs;
};

// One central checker with no delay.
Tally play_ideal(const AccountStory& story);

// Local budgets with no delay. It is told the account's sizes, and how many of the orders in each
// `steady_us` come to each gateway. Before every order it splits all the free budget afresh, so as
// to pass the most orders or, with `by_charge`, the most charge. It lacks only the next order.
Tally play_oracle(const AccountStory& story, std::int64_t steady_us, bool by_charge);

}  // namespace headroom::splitting
